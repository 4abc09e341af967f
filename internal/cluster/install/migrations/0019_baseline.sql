-- The tables of schema version 19, which is the oldest that can be upgraded.

CREATE TABLE pgland.settings (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  -- The number of database nodes, of which a verdict must reach a majority.
  cluster_size integer NOT NULL CHECK (cluster_size >= 1)
);

-- The roles as which proposals can run, and the login that each one uses.
CREATE TABLE pgland.roles (
  role_name name PRIMARY KEY,
  runner_name name NOT NULL UNIQUE
);

CREATE TABLE pgland.gate ();

-- Always empty. A DELETE that matches no row still queues the statement
-- trigger's event, which is the transaction's ticket. The table is unlogged so
-- that a publication FOR ALL TABLES cannot demand a replica identity.
CREATE UNLOGGED TABLE pgland.commit_tickets ();

-- The two tables hold rows only for the transaction that wrote them. Whatever
-- another transaction can see is garbage, which the leader deletes.
CREATE UNLOGGED TABLE pgland.executions (
  transaction_id xid8 PRIMARY KEY,
  secret_hash bytea NOT NULL,
  role_name name NOT NULL
) WITH (vacuum_truncate = off);

CREATE UNLOGGED TABLE pgland.captured_rows (
  transaction_id xid8,
  statement_index integer,
  is_from_trigger boolean,
  leaf_oid oid,
  -- A tuple ID identifies a row version for the rest of the transaction.
  old_tid tid,
  new_tid tid,
  old_row text,
  new_row text,
  -- Grows within a transaction. A sequence is slower, and would change lastval().
  capture_number bigint
) WITH (vacuum_truncate = off);
CREATE INDEX ON pgland.captured_rows (transaction_id, leaf_oid, capture_number);

CREATE TABLE pgland.servers (
  id text PRIMARY KEY,
  name text NOT NULL,
  heartbeat_at timestamptz NOT NULL
);

CREATE TABLE pgland.leader (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  server_id text NOT NULL,
  heartbeat_at timestamptz NOT NULL,
  is_feed_streaming boolean NOT NULL DEFAULT false
);

CREATE TABLE pgland.proposals (
  id text PRIMARY KEY,
  -- With an index of its own, the planner would scan all of it to list an empty state.
  sequence_number bigint GENERATED ALWAYS AS IDENTITY,
  submitter text NOT NULL,
  idempotency_key text NOT NULL,
  role_name name NOT NULL,
  title text NOT NULL,
  source text NOT NULL,
  submitted_at timestamptz NOT NULL DEFAULT now(),
  -- The next rehearsal's branch must include this position of the log.
  min_lsn pg_lsn NOT NULL,

  state text NOT NULL DEFAULT 'queued'
    CHECK (state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing', 'landed', 'refused')),
  strategy text NOT NULL DEFAULT '',
  progress text NOT NULL DEFAULT '',
  version bigint NOT NULL DEFAULT 1,
  deadline timestamptz NOT NULL,
  land_requested_by text,
  land_requested_at timestamptz,
  rehearsal_count integer NOT NULL DEFAULT 0,

  lease_owner text,
  -- The fencing token. Each claim increases it, and each write checks it.
  lease_token bigint NOT NULL DEFAULT 0,
  -- A position of the log after the landing's commit. It is set when the verdict is confirmed.
  landed_lsn pg_lsn,
  UNIQUE (submitter, idempotency_key)
);
CREATE INDEX ON pgland.proposals (state, sequence_number);
CREATE INDEX ON pgland.proposals (submitter, landed_lsn) WHERE landed_lsn IS NOT NULL;

CREATE TABLE pgland.rehearsals (
  proposal_id text NOT NULL REFERENCES pgland.proposals,
  number integer NOT NULL,
  report jsonb NOT NULL,
  -- What the seal and the landing need: footprint, before-images, row keys.
  evidence json NOT NULL,
  -- True only after the row was proven to be on a majority of nodes.
  confirmed boolean NOT NULL DEFAULT false,
  PRIMARY KEY (proposal_id, number)
);
CREATE INDEX ON pgland.rehearsals (proposal_id) WHERE NOT confirmed;

CREATE TABLE pgland.attempts (
  proposal_id text NOT NULL REFERENCES pgland.proposals,
  sequence_number bigint GENERATED ALWAYS AS IDENTITY,
  attempt jsonb NOT NULL,
  PRIMARY KEY (proposal_id, sequence_number)
);

-- The primary key is the last guard against a second verdict.
CREATE TABLE pgland.verdicts (
  proposal_id text PRIMARY KEY REFERENCES pgland.proposals,
  state text NOT NULL CHECK (state IN ('landed', 'refused')),
  refusal jsonb CHECK ((refusal IS NULL) = (state = 'landed')),
  result jsonb,
  decided_at timestamptz NOT NULL DEFAULT clock_timestamp(),
  executed_at timestamptz,
  transaction_id xid8,
  fence_milliseconds double precision,
  -- The attempts that follow those in pgland.attempts. They are here to save the
  -- fence an insert.
  attempts jsonb,
  -- True only after the row was proven to be on a majority of nodes.
  confirmed boolean NOT NULL DEFAULT false
);
CREATE INDEX ON pgland.verdicts (proposal_id) WHERE NOT confirmed;

CREATE TABLE pgland.effects (
  destination text COLLATE "C" NOT NULL,
  idempotency_key text COLLATE "C" NOT NULL,
  payload jsonb NOT NULL,
  proposal_id text NOT NULL,
  sequence_number bigint GENERATED ALWAYS AS IDENTITY UNIQUE,
  -- The position among the proposal's effects for this destination. First
  -- attempts are made in this order, so a small proposal overtakes a large one.
  ordinal integer NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now(),

  -- 'submitting' is an email whose final dot may have been sent.
  state text NOT NULL DEFAULT 'pending' CHECK (state IN ('pending', 'submitting', 'delivered', 'in_doubt', 'failed')),
  -- '-infinity' before the first attempt. During an attempt, the end of its lease.
  next_attempt_at timestamptz NOT NULL DEFAULT '-infinity',
  -- The fencing token. It is random, because a failover can roll back a counter.
  claim_token uuid,
  attempt_count integer NOT NULL DEFAULT 0,
  last_error text NOT NULL DEFAULT '',
  delivered_at timestamptz,
  resolved_by text NOT NULL DEFAULT '',
  PRIMARY KEY (destination, idempotency_key)
) WITH (autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 10000, vacuum_truncate = off);
CREATE INDEX ON pgland.effects (proposal_id, sequence_number);
CREATE INDEX ON pgland.effects (destination, next_attempt_at, ordinal) WHERE state = 'pending';
CREATE INDEX ON pgland.effects (state, sequence_number) WHERE state IN ('submitting', 'in_doubt', 'failed');
-- The expression keeps the planner from using another index for this order.
CREATE INDEX ON pgland.effects (proposal_id, destination, (ordinal - 100)) WHERE state = 'pending' AND next_attempt_at = '-infinity' AND ordinal > 100;

-- The proposals with effects beyond the first 100 that await their first attempt.
-- Those are claimed through this table, so that no claim has to skip the effects of
-- a large landing that is not yet committed or confirmed.
CREATE TABLE pgland.effect_backlogs (
  destination text COLLATE "C",
  proposal_id text,
  PRIMARY KEY (destination, proposal_id)
) WITH (vacuum_truncate = off);

-- Bearer tokens of the HTTP API.
CREATE TABLE pgland.tokens (
  id text PRIMARY KEY,
  -- SHA-256 of the token. The token has 130 random bits, so no slow hash is needed.
  token_hash bytea NOT NULL UNIQUE,
  principal text NOT NULL,
  kind text NOT NULL CHECK (kind IN ('person', 'agent')),
  role_name name NOT NULL REFERENCES pgland.roles ON DELETE CASCADE,
  created_at timestamptz NOT NULL DEFAULT now(),
  expires_at timestamptz,
  revoked_at timestamptz
);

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

CREATE PUBLICATION pgland_keyed;
CREATE PUBLICATION pgland_keyless WITH (publish = 'insert, truncate');

-- Each schema change adds a row, so that two of them never wait for each other.
-- The leader merges rows and keeps their sum.
CREATE TABLE pgland.schema_changes (change_count bigint NOT NULL);

CREATE SCHEMA pgland_shadow;

-- Unlike a sequence, this survives a failover without a gap.
CREATE TABLE pgland_shadow.counter AS SELECT 0::bigint AS last_job_id;
ALTER TABLE pgland_shadow.counter ADD PRIMARY KEY (last_job_id);

CREATE TABLE pgland_shadow.jobs (
  id bigint PRIMARY KEY,
  proposal_id text NOT NULL,
  lease_token bigint NOT NULL,
  role_name name NOT NULL,
  secret_hash bytea NOT NULL,
  schema_version bigint NOT NULL,
  -- The landing's transaction, once it has swapped the tables.
  transaction_id xid8
);

CREATE TABLE pgland_shadow.relations (
  job_id bigint NOT NULL REFERENCES pgland_shadow.jobs ON DELETE CASCADE,
  -- A 'table' or an 'index' is swapped. A 'guard' index moves to the live table.
  -- A 'log' follows the live table.
  kind text NOT NULL CHECK (kind IN ('table', 'index', 'guard', 'log')),
  live_oid oid NOT NULL,
  own_oid oid NOT NULL,
  -- TRUNCATE fires no row trigger, but it changes this.
  live_filenode oid NOT NULL,
  PRIMARY KEY (job_id, kind, live_oid)
);

-- A row here suspends the staging of a proposal.
CREATE TABLE pgland.paused_proposals (
  proposal_id text PRIMARY KEY REFERENCES pgland.proposals,
  principal text NOT NULL
);

-- Staging puts this schema first in the search path, so that triggers see one
-- time in all of its transactions. A session's cached plans serve one job only, so
-- now() can be IMMUTABLE, which saves parsing the setting for each row.
CREATE SCHEMA pgland_clock;

ALTER TABLE pgland.proposals
  -- The file's drift limit, by which the landing's counts can exceed the rehearsal's.
  ADD drift_percent double precision NOT NULL DEFAULT 0,
  ADD cancelled_by text;

ALTER TABLE pgland.tokens
  ADD scopes text[] NOT NULL DEFAULT '{read, submit, land, cancel}',
  -- The principal can sign in through OIDC, with this token's role and scopes.
  ADD allows_oidc boolean NOT NULL DEFAULT false,
  ADD CHECK (kind = 'person' OR NOT ('approve' = ANY (scopes) OR allows_oidc));

CREATE TABLE pgland.browser_sessions (
  session_hash bytea PRIMARY KEY,
  token_id text NOT NULL REFERENCES pgland.tokens ON DELETE CASCADE,
  method text NOT NULL CHECK (method IN ('token', 'oidc')),
  expires_at timestamptz NOT NULL
);
CREATE INDEX ON pgland.browser_sessions (expires_at);

-- Without a row, approval is required.
CREATE TABLE pgland.approval_policy (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  is_required boolean NOT NULL
);

-- The element '*' in an array matches everything.
CREATE TABLE pgland.approval_rules (
  name text PRIMARY KEY,
  principals text[] NOT NULL,
  tables text[] NOT NULL,
  destinations text[] NOT NULL,
  max_rows bigint NOT NULL CHECK (max_rows > 0)
);

CREATE TABLE pgland.approvals (
  proposal_id text NOT NULL REFERENCES pgland.proposals,
  review_hash text NOT NULL,
  approver text,
  rule_name text CHECK ((rule_name IS NULL) <> (approver IS NULL)),
  approved_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (proposal_id, review_hash)
);

CREATE TABLE pgland.audit_events (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  occurred_at timestamptz NOT NULL,
  action text NOT NULL,
  -- A principal, an administrator's database login, or '' for pgland itself.
  actor text NOT NULL,
  proposal_id text,
  -- Every principal can read this, so it holds no SQL and no row values.
  details jsonb NOT NULL
);
CREATE INDEX ON pgland.audit_events (proposal_id, id) WHERE proposal_id IS NOT NULL;
CREATE INDEX ON pgland.audit_events (actor, id);

CREATE TABLE pgland.recorded_branches (
  id text PRIMARY KEY,
  principal text NOT NULL,
  name text NOT NULL,
  role_name name NOT NULL,
  state text NOT NULL DEFAULT 'opening' CHECK (state IN ('opening', 'open', 'closed')),
  detail text NOT NULL DEFAULT '',
  server_name text NOT NULL,
  -- It lacks the password, which is derive_secret of the ID, and is erased when the branch closes.
  url text NOT NULL DEFAULT '',
  branch_point jsonb,
  statement_count integer NOT NULL DEFAULT 0,
  created_at timestamptz NOT NULL DEFAULT now(),
  heartbeat_at timestamptz NOT NULL DEFAULT now(),
  UNIQUE (principal, role_name, name)
);

CREATE TABLE pgland.recorded_statements (
  branch_id text REFERENCES pgland.recorded_branches ON DELETE CASCADE,
  statement_number integer,
  entry jsonb NOT NULL,
  PRIMARY KEY (branch_id, statement_number)
);

-- pg_dump does not read a materialized view, and a restore computes it again.
CREATE MATERIALIZED VIEW pgland.secret_key AS SELECT uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()) AS key;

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

CREATE UNLOGGED TABLE pgland_shadow.mirrors (
  job_id bigint PRIMARY KEY,
  start_id bigint NOT NULL,
  secret_seed text NOT NULL,
  -- A leader that dies cannot stop its mirror.
  expires_at timestamptz NOT NULL,
  -- If set, this is why no write can be mirrored.
  obstacle text
);
CREATE UNLOGGED TABLE pgland_shadow.mirror_failures (job_id bigint NOT NULL, start_id bigint NOT NULL, cause text NOT NULL);

CREATE TYPE pgland_shadow.open_snapshot AS (
  description text,
  statement text,
  -- The session waits, directly or not, for the caller. On a standby it waits for the replay.
  is_blocked boolean,
  -- It runs a single statement that began its transaction.
  is_first boolean
);

-- Numbers the confirmations of all servers. Unlike the WAL position, it does not
-- advance while only customers use the database.
CREATE SEQUENCE pgland.confirmations;

CREATE TABLE pgland.origin (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  -- The state at the installation or the last adoption.
  database_identity text NOT NULL,
  timeline bigint NOT NULL,
  first_confirmation bigint NOT NULL,
  checked_at timestamptz NOT NULL DEFAULT now(),
  -- A server's evidence of a restore.
  restore_cause text
);
