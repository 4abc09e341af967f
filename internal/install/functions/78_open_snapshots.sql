-- A transaction can read a table and then release its lock, by rolling back a
-- subtransaction. Nothing shows that it did, so a swap must treat every snapshot that is
-- older than its locks as one that has seen the old files. See open_snapshots.go.

-- Returns false unless, within timeout, this node has replayed replay_lsn and, if
-- needs_lock, granted the last lock of the job's swap, which is that of its barrier.
CREATE OR REPLACE FUNCTION pgland_shadow.wait_for_progress(job bigint, replay_lsn pg_lsn, needs_lock boolean, timeout interval) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + timeout;
BEGIN
  PERFORM pgland_shadow.require_service();
  WHILE clock_timestamp() < deadline LOOP
    BEGIN
      IF NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= replay_lsn THEN
        IF NOT needs_lock THEN
          RETURN true;
        END IF;
        EXECUTE format('LOCK TABLE pgland_shadow.barrier_%s IN ACCESS SHARE MODE NOWAIT', job);
        RAISE SQLSTATE 'PL008'; -- This releases the lock.
      END IF;
    EXCEPTION
      WHEN lock_not_available THEN RETURN true;
      WHEN SQLSTATE 'PL008' THEN NULL;
    END;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN false;
END $$;

-- True if a row of pg_stat_activity shows a single statement that began its transaction.
-- A text near the size limit may have been truncated.
CREATE OR REPLACE FUNCTION pgland_shadow.is_first_statement(state text, xact_start timestamptz, query_start timestamptz, query text) RETURNS boolean
LANGUAGE sql STABLE
RETURN (state = 'active' AND xact_start = query_start AND strpos(rtrim(query, E'; \n'), ';') = 0
        AND octet_length(query) < pg_size_bytes(current_setting('track_activity_query_size')) - 5) IS TRUE;

-- Returns the customers' sessions that hold a snapshot in a transaction that began
-- min_age before this call, or before the caller's swap got its locks. From then it
-- waits up to timeout for those that have neither flag.
-- can_trap means that any statement may roll back a read. A transaction from the future
-- began before the clock was set back.
CREATE OR REPLACE FUNCTION pgland_shadow.list_open_snapshots(job bigint, secret text, min_age interval, timeout interval, can_trap boolean)
RETURNS SETOF pgland_shadow.open_snapshot
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  started_at timestamptz := coalesce(to_timestamp(nullif(current_setting('pgland.locked_at', true), '')::numeric + 0.000001), clock_timestamp());
  deadline timestamptz := started_at + timeout;
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  own_roles oid[] := ARRAY(SELECT oid FROM pg_authid WHERE rolname = 'pgland' OR starts_with(rolname, 'pgland_run_'));
  holder_pid integer := pg_backend_pid();
  began_before timestamptz := started_at - min_age;
  blocked_pids integer[];
  found_rows pgland_shadow.open_snapshot[];
BEGIN
  IF session_user <> 'pgland' THEN
    PERFORM pgland_shadow.require_secret(job, secret);
  END IF;
  IF pg_is_in_recovery() THEN
    holder_pid := (SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup');
  END IF;
  LOOP
    -- A blocked session stays in its statement, so the text is read afterwards.
    WITH RECURSIVE waiting AS MATERIALIZED (SELECT pid, pg_blocking_pids(pid) AS blockers FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock'),
      blocked AS (SELECT holder_pid AS pid UNION SELECT w.pid FROM blocked b JOIN waiting w ON b.pid = ANY (w.blockers))
    SELECT array_agg(pid) INTO blocked_pids FROM blocked;
    PERFORM pg_stat_clear_snapshot();
    found_rows := ARRAY(
      SELECT ROW(format('process %s (user %s, application "%s") holds a snapshot in a transaction from %s',
                        pid, pg_get_userbyid(usesysid), application_name, date_trunc('second', xact_start)),
                 coalesce(query, ''), pid = ANY (blocked_pids),
                 NOT can_trap AND pgland_shadow.is_first_statement(state, xact_start, query_start, query))::pgland_shadow.open_snapshot
      FROM pg_stat_get_activity(NULL)
      WHERE datid = database_oid AND backend_xmin IS NOT NULL AND coalesce((xact_start <= began_before OR xact_start > clock_timestamp()), min_age = '0') AND usesysid <> ALL (own_roles)
        AND backend_type NOT IN ('autovacuum worker', 'parallel worker', 'walsender')
        AND pid NOT IN (SELECT pid FROM pg_stat_get_progress_info('VACUUM')));
    EXIT WHEN clock_timestamp() > deadline OR NOT EXISTS (SELECT FROM unnest(found_rows) r WHERE NOT r.is_blocked AND NOT r.is_first);
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN QUERY SELECT * FROM unnest(found_rows);
END $$;
