-- The node agent's view of guarded transactions. See internal/cluster/nodeagent.
--
-- A watchdog holds three shared advisory locks, which count only in a session of the role pgland:
--   (1885826147, 0)             Some transaction is guarded.
--   (1885826148, guarded_pid)
--   (1885826149, milliseconds)  The limit of a customer's wait.

-- Returns false if the locks must be requested again, because the agent is testing the first.
CREATE OR REPLACE FUNCTION pgland.announce_guard(guarded_pid integer, wait_limit interval) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pg_try_advisory_xact_lock_shared(1885826149, (date_part('epoch', wait_limit) * 1000)::integer)
    AND pg_try_advisory_xact_lock_shared(1885826148, guarded_pid) AND pg_try_advisory_xact_lock_shared(1885826147, 0);
END $$;

-- Returns when a transaction is guarded, or after 0.1 s. The commits keep it from holding
-- a snapshot, which would slow frequently written rows.
CREATE OR REPLACE PROCEDURE pgland.wait_for_guard() LANGUAGE plpgsql AS $$
BEGIN
  FOR poll IN 1 .. 25 LOOP
    EXIT WHEN NOT pg_catalog.pg_try_advisory_xact_lock(1885826147, 0);
    COMMIT;
    PERFORM pg_catalog.pg_sleep(0.004);
  END LOOP;
END $$;

-- Lists the guarded transactions of pgland's own logins. The columns are those of nodeagent.Transaction.
CREATE OR REPLACE FUNCTION pgland.list_guarded_transactions()
RETURNS TABLE (guarded_pid integer, watchdog_pid integer, wait_limit interval, locking_id bigint, wait_id text, is_interrupted boolean, is_spinning boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF pg_try_advisory_xact_lock(1885826147, 0) THEN
    RETURN;
  END IF;
  RETURN QUERY
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE NOT fastpath),
    markers AS MATERIALIZED (
      SELECT pid, max(objid::bigint) FILTER (WHERE (classid, objsubid) = (1885826146, 2)) AS locking,
        max(objid::bigint) FILTER (WHERE (classid, objsubid) = (1885826148, 2)) AS guarded,
        max(objid::bigint) FILTER (WHERE (classid, objsubid) = (1885826149, 2)) AS milliseconds,
        count(*) FILTER (WHERE (classid, objsubid) = (1885826150, 2)) % 2 = 1 AS has_open_spin,
        bool_or(objsubid = 1 AND mode = 'ExclusiveLock') AS has_interrupted
      FROM locks WHERE locktype = 'advisory' AND granted GROUP BY pid)
    SELECT guarded.pid, watchdog.pid, watchdog.milliseconds * interval '1ms', coalesce(own.locking, 0),
      coalesce((
        SELECT concat(pid, ' ', waitstart) FROM (
          SELECT waiter.pid, waiter.waitstart FROM locks waiter
          WHERE NOT waiter.granted AND waiter.pid <> watchdog.pid AND (locktype, relation, page, tuple, transactionid, classid, objid)::text IN (
            SELECT (locktype, relation, page, tuple, transactionid, classid, objid)::text FROM locks WHERE pid = guarded.pid)
          ORDER BY waiter.waitstart OFFSET 0) candidates
        -- See inspect_locks. The watchdog ends with the transaction.
        WHERE CASE WHEN pgland.has_watchdog(guarded.pid) THEN guarded.pid = ANY (pg_blocking_pids(candidates.pid)) END
          AND NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = candidates.pid) LIMIT 1), ''),
      watchdog.has_interrupted, coalesce(own.has_open_spin, false)
    FROM (SELECT * FROM markers WHERE markers.guarded < 2147483648 AND milliseconds IS NOT NULL OFFSET 0) watchdog
    JOIN pg_stat_get_activity(watchdog.pid) login ON pg_get_userbyid(login.usesysid) = 'pgland'
    JOIN pg_stat_get_activity(watchdog.guarded::integer) guarded ON guarded.datid = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND (pg_get_userbyid(guarded.usesysid) = 'pgland' OR starts_with(pg_get_userbyid(guarded.usesysid), 'pgland_run_'))
    LEFT JOIN markers own ON own.pid = guarded.pid;
END $$;

-- Returns the kernel's status line of the calling backend, from which the agent proves
-- that it shares the backend's machine and process IDs.
CREATE OR REPLACE FUNCTION pgland.read_process_status() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  RETURN pg_read_file('/proc/self/stat');
END $$;

-- Returns the report of this node's agent, or NULL if none is younger than a second. The
-- agent publishes it as the text of a query, which works on a standby too.
CREATE OR REPLACE FUNCTION pgland.get_agent_report() RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT report::jsonb FROM pg_stat_get_activity(NULL), substr(query, length('SELECT -- ') + 1) report
    WHERE application_name = 'pgland_node_report' AND pg_get_userbyid(usesysid) = 'pgland' AND report IS JSON OBJECT
      AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND clock_timestamp() - query_start BETWEEN interval '-1s' AND interval '1s'
    ORDER BY query_start DESC LIMIT 1);
END $$;

-- Ends the sessions of proposals that have a real-time scheduling policy. The leader calls
-- it when the agent has stopped, and so cannot take that priority back.
CREATE OR REPLACE FUNCTION pgland.terminate_realtime_runners() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  -- The policy is the 39th field after the program's name, and SCHED_FIFO is 1.
  PERFORM pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
  WHERE CASE WHEN starts_with(pg_get_userbyid(usesysid), 'pgland_run_') AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())
             THEN split_part(split_part(pg_read_file(format('/proc/%s/stat', pid), true), ') ', -1), ' ', 39) = '1' END;
END $$;
