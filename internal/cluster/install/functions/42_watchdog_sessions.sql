-- The session watchdog, which limits customers' waits for every session of pgland that
-- pgland.watch_transaction does not guard at the moment. It finds them by their login:
--   a runner's session    No customer may wait for any of its locks.
--   a control session     The login pgland with the name pgland_landing. It limits its own locks against
--                         customers' writes, but no command that blocks those writes may wait for it.
--
-- It terminates such a session. A cancellation would not release the locks of an idle one, and a
-- user's function could catch it.

CREATE OR REPLACE FUNCTION pgland.has_watchdog(backend_pid integer) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- See pgland.announce_guard.
  RETURN CASE WHEN pg_try_advisory_lock(1885826148, backend_pid) THEN NOT pg_advisory_unlock(1885826148, backend_pid) ELSE true END;
END $$;

-- Terminates those of runner_pids and control_pids for which one of waiter_pids has waited for
-- wait_limit, or for any time just before a customer's deadlock check.
CREATE OR REPLACE FUNCTION pgland.terminate_blocking_sessions(runner_pids integer[], control_pids integer[], waiter_pids integer[], wait_limit interval)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  blocker record;
BEGIN
  FOR blocker IN
    WITH locks AS MATERIALIZED (
      SELECT pid, granted, waitstart, locktype, mode, transactionid, relation, mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock') AS is_weak
      FROM pg_locks WHERE NOT granted OR locktype = 'transactionid' OR pid = ANY (runner_pids)),
    -- Each call of pg_blocking_pids stops every lock request, and a swap has a waiter for each of customers' sessions. Weak modes do not conflict with each other.
    waits AS MATERIALIZED (
      SELECT * FROM locks WHERE NOT granted AND pid = ANY (waiter_pids) AND (
        locktype IN ('object', 'advisory') OR transactionid IN (SELECT transactionid FROM locks WHERE granted AND pid = ANY (runner_pids))
        OR locktype = 'relation' AND (NOT is_weak OR relation IN (SELECT relation FROM locks WHERE NOT is_weak AND pid = ANY (runner_pids)))))
    SELECT blocker_pid, min(waitstart) AS waiting_since FROM waits, unnest(pg_blocking_pids(pid)) blocker_pid
    WHERE blocker_pid = ANY (runner_pids) OR blocker_pid = ANY (control_pids) AND locktype IN ('relation', 'object')
      AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
    GROUP BY blocker_pid
  LOOP
    IF clock_timestamp() - blocker.waiting_since NOT BETWEEN interval '0' AND wait_limit
      OR pgland.find_due_deadlock_check(current_setting('deadlock_timeout')::interval, '20ms') IS NOT NULL
    THEN
      PERFORM pg_terminate_backend(blocker.blocker_pid) WHERE NOT pgland.has_watchdog(blocker.blocker_pid);
    END IF;
  END LOOP;
END $$;

-- One poll of watch_sessions. It reads the lock table only if a customer may be waiting for such a
-- session. is_needed is false if none exists, or if a later call of watch_sessions is running.
-- is_quiet is true if all have been idle for a second, and no customer can be waiting for one.
CREATE OR REPLACE FUNCTION pgland.poll_sessions(wait_limit interval, OUT is_needed boolean, OUT is_quiet boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  -- This is the prefix pgland_run_ as an index condition. A lock on pgland.roles could stop the polling.
  runner_oids oid[] := ARRAY(SELECT oid FROM pg_roles WHERE rolname >= 'pgland_run_' AND rolname < 'pgland_run`');
  service_oid oid := to_regrole('pgland');
  found_sessions record;
  runner_pids integer[];
BEGIN
  SELECT array_agg(pid) FILTER (WHERE is_runner) AS runner_pids,
    array_agg(pid) FILTER (WHERE is_runner AND backend_xid IS NOT NULL) AS writer_pids,
    array_agg(pid) FILTER (WHERE is_service AND application_name = 'pgland_landing') AS control_pids,
    array_agg(pid) FILTER (WHERE is_waiter AND wait_event IN ('relation', 'object', 'advisory')) AS waiter_pids,
    array_agg(pid) FILTER (WHERE is_waiter AND wait_event = 'transactionid') AS row_waiter_pids,
    bool_and((state = 'idle' AND state_change < clock_timestamp() - interval '1s') IS TRUE)
      FILTER (WHERE is_runner OR is_service AND application_name = 'pgland_landing') AS are_idle,
    bool_or(is_service AND application_name = 'pgland_session_watchdog' AND state = 'active' AND query_start > statement_timestamp()
      AND starts_with(query, 'CALL')) AS has_successor
  INTO found_sessions
  FROM pg_stat_get_activity(NULL), LATERAL (SELECT coalesce(usesysid = ANY (runner_oids), false), coalesce(usesysid = service_oid, false)) login (is_runner, is_service),
    LATERAL (SELECT wait_event_type = 'Lock' AND NOT is_runner AND NOT is_service AND backend_type NOT IN ('autovacuum worker', 'walsender')) waiting (is_waiter)
  WHERE datid = database_oid;
  IF found_sessions.row_waiter_pids IS NOT NULL AND EXISTS (SELECT FROM unnest(found_sessions.writer_pids) pid WHERE NOT pgland.has_watchdog(pid)) THEN
    -- The creation of a logical replication slot waits for every open transaction.
    found_sessions.waiter_pids := found_sessions.waiter_pids || ARRAY(
      SELECT unnest(found_sessions.row_waiter_pids) EXCEPT SELECT active_pid FROM pg_get_replication_slots());
  END IF;
  IF found_sessions.waiter_pids IS NOT NULL THEN
    runner_pids := ARRAY(SELECT pid FROM unnest(found_sessions.runner_pids) pid WHERE NOT pgland.has_watchdog(pid));
    IF runner_pids <> '{}' OR found_sessions.control_pids IS NOT NULL THEN
      PERFORM pgland.terminate_blocking_sessions(runner_pids, found_sessions.control_pids, found_sessions.waiter_pids, wait_limit);
    END IF;
  END IF;
  is_needed := found_sessions.are_idle IS NOT NULL AND found_sessions.has_successor IS NOT TRUE;
  is_quiet := found_sessions.are_idle IS NULL OR found_sessions.are_idle AND found_sessions.waiter_pids IS NULL;
END $$;

-- Polls for a second, and then for as long as it is needed. It outlasts its client, because it sends
-- nothing and ignores the cancellation that a client sends when its connection fails. The commits keep
-- it from holding a snapshot.
--
-- A wait that begins after a quiet poll needs no action for wait_limit, so the next poll can be that late.
CREATE OR REPLACE PROCEDURE pgland.watch_sessions(wait_limit interval, poll_interval interval) LANGUAGE plpgsql AS $$
DECLARE
  ends_at timestamptz := pg_catalog.clock_timestamp() OPERATOR(pg_catalog.+) '1s'::pg_catalog.interval;
  polled record;
BEGIN
  LOOP
    BEGIN
      polled := pgland.poll_sessions(wait_limit);
      EXIT WHEN NOT polled.is_needed AND pg_catalog.clock_timestamp() OPERATOR(pg_catalog.>) ends_at;
      PERFORM pg_catalog.pg_sleep_for(CASE WHEN polled.is_quiet THEN LEAST(wait_limit, '100ms') ELSE poll_interval END);
    EXCEPTION WHEN query_canceled THEN
      ends_at := '-infinity';
      PERFORM pg_catalog.pg_advisory_unlock_all();
    END;
    COMMIT;
  END LOOP;
END $$;
