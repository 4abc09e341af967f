-- Proposals, their history and their verdicts.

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

-- Starts the fence's deadline. A timer that is already running ignores a new
-- value, so it is stopped first.
CREATE FUNCTION pgland.start_fence(timeout_milliseconds integer) RETURNS timestamptz
LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL transaction_timeout = 0;
  RETURN CASE WHEN pg_catalog.set_config('transaction_timeout', timeout_milliseconds::pg_catalog.text, true) IS NOT NULL
              THEN pg_catalog.clock_timestamp() END;
END $$;

-- The two locking functions give up early, and detect a deadlock before a
-- customer does. The proposal's own code runs with neither timer, because it
-- could catch their errors and commit a result that depends on timing.
CREATE FUNCTION pgland.close_gate(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  LOCK TABLE pgland.gate IN EXCLUSIVE MODE;
END $$;

-- Locks the rows of target whose key_columns equal one of the keys, and returns
-- how many it found. key_values holds the values of one column after another. The
-- rows can belong to tables that only a SECURITY DEFINER trigger may write.
--
-- For the statement's first spin_time it polls all the rows instead of waiting for
-- each in turn. It then gets a row when its current holder ends, before any waiter
-- has woken up, however long the row's queue is. A real wait follows, so that
-- PostgreSQL can detect a deadlock and the watchdog can name the holder.
CREATE FUNCTION pgland.lock_rows(secret text, target regclass, key_columns name[], key_values text[], lock_mode text, spin_time interval)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  key_count integer := cardinality(key_values) / cardinality(key_columns);
  keys text;
  condition text;
  row_count bigint;
  is_complete boolean;
BEGIN
  PERFORM pgland.require_secret(secret);
  IF lock_mode NOT IN ('UPDATE', 'NO KEY UPDATE', 'SHARE', 'KEY SHARE') THEN
    RAISE 'invalid lock_mode "%"', lock_mode;
  END IF;
  -- A cast to a domain would run its constraints as this function's owner. The
  -- equality operator of an extension's type is not on the search path.
  SELECT format('unnest(%s) keys (%s)', string_agg(format('$1[%s:%s]', (position - 1) * key_count + 1, position * key_count), ', '),
           string_agg('value' || position, ', ')),
         string_agg(format('locked_table.%I OPERATOR(%s.=) keys.value%s::%s', attname,
           coalesce(equality.schema_name, 'pg_catalog'), position, format_type(pg_basetype(atttypid), -1)), ' AND ')
    INTO keys, condition
    FROM unnest(key_columns) WITH ORDINALITY AS k (name, position)
    JOIN pg_attribute ON attrelid = target AND attname = k.name
    LEFT JOIN LATERAL (
      SELECT o.oprnamespace::regnamespace::text AS schema_name
      FROM pg_amop a JOIN pg_operator o ON o.oid = a.amopopr
      WHERE a.amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree') AND o.oprname = '='
        AND o.oprleft = pg_basetype(atttypid) AND o.oprright = o.oprleft LIMIT 1) equality ON true;
  -- The existing rows are counted only if a poll locks fewer than key_count.
  EXECUTE format($query$
    SELECT locked_count, is_complete FROM (SELECT generate_series(1, 2147483647)) polls (poll), LATERAL (
      SELECT count(*), count(*) >= $2 OR count(*) >= (SELECT count(*) FROM %1$s, LATERAL (SELECT FROM %2$s locked_table WHERE %3$s OFFSET 0) found)
      FROM %1$s, LATERAL (SELECT FROM %2$s locked_table WHERE %3$s AND polls.poll > 0 FOR %4$s SKIP LOCKED) locked
      OFFSET 0) polled (locked_count, is_complete)
    WHERE is_complete OR clock_timestamp() >= $3 LIMIT 1$query$,
    keys, target, condition, lock_mode) INTO row_count, is_complete USING key_values, key_count, statement_timestamp() + spin_time;
  IF NOT is_complete THEN
    EXECUTE format('SELECT count(*) FROM %s, LATERAL (SELECT FROM %s locked_table WHERE %s FOR %s) locked', keys, target, condition, lock_mode)
      INTO row_count USING key_values;
  END IF;
  RETURN row_count;
END $$;

-- Does the part of the verdict's work that can precede the fence. It checks the
-- lease, and writes one row.
CREATE FUNCTION pgland.prepare_landed_verdict(secret text, proposal text, token bigint, used_strategy text)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  UPDATE pgland.proposals
    SET state = 'landed', strategy = used_strategy, progress = '', lease_owner = NULL, version = version + 1
    WHERE id = proposal AND lease_token = token AND state IN ('sealing', 'landing');
  IF NOT FOUND THEN
    RAISE 'lease % on proposal % is no longer held', token, proposal USING ERRCODE = 'PL001';
  END IF;
END $$;

-- Follows prepare_landed_verdict in the same transaction. reused_counts has an
-- increment for each element of the result's effects.
CREATE FUNCTION pgland.insert_landed_verdict(
  secret text, proposal text, landed_result jsonb, last_attempts jsonb, fence_started_at timestamptz, reused_counts bigint[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  path text[];
BEGIN
  PERFORM pgland.require_secret(secret);
  IF 0 < ANY (reused_counts) THEN
    FOR position IN 1 .. cardinality(reused_counts) LOOP
      path := ARRAY['effects', (position - 1)::text, 'reused_count'];
      landed_result := jsonb_set(landed_result, path, to_jsonb(coalesce((landed_result #> path)::bigint, 0) + reused_counts[position]));
    END LOOP;
  END IF;
  -- A landing that did not close the gate passes it like any other writer.
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
  INSERT INTO pgland.verdicts (proposal_id, state, result, executed_at, transaction_id, fence_milliseconds, attempts)
    VALUES (proposal, 'landed', landed_result, now(), pg_current_xact_id(),
            date_part('epoch', clock_timestamp() - fence_started_at) * 1000, last_attempts);
END $$;

-- Returns true once another session holds the advisory lock key, or false after timeout.
CREATE FUNCTION pgland.wait_until_locked(key bigint, timeout interval) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- Counting keeps the timeout whatever the clock does.
  FOR poll IN 0 .. date_part('epoch', timeout) * 1000 LOOP
    IF NOT pg_try_advisory_lock_shared(key) THEN
      RETURN true;
    END IF;
    PERFORM pg_advisory_unlock_shared(key), pg_sleep(0.0005);
  END LOOP;
  RETURN false;
END $$;

-- PostgreSQL looks for a deadlock once per lock wait, after deadlock_timeout, and
-- aborts the session that looked. A customer therefore cannot lose one against a
-- landing that takes no locks at that moment. This returns a session of this database
-- that will look within horizon, or is up to 10 ms late.
CREATE FUNCTION pgland.find_due_deadlock_check(deadlock_timeout interval, horizon interval) RETURNS integer
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT pid FROM pg_locks
    WHERE CASE WHEN waitstart + deadlock_timeout - clock_timestamp() BETWEEN interval '-10ms' AND horizon THEN NOT EXISTS (
      SELECT FROM pg_stat_get_activity(pg_locks.pid)
      WHERE datid <> (SELECT oid FROM pg_database WHERE datname = current_database())
        OR pg_get_userbyid(usesysid) = 'pgland' OR starts_with(pg_get_userbyid(usesysid), 'pgland_run_')) END
    LIMIT 1);
END $$;

-- Precedes a landing's first lock on customers' data, and each fence. It returns when
-- no deadlock check is due during a fence. Its advisory lock tells the watchdog to
-- end the transaction before a later check.
CREATE FUNCTION pgland.begin_locking(deadlock_timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR poll IN 1 .. 100 LOOP
    IF pgland.find_due_deadlock_check(deadlock_timeout, '50ms') IS NULL THEN
      PERFORM pg_advisory_xact_lock_shared(1885826146, 0);
      RETURN;
    END IF;
    PERFORM pg_sleep(0.002), pg_stat_clear_snapshot();
  END LOOP;
  RAISE 'customers'' lock waits kept reaching deadlock_timeout (%)', deadlock_timeout USING ERRCODE = 'lock_not_available';
END $$;

-- Computes for longer than the kernel's time slice, and returns the longest
-- interruption. A process that sleeps instead would be preferred when it wakes up.
CREATE FUNCTION pgland.measure_scheduling_delay(OUT delay interval) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  started_at timestamptz := clock_timestamp();
  previous timestamptz := started_at;
  present timestamptz;
BEGIN
  WHILE previous - started_at BETWEEN interval '0' AND interval '5ms' LOOP
    present := clock_timestamp();
    delay := greatest(delay, present - previous);
    previous := present;
  END LOOP;
END $$;

-- The watchdog. It runs in a service session beside a landing, until the
-- landing's transaction releases watch_key. It terminates the landing's backend,
-- and returns the cause, when other sessions may have waited on the landing for
-- wait_limit (early_wait_limit until the landing asks for the gate), when the landing
-- has waited for one lock for lock_limit, in a deadlock, before a customer's deadlock
-- check, or after time_limit. It needs nothing more from its client, so it works while
-- the pgland server is paused, and the proposal's code cannot affect it. blocker_pid is
-- the last process for which the landing was seen waiting. Its first notice has the
-- database's deadlock_timeout.
--
-- A dry run never commits, so it does not matter if its code catches an error. It
-- is first cancelled, shortly before wait_limit, which keeps the session and its caches.
CREATE FUNCTION pgland.watch_landing(
  landing_pid integer, watch_key bigint, wait_limit interval, early_wait_limit interval, lock_limit interval, time_limit interval,
  is_dry_run boolean, OUT cause text, OUT blocker_pid integer)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '4ms' SET jit = off AS $$
DECLARE
  started_at timestamptz := clock_timestamp();
  unblocked_at timestamptz := started_at;
  -- Counting polls as well keeps the limit if the clock is set back.
  blocked_poll_count integer := 0;
  polled_at timestamptz;
  waiter_pid integer;
  waiting_since timestamptz;
  -- A session that gives up before wait_limit would fail for as long as the
  -- landing keeps its row, so that wait is taken to continue.
  row_waiter_pid integer;
  deadlock_timeout interval := current_setting('deadlock_timeout');
  has_gate boolean;
  remaining_wait interval;
  may_cancel boolean := is_dry_run;
  is_check_near boolean;
  checker_pid integer;
BEGIN
  -- The landing's transaction begins at the same time as this call.
  IF NOT pgland.wait_until_locked(watch_key, '5s') THEN
    RETURN;
  END IF;
  RAISE INFO '%', current_setting('deadlock_timeout');
  WHILE cause IS NULL LOOP
    BEGIN
      PERFORM pg_advisory_xact_lock_shared(watch_key);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      polled_at := clock_timestamp();
    END;
    WITH locks AS MATERIALIZED (
      SELECT pid, granted, waitstart, locktype, relation, (locktype, database, relation, page, tuple, transactionid, classid, objid)::text AS tag,
        (locktype, classid, objid, objsubid) = ('advisory', 1885826146, 0, 2) AS is_locking_marker
      FROM pg_locks
      WHERE locktype <> 'virtualxid' AND pid <> pg_backend_pid() AND (pid = landing_pid OR NOT granted)),
    waiters AS MATERIALIZED (
      SELECT * FROM (SELECT * FROM locks WHERE pid <> landing_pid AND tag IN (SELECT tag FROM locks WHERE pid = landing_pid)
                     ORDER BY locktype <> 'transactionid' OFFSET 0) candidates
      WHERE landing_pid = ANY (pg_blocking_pids(pid))
        -- The creation of a logical replication slot waits for every open transaction.
        AND NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pid) LIMIT 1)
    SELECT
      coalesce((SELECT pid FROM waiters), row_waiter_pid),
      coalesce(row_waiter_pid, (SELECT pid FROM waiters WHERE locktype = 'transactionid')),
      (SELECT waitstart FROM locks WHERE pid = landing_pid AND NOT granted),
      coalesce((SELECT (pg_blocking_pids(pid))[1] FROM locks WHERE pid = landing_pid AND NOT granted), blocker_pid),
      EXISTS (SELECT FROM locks WHERE pid = landing_pid AND relation = 'pgland.gate'::regclass),
      (EXISTS (SELECT FROM waiters) OR EXISTS (SELECT FROM locks WHERE pid = landing_pid AND is_locking_marker))
        AND EXISTS (SELECT FROM locks WHERE waitstart + deadlock_timeout - polled_at BETWEEN interval '-10ms' AND interval '25ms')
    INTO waiter_pid, row_waiter_pid, waiting_since, blocker_pid, has_gate, is_check_near;
    IF is_check_near THEN
      PERFORM pg_stat_clear_snapshot();
      checker_pid := pgland.find_due_deadlock_check(deadlock_timeout, '20ms');
    END IF;
    IF waiter_pid IS NULL THEN
      unblocked_at := polled_at;
      blocked_poll_count := 0;
    ELSE
      blocked_poll_count := blocked_poll_count + 1;
      remaining_wait := CASE WHEN has_gate THEN wait_limit ELSE early_wait_limit END
        - greatest(clock_timestamp() - unblocked_at, blocked_poll_count * interval '4ms');
      IF may_cancel AND remaining_wait <= wait_limit / 5 THEN
        PERFORM pg_cancel_backend(landing_pid);
        may_cancel := false;
      ELSIF remaining_wait <= interval '0' THEN
        cause := format('process %s was waiting for a lock that the landing held', waiter_pid);
      -- Sessions that move on between the calls can look like a cycle, but not
      -- while the landing stays in one wait for two polls.
      ELSIF polled_at - waiting_since > interval '8ms' AND EXISTS (
        WITH RECURSIVE blockers (pid) AS (
          SELECT unnest(pg_blocking_pids(landing_pid)) UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers)
        SELECT FROM blockers WHERE pid = landing_pid)
      THEN
        cause := format('it was in a deadlock with process %s', waiter_pid);
      END IF;
    END IF;
    IF checker_pid IS NOT NULL THEN
      cause := coalesce(cause, format('process %s had waited for nearly deadlock_timeout, and could have lost a deadlock', checker_pid));
    ELSIF polled_at - waiting_since > lock_limit THEN
      cause := 'another transaction held a lock that it needed';
    ELSIF polled_at - started_at > time_limit THEN
      cause := format('the transaction ran for longer than %s', time_limit);
    END IF;
  END LOOP;
  PERFORM pg_terminate_backend(landing_pid);
EXCEPTION WHEN query_canceled OR OTHERS THEN
  PERFORM pg_terminate_backend(landing_pid);
  cause := 'the watchdog failed: ' || SQLERRM;
END $$;
