-- True for a file with schema steps, whose strategy is series, and for its parts.
ALTER TABLE pgland.proposals ADD is_migration boolean NOT NULL DEFAULT false;

-- The schema steps that can have left an index or a constraint. A step's landing or its cleanup deletes its row.
CREATE TABLE pgland.schema_cleanups (
  proposal_id text PRIMARY KEY,
  encrypted_step text NOT NULL
);
