-- The start time of the primary that a server checked last.
ALTER TABLE pgland.origin RENAME checked_at TO primary_started_at;
ALTER TABLE pgland.origin ALTER primary_started_at SET DEFAULT pg_catalog.pg_postmaster_start_time();
UPDATE pgland.origin SET primary_started_at = least(primary_started_at, pg_catalog.pg_postmaster_start_time());

-- The restarts and promotions of a primary that no running server observed. Each can have been a restore.
CREATE TABLE pgland.unattended_restarts (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  primary_started_at timestamptz NOT NULL DEFAULT pg_catalog.pg_postmaster_start_time(),
  detected_at timestamptz NOT NULL DEFAULT now(),
  -- The other columns describe the database as the first server found it.
  last_heartbeat_at timestamptz NOT NULL,
  last_effect_number bigint NOT NULL,
  -- The open proposals whose landing was requested.
  proposal_ids text[] NOT NULL
);

-- The newest row of pgland.unattended_restarts at the time of an operator's resend.
ALTER TABLE pgland.effects ADD resolved_restart_id bigint NOT NULL DEFAULT 0;
