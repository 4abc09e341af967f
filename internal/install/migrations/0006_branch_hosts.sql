-- The fleet of branch hosts. Each host rewrites its own row every second.

CREATE TABLE pgland.branch_hosts (
  name text PRIMARY KEY,
  -- The bearer token of the host's API is derive_secret of this. The host chooses a new one at each start.
  token_seed text NOT NULL,
  -- The host's model.BranchHost.
  status jsonb NOT NULL,
  -- Set by an operator; the host's heartbeat leaves it unchanged.
  is_draining boolean NOT NULL DEFAULT false,
  heartbeat_at timestamptz NOT NULL DEFAULT pg_catalog.clock_timestamp()
);
