-- The watchdog, which limits how long customers wait for a landing.

-- Returns true once another session holds the advisory lock key, or false after timeout.
CREATE OR REPLACE FUNCTION pgland.wait_until_locked(key bigint, timeout interval) RETURNS boolean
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
CREATE OR REPLACE FUNCTION pgland.find_due_deadlock_check(deadlock_timeout interval, horizon interval) RETURNS integer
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
CREATE OR REPLACE FUNCTION pgland.begin_locking(deadlock_timeout interval) RETURNS void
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
CREATE OR REPLACE FUNCTION pgland.measure_scheduling_delay(OUT delay interval) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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
CREATE OR REPLACE FUNCTION pgland.watch_landing(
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
