-- What a shadow landing runs on every database node. See nodes.go and replay_gate.go.

-- A job's watcher holds the advisory lock with this class and the job's ID.
CREATE OR REPLACE FUNCTION pgland_shadow.get_watcher_class() RETURNS integer LANGUAGE sql IMMUTABLE RETURN 1885826149;

CREATE OR REPLACE FUNCTION pgland_shadow.describe_node(job bigint) RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  RETURN json_build_object(
    'identity', extract(epoch FROM pg_postmaster_start_time())::text,
    'is_standby', pg_is_in_recovery(),
    'upstream', (SELECT conninfo FROM pg_stat_wal_receiver WHERE status = 'streaming'),
    -- A logical consumer has a database, and pg_receivewal replays nothing.
    'followers', (
      SELECT json_agg(json_build_object('name', r.application_name, 'address', coalesce(host(r.client_addr), 'a local socket')))
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE a.datid IS NULL AND r.usename <> 'pgland' AND replay_lsn IS NOT NULL),
    'has_customers', EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND usename <> 'pgland'),
    'foreign_slot', pgland_shadow.find_foreign_slot(),
    'has_watcher', NOT pg_try_advisory_xact_lock_shared(pgland_shadow.get_watcher_class(), job::integer),
    'tracks_activities', current_setting('track_activities')::boolean);
END $$;

-- Cancels each COPY TO of a table that job has swapped, if its snapshot may have seen the old
-- files. That excludes one that began its transaction, and a transaction that began after the
-- swap, unless it can have imported a snapshot. The caller passes the two INOUT values from one
-- call to the next. is_needed is false once no such COPY can start.
CREATE OR REPLACE FUNCTION pgland_shadow.cancel_old_copies(job bigint, INOUT swap_seen_at timestamptz, INOUT has_seen_export boolean, OUT is_needed boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  watched pgland_shadow.jobs := (SELECT j FROM pgland_shadow.jobs j WHERE id = job);
  suspect record;
BEGIN
  PERFORM pgland_shadow.require_service();
  IF watched.transaction_id IS NULL THEN
    -- A standby may not have replayed the job's creation yet.
    is_needed := coalesce(watched.secret_hash <> '', (SELECT last_job_id < job OR job IN (SELECT id FROM pgland_shadow.jobs) FROM pgland_shadow.counter));
    RETURN;
  END IF;
  swap_seen_at := coalesce(swap_seen_at, clock_timestamp());
  has_seen_export := has_seen_export OR EXISTS (SELECT FROM pg_ls_dir('pg_snapshots'));
  is_needed := false;
  FOR suspect IN
    SELECT a.pid, relid IN (SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table')
      AND NOT pgland_shadow.is_first_statement(state, xact_start, query_start, query) AS must_end
    FROM pg_stat_activity a LEFT JOIN pg_stat_progress_copy c ON c.pid = a.pid AND command = 'COPY TO'
    WHERE a.datname = current_database() AND backend_type = 'client backend' AND usename <> 'pgland'
      AND age(backend_xmin) >= age(watched.transaction_id::xid) AND xact_start IS NOT NULL
      AND (has_seen_export OR xact_start <= swap_seen_at OR xact_start > clock_timestamp())
  LOOP
    is_needed := true;
    PERFORM pg_cancel_backend(suspect.pid) WHERE suspect.must_end;
  END LOOP;
END $$;

-- Calls cancel_old_copies every millisecond, each time with a new snapshot. A procedure that
-- commits can have neither SECURITY DEFINER nor a SET clause.
CREATE OR REPLACE PROCEDURE pgland_shadow.watch_copies(job bigint) LANGUAGE plpgsql AS $$
DECLARE
  seen_at pg_catalog.timestamptz;
  has_export boolean := false;
  continues boolean := pg_catalog.pg_try_advisory_lock(pgland_shadow.get_watcher_class(), job::integer);
BEGIN
  WHILE continues LOOP
    SELECT * INTO seen_at, has_export, continues FROM pgland_shadow.cancel_old_copies(job, seen_at, has_export);
    COMMIT;
    PERFORM pg_catalog.pg_sleep(0.001);
  END LOOP;
END $$;

-- Returns how long the replay has waited for the job's gate, whether a customer holds a table that
-- will be swapped, and the age of the oldest transaction that holds one but not every root.
-- waits_for_snapshot is true if the replay waits for some transaction that had an old snapshot.
-- There is no row once the job has ended.
CREATE OR REPLACE FUNCTION pgland_shadow.observe_gate(job bigint)
RETURNS TABLE (waited interval, has_holder boolean, partial_holder_age interval, waits_for_snapshot boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  roots oid[] := pgland_shadow.list_roots(job, 'ACCESS EXCLUSIVE');
  swapped oid[] := roots || ARRAY(SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table');
  gate oid := to_regclass('pgland_shadow.gate_' || job);
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN QUERY
    WITH locks AS MATERIALIZED (SELECT pid, relation, granted, waitstart FROM pg_locks WHERE relation = ANY (swapped || gate)),
      holders AS (SELECT pid, array_agg(relation) @> roots AS has_all FROM locks WHERE relation <> gate GROUP BY pid)
    SELECT (SELECT clock_timestamp() - min(waitstart) FROM locks WHERE relation = gate AND NOT granted), EXISTS (TABLE holders),
           (SELECT clock_timestamp() - min(xact_start) FROM holders JOIN pg_stat_activity USING (pid) WHERE NOT has_all),
           EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')
    FROM pgland_shadow.jobs WHERE id = job AND secret_hash <> '' AND transaction_id IS NULL;
END $$;
