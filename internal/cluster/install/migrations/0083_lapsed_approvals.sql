-- The approved_at of each person's approval that had lapsed when the landing started.
ALTER TABLE pgland.proposals ADD lapsed_approval_times timestamptz[] NOT NULL DEFAULT '{}';
