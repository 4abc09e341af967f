-- The preliminary footprints of the rehearsals that have been running for a while.
-- The leader watches them, because its history of changes covers only seconds. A
-- failover ends every watch anyway, so the table is unlogged.
CREATE UNLOGGED TABLE pgland.running_rehearsals (
  run_id text PRIMARY KEY,
  proposal_id text NOT NULL,
  lease_token bigint NOT NULL,
  branch_point jsonb NOT NULL,
  footprint json NOT NULL
);
