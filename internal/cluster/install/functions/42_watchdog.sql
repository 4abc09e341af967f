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

-- One poll of the watchdog, from one reading of the lock table.
CREATE OR REPLACE FUNCTION pgland.inspect_locks(guarded_pid integer, watch_key bigint,
  -- A session that waits for guarded_pid, preferably for a row, and about how many do.
  OUT waiter_pid integer, OUT is_row_wait boolean, OUT waiter_count integer,
  -- The sessions that may wait for it, also behind others.
  OUT delayed_pids integer[],
  -- A waiter that holds a row for which guarded_pid polls.
  OUT deadlocked_pid integer,
  -- The wait of guarded_pid itself. is_ending_try is true if that is in end_try.
  OUT waiting_since timestamptz, OUT blocker_pid integer, OUT is_ending_try boolean,
  -- The time until the expected commit. It is NULL before begin_locking.
  OUT remaining_time interval,
  OUT is_deadlock_check_near boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  WITH locks AS MATERIALIZED (
    SELECT pid, granted, waitstart, locktype, classid, objid, objsubid, transactionid,
      (locktype, database, relation, page, tuple, transactionid, classid, objid)::text AS tag
    FROM pg_locks
    WHERE locktype <> 'virtualxid' AND (pid = guarded_pid OR NOT granted OR locktype = 'transactionid')
      AND NOT (locktype = 'advisory' AND classid::bigint << 32 | objid::bigint = watch_key)),
  candidates AS MATERIALIZED (
    SELECT * FROM locks WHERE pid <> guarded_pid AND NOT granted AND tag IN (SELECT tag FROM locks WHERE pid = guarded_pid) ORDER BY locktype <> 'transactionid'),
  waiters AS MATERIALIZED (
    SELECT * FROM candidates
    -- Each call of pg_blocking_pids stops every lock request. Once the transaction has ended, no candidate matches, and all of them need locks.
    WHERE CASE WHEN guarded_pid = pg_backend_pid() OR NOT pg_try_advisory_xact_lock_shared(watch_key) THEN guarded_pid = ANY (pg_blocking_pids(pid)) END
      -- The creation of a logical replication slot waits for every open transaction.
      AND NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pid) LIMIT 1),
  own_wait AS MATERIALIZED (
    SELECT waitstart, (locktype = 'advisory' AND classid::bigint << 32 | objid::bigint = -watch_key) AS is_for_interrupt
    FROM locks WHERE pid = guarded_pid AND NOT granted)
  SELECT
    (SELECT pid FROM waiters),
    EXISTS (SELECT FROM waiters WHERE locktype = 'transactionid'),
    (SELECT count(*) FROM candidates),
    ARRAY(SELECT pid FROM candidates UNION ALL
          SELECT pid FROM locks WHERE locktype IN ('tuple', 'transactionid') AND waitstart > clock_timestamp() - interval '1s'),
    (SELECT pid FROM locks WHERE granted AND pid IN (SELECT pid FROM candidates WHERE locktype = 'transactionid') AND transactionid::text::oid IN (
       SELECT objid FROM locks WHERE pid = guarded_pid AND (locktype, classid, objsubid) = ('advisory', 1885826151, 2))
     LIMIT 1),
    (SELECT waitstart FROM own_wait WHERE NOT is_for_interrupt),
    (SELECT (pg_blocking_pids(guarded_pid))[1] FROM own_wait WHERE NOT is_for_interrupt),
    EXISTS (SELECT FROM own_wait WHERE is_for_interrupt),
    (SELECT (max(objid::bigint) - pgland.get_clock_milliseconds()) * interval '1ms' FROM locks
     WHERE pid = guarded_pid AND (locktype, classid, objsubid) = ('advisory', 1885826146, 2)),
    EXISTS (SELECT FROM locks
            WHERE waitstart + current_setting('deadlock_timeout')::interval - clock_timestamp() BETWEEN interval '-10ms' AND interval '25ms')
  INTO waiter_pid, is_row_wait, waiter_count, delayed_pids, deadlocked_pid, waiting_since, blocker_pid, is_ending_try, remaining_time, is_deadlock_check_near;
END $$;

-- Reading 10,000 locks takes about 6 ms, during which the watchdog cannot act.
-- wait_starts has the start of each wait by its process ID. Any other wait begins after read_at.
CREATE OR REPLACE FUNCTION pgland.read_lock_table(OUT is_large boolean, OUT wait_starts jsonb, OUT read_at timestamptz)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  read_at := clock_timestamp();
  SELECT count(*) > 10000, jsonb_object_agg(pid, coalesce(waitstart, read_at)) FILTER (WHERE NOT granted AND pid IS NOT NULL)
    INTO is_large, wait_starts FROM pg_lock_status();
END $$;

-- inspect_locks without a reading of the lock table. It finds no deadlocked_pid and no expected commit, and a wait
-- begins at the first poll that sees it. previous_since and previous_blocker_pid are results of the previous poll.
CREATE OR REPLACE FUNCTION pgland.inspect_waits(guarded_pid integer, previous_since timestamptz, previous_blocker_pid integer,
  OUT waiter_pid integer, OUT is_row_wait boolean, OUT waiter_count integer, OUT delayed_pids integer[], OUT deadlocked_pid integer,
  OUT waiting_since timestamptz, OUT blocker_pid integer, OUT is_ending_try boolean, OUT remaining_time interval, OUT is_deadlock_check_near boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  WITH waits AS MATERIALIZED (SELECT pid, wait_event FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock' AND pid <> guarded_pid),
  waiters AS MATERIALIZED (
    SELECT * FROM waits WHERE guarded_pid = ANY (pg_blocking_pids(pid)) AND NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pid))
  SELECT (SELECT pid FROM waiters ORDER BY wait_event <> 'transactionid' LIMIT 1), EXISTS (SELECT FROM waiters WHERE wait_event = 'transactionid'),
    (SELECT count(*) FROM waiters), ARRAY(SELECT pid FROM waiters UNION SELECT pid FROM waits WHERE wait_event = 'tuple'), (pg_blocking_pids(guarded_pid))[1]
  INTO waiter_pid, is_row_wait, waiter_count, delayed_pids, blocker_pid;
  is_ending_try := (blocker_pid = pg_backend_pid()) IS TRUE;
  blocker_pid := nullif(blocker_pid, pg_backend_pid());
  IF blocker_pid IS NOT NULL THEN
    waiting_since := coalesce(CASE WHEN blocker_pid = previous_blocker_pid THEN previous_since END, clock_timestamp());
  END IF;
  IF pg_try_advisory_lock(1885826159, guarded_pid) THEN
    PERFORM pg_advisory_unlock(1885826159, guarded_pid);
  ELSE
    remaining_time := '0';
  END IF;
  is_deadlock_check_near := coalesce(waiter_pid, blocker_pid) IS NOT NULL;
END $$;

-- find_due_deadlock_check from an earlier result of read_lock_table. Once a wait that began
-- after read_at can be due, any waiting statement that is old enough counts.
CREATE OR REPLACE FUNCTION pgland.find_possible_deadlock_check(deadlock_timeout interval, horizon interval, wait_starts jsonb, read_at timestamptz) RETURNS integer
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT pid FROM pg_stat_get_activity(NULL)
    WHERE wait_event_type = 'Lock' AND query_start + deadlock_timeout - horizon <= clock_timestamp()
      AND CASE WHEN clock_timestamp() - read_at BETWEEN interval '0' AND deadlock_timeout - horizon - interval '1ms'
        THEN (wait_starts ->> pid::text)::timestamptz + deadlock_timeout - clock_timestamp() BETWEEN interval '-10ms' AND horizon ELSE true END
      AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND NOT (pg_get_userbyid(usesysid) = 'pgland' OR starts_with(pg_get_userbyid(usesysid), 'pgland_run_'))
    LIMIT 1);
END $$;

-- The watchdog. It runs in a service session until the transaction of guarded_pid
-- releases watch_key. It needs nothing more from its client, so it works while the pgland
-- server is paused, and a proposal's code cannot affect it.
--
-- It interrupts the transaction when other sessions may have waited on it for
-- interrupt_limit or will before the expected commit, when the transaction has waited for
-- one lock for lock_limit, in a deadlock, before a customer's deadlock check, or after
-- time_limit. It terminates the session when a wait reaches wait_limit, or when an
-- interrupt has no effect. With is_interrupt_fatal, each interrupt is a termination.
--
-- Its first notice has the database's deadlock_timeout and clock, and each later one the cause of an
-- interrupt. cause is NULL unless end_try has not followed the last interrupt. blocker_pid
-- is the last process for which the transaction was seen waiting. last_wait is how long
-- a session had been waiting for the transaction when that ended.
CREATE OR REPLACE FUNCTION pgland.watch_transaction(
  guarded_pid integer, watch_key bigint, interrupt_limit interval, wait_limit interval, lock_limit interval, time_limit interval,
  is_interrupt_fatal boolean DEFAULT false, OUT cause text, OUT has_terminated boolean, OUT blocker_pid integer, OUT last_wait interval)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '4ms' SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  started_at timestamptz := clock_timestamp();
  previous_poll_at timestamptz;
  polled_at timestamptz;
  inspected_at timestamptz;
  -- A statement can wait several times: for a row's queue, for the row, and in the next try.
  -- So blocked_time accumulates until the statements of delayed_pids at blocked_at have ended.
  blocked_time interval := '0';
  blocked_at timestamptz;
  delayed_pids integer[];
  interrupted_at timestamptz;
  state record;
  -- A session that gives up before interrupt_limit would fail for as long as the
  -- transaction keeps its row, so that wait is taken to continue.
  row_waiter_pid integer;
  waiter_pid integer;
  waited interval;
  checker_pid integer;
  may_cancel boolean;
  is_deadlock_check_near boolean := false;
  waiting_since timestamptz;
  lock_table record := pgland.read_lock_table();
  locks_counted_at timestamptz := clock_timestamp();
  is_announced boolean := pgland.announce_guard(guarded_pid, wait_limit);
BEGIN
  has_terminated := false;
  IF NOT pgland.wait_until_locked(watch_key, '0') THEN
    RETURN;
  END IF;
  polled_at := clock_timestamp();
  inspected_at := polled_at;
  RAISE INFO '%', current_setting('deadlock_timeout') USING HINT = (extract(epoch FROM polled_at) * 1e6)::bigint;
  LOOP
    BEGIN
      PERFORM pg_advisory_xact_lock_shared(watch_key);
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      previous_poll_at := polled_at;
      polled_at := clock_timestamp();
    END;
    is_announced := is_announced OR pgland.announce_guard(guarded_pid, wait_limit);
    -- Waits are rare before begin_locking, so only every third poll then reads the lock table.
    IF cause IS NULL AND waiter_pid IS NULL AND NOT is_deadlock_check_near AND pg_try_advisory_lock(1885826159, guarded_pid) THEN
      PERFORM pg_advisory_unlock(1885826159, guarded_pid);
      CONTINUE WHEN polled_at - inspected_at BETWEEN interval '0' AND interval '10ms';
      previous_poll_at := inspected_at;
    END IF;
    inspected_at := polled_at;
    -- On an overloaded machine, reading the lock table can take 10 ms, and delays the release of
    -- locks. So a wait is taken to continue around the interrupt, and while the backend stays idle.
    PERFORM pg_stat_clear_snapshot();
    IF waiter_pid IS NULL OR NOT (
      blocked_time + (polled_at - previous_poll_at) BETWEEN interrupt_limit - interval '8ms' AND least(interrupt_limit + '5ms', wait_limit) - interval '2ms'
      OR cause IS NOT NULL AND EXISTS (SELECT FROM pg_stat_get_activity(guarded_pid) a WHERE a.state = 'idle in transaction' AND state_change < interrupted_at))
    THEN
      IF lock_table.is_large THEN
        state := pgland.inspect_waits(guarded_pid, waiting_since, blocker_pid);
      ELSE
        state := pgland.inspect_locks(guarded_pid, watch_key);
        -- The lock table can have grown since the start.
        IF clock_timestamp() - polled_at > interval '8ms' AND polled_at - locks_counted_at > interval '250ms'
          AND cause IS NULL AND state.waiter_pid IS NULL AND NOT state.is_deadlock_check_near
        THEN
          lock_table := pgland.read_lock_table();
          locks_counted_at := clock_timestamp();
        END IF;
      END IF;
    END IF;
    waiting_since := state.waiting_since;
    is_deadlock_check_near := state.is_deadlock_check_near;
    blocker_pid := coalesce(state.blocker_pid, blocker_pid);
    row_waiter_pid := CASE WHEN cause IS NOT NULL OR state.remaining_time IS NULL THEN NULL
                           WHEN state.is_row_wait THEN state.waiter_pid ELSE row_waiter_pid END;
    IF coalesce(waiter_pid, state.waiter_pid) IS NOT NULL THEN
      blocked_time := blocked_time + (polled_at - previous_poll_at);
    END IF;
    waiter_pid := coalesce(state.waiter_pid, row_waiter_pid);
    IF waiter_pid IS NOT NULL THEN
      blocked_at := clock_timestamp();
      delayed_pids := delayed_pids || state.delayed_pids;
    ELSIF delayed_pids IS NOT NULL THEN
      SELECT array_agg(pid) INTO delayed_pids FROM pg_stat_get_activity(NULL) a
        WHERE pid = ANY (delayed_pids) AND a.state = 'active' AND query_start < blocked_at AND NOT starts_with(pg_get_userbyid(usesysid), 'pgland');
      blocked_time := CASE WHEN delayed_pids IS NULL THEN '0' ELSE blocked_time END;
    END IF;
    waited := CASE WHEN waiter_pid IS NULL THEN '0' ELSE blocked_time + (clock_timestamp() - polled_at) END;
    IF cause IS NOT NULL AND state.is_ending_try AND (delayed_pids IS NULL OR waiter_pid IS NOT NULL) THEN
      cause := NULL;
      checker_pid := NULL;
      state.is_ending_try := false;
      PERFORM pg_advisory_unlock(-watch_key);
    END IF;

    IF cause IS NULL THEN
      -- While the transaction waits, one request for a lock of its own can complete a cycle.
      IF is_deadlock_check_near AND (waiter_pid IS NOT NULL OR state.remaining_time IS NOT NULL OR waiting_since IS NOT NULL) THEN
        checker_pid := CASE WHEN lock_table.is_large
          THEN pgland.find_possible_deadlock_check(current_setting('deadlock_timeout')::interval, '20ms', lock_table.wait_starts, lock_table.read_at)
          ELSE pgland.find_due_deadlock_check(current_setting('deadlock_timeout')::interval, '20ms') END;
      END IF;
      IF waiter_pid IS NOT NULL AND waited + greatest(state.remaining_time, '0') >= interrupt_limit THEN
        cause := format('process %s was waiting for a lock that the landing held', waiter_pid);
      ELSIF guarded_pid = ANY (pg_blocking_pids(state.deadlocked_pid)) THEN
        blocker_pid := state.deadlocked_pid;
        cause := format('its row locks were in a deadlock with process %s', blocker_pid);
      ELSIF checker_pid IS NOT NULL THEN
        cause := format('process %s had waited for nearly deadlock_timeout, and could have lost a deadlock', checker_pid);
      ELSIF polled_at - state.waiting_since > lock_limit THEN
        cause := 'another transaction held a lock that it needed';
      ELSIF polled_at - started_at > time_limit THEN
        cause := format('the transaction ran for longer than %s', time_limit);
      -- Sessions that move on between the calls can look like a cycle, but not
      -- while the transaction stays in one wait for two polls. The search is too slow near the deadline.
      ELSIF waiter_pid IS NOT NULL AND polled_at - state.waiting_since > interval '8ms' AND interrupt_limit - waited > interval '20ms' THEN
        WITH RECURSIVE blockers (pid) AS (
          SELECT unnest(pg_blocking_pids(guarded_pid)) UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers)
        SELECT format('it was in a deadlock with process %s', waiter_pid) INTO cause FROM blockers WHERE pid = guarded_pid;
      END IF;
      IF cause IS NOT NULL THEN
        interrupted_at := polled_at;
        -- This fails once finish_fence has passed.
        may_cancel := pg_try_advisory_lock(-watch_key);
        has_terminated := may_cancel AND is_interrupt_fatal;
        PERFORM CASE WHEN has_terminated THEN pg_terminate_backend(guarded_pid) ELSE pg_cancel_backend(guarded_pid) END WHERE may_cancel;
        -- This comes last, because it ends the session if the client is gone. watch_sessions then takes over.
        RAISE INFO '%', cause USING DETAIL = extract(epoch FROM waited) || 's', HINT = state.waiter_count;
        EXIT WHEN has_terminated;
      END IF;
    ELSIF NOT state.is_ending_try THEN
      has_terminated := waited >= wait_limit OR polled_at - interrupted_at > CASE
        WHEN checker_pid IS NOT NULL AND (waiter_pid IS NOT NULL OR state.remaining_time IS NOT NULL OR waiting_since IS NOT NULL) THEN interval '8ms'
        ELSE greatest(wait_limit, '250ms') END;
      EXIT WHEN has_terminated;
      -- A backend ignores a cancellation between two statements.
      IF may_cancel AND (state.remaining_time IS NOT NULL OR waiter_pid IS NOT NULL OR state.waiting_since IS NOT NULL) THEN
        PERFORM pg_cancel_backend(guarded_pid);
      END IF;
    END IF;
    PERFORM set_config('lock_timeout', CASE WHEN cause IS NOT NULL AND NOT state.is_ending_try THEN 1
      ELSE greatest(1, least(4, ceil(date_part('epoch', interrupt_limit - waited) * 1000))) END::text, true);
  END LOOP;
  last_wait := CASE WHEN waiter_pid IS NOT NULL THEN blocked_time + (clock_timestamp() - polled_at) END;
  IF has_terminated THEN
    PERFORM set_config('lock_timeout', '2ms', true);
    -- The backend keeps its locks until it has rolled back, and its priority only while it is guarded.
    -- It first sends the termination's message to its client. If the socket is full, only a further signal ends that write.
    FOR poll IN 1 .. 500 LOOP
      BEGIN
        PERFORM pg_terminate_backend(guarded_pid);
        PERFORM pg_advisory_xact_lock_shared(watch_key);
        EXIT;
      EXCEPTION WHEN lock_not_available THEN
        NULL;
      END;
    END LOOP;
  END IF;
  PERFORM pg_advisory_unlock_all();
EXCEPTION WHEN query_canceled OR OTHERS THEN
  PERFORM pg_terminate_backend(guarded_pid), pg_advisory_unlock_all();
  has_terminated := true;
  cause := 'the watchdog failed: ' || SQLERRM;
END $$;
