-- The row of a change serializes the submissions of its revisions.
CREATE TABLE pgland.changes (
  key text PRIMARY KEY,
  revision_count integer NOT NULL
);

ALTER TABLE pgland.proposals
  ADD change_key text,
  ADD revision_number integer,
  ADD ticket_url text NOT NULL DEFAULT '';

CREATE UNIQUE INDEX ON pgland.proposals (change_key, revision_number) WHERE change_key IS NOT NULL;
-- At most one revision of a change is open or has landed.
CREATE UNIQUE INDEX ON pgland.proposals (change_key) WHERE change_key IS NOT NULL AND state <> 'refused';
CREATE INDEX ON pgland.proposals (source_hash, sequence_number) WHERE state <> 'refused' AND series_id IS NULL;
