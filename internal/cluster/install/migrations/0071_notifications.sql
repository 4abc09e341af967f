-- Triggers add a row for each event. A server with notifications turns it into effects, whose proposal_id is '', and deletes it.
CREATE TABLE pgland.notification_events (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  kind text NOT NULL,
  proposal_id text NOT NULL,
  -- Distinguishes the events of one kind and proposal.
  occurrence text NOT NULL,
  occurred_at timestamptz NOT NULL DEFAULT now()
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = off);
