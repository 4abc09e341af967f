-- When the rehearsal under the current lease got its branch. It is NULL until that rehearsal is announced.
ALTER TABLE pgland.proposals ADD COLUMN rehearsal_started_at timestamptz;
