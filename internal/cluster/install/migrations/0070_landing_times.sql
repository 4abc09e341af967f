-- A trigger increases this with each change of a requirement, a window, an override or the freeze.
ALTER TABLE pgland.settings ADD policy_version bigint NOT NULL DEFAULT 1;

ALTER TABLE pgland.proposals
  -- The requested bounds on the time of the landing. A part has those of its series.
  ADD land_at timestamptz,
  ADD land_before timestamptz,
  ADD land_times_set_by text,
  ADD CONSTRAINT land_times_are_ordered CHECK (land_at < land_before) NOT VALID,
  -- The deadline does not run while this is set.
  ADD held_since timestamptz,
  -- A held or started landing is checked again at recheck_at, and when policy_version differs from that in pgland.settings.
  ADD recheck_at timestamptz,
  ADD policy_version bigint;
UPDATE pgland.proposals SET policy_version = 0 WHERE state IN ('sealing', 'landing');

CREATE TABLE pgland.landing_windows (
  name text PRIMARY KEY,
  -- The element '*' stands for the tables that no window names. table_oids is as in pgland.approval_requirements.
  tables text[] NOT NULL,
  table_oids oid[] NOT NULL,
  -- The days on which the window opens, such as 'mon'. It ends on the next day unless start_time < end_time.
  days text[] NOT NULL,
  start_time time NOT NULL,
  end_time time NOT NULL,
  time_zone text NOT NULL
);

CREATE TABLE pgland.freezes (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  -- It is random, because a failover can roll back a counter.
  id text NOT NULL DEFAULT pg_catalog.gen_random_uuid(),
  principal text NOT NULL,
  reason text NOT NULL,
  frozen_at timestamptz NOT NULL DEFAULT now()
);

-- Exempts a proposal from the windows, and from the freeze with freeze_id, which may be ''.
CREATE TABLE pgland.overrides (
  proposal_id text PRIMARY KEY REFERENCES pgland.proposals,
  freeze_id text NOT NULL,
  principal text NOT NULL,
  reason text NOT NULL
);
