-- What a shadow landing runs on every database node. See nodes.go and replay_gate.go.

-- Describes a pg_dump that may not have locked its tables yet, or returns NULL. A swap after its snapshot would fail it.
CREATE OR REPLACE FUNCTION pgland_shadow.find_starting_dump() RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN (SELECT format('process %s runs pg_dump', pid) FROM pg_stat_get_activity(NULL)
          WHERE application_name = 'pg_dump' AND NOT query ^@ ANY ('{"COPY ", "DECLARE _pg_dump_cursor ", "FETCH ", CLOSE _pg_dump_cursor}')
            AND datid = (SELECT oid FROM pg_database WHERE datname = current_database()) LIMIT 1);
END $$;

-- Returns an array of the standbys that stream from this node, or NULL. A logical consumer has a database, and pg_receivewal replays nothing.
CREATE OR REPLACE FUNCTION pgland_shadow.list_followers() RETURNS json LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  RETURN (
    SELECT json_agg(json_build_object('name', r.application_name, 'address', coalesce(host(r.client_addr), 'a local socket'),
                                      'is_asynchronous', r.sync_state = 'async'))
    FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE a.datid IS NULL AND r.usename <> 'pgland' AND replay_lsn IS NOT NULL);
END $$;

-- Adds followers, in the format of list_followers, to seen_standbys. Returns the greatest number of nodes that
-- one timeline has had, less those that were removed from the cluster's size since, and the names of that timeline's standbys.
-- It writes nothing unless a standby or the size is new.
CREATE OR REPLACE FUNCTION pgland_shadow.record_standbys(followers json, OUT node_count integer, OUT names text[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  current_identifier bigint := (pg_control_system()).system_identifier;
  current_timeline text := left(pg_walfile_name(pg_current_wal_lsn()), 8);
  current_size integer := (SELECT cluster_size FROM pgland.settings);
BEGIN
  PERFORM pgland_shadow.require_service();
  INSERT INTO pgland_shadow.seen_standbys AS seen
    SELECT current_identifier, current_timeline, follower.name, count(DISTINCT address), current_size FROM json_to_recordset(followers) follower (name text, address text)
    GROUP BY follower.name HAVING NOT EXISTS (
      SELECT FROM pgland_shadow.seen_standbys
      WHERE (system_identifier, timeline, name, cluster_size) = (current_identifier, current_timeline, follower.name, current_size) AND address_count >= count(DISTINCT address))
    ORDER BY follower.name
    ON CONFLICT (system_identifier, timeline, name) DO UPDATE SET address_count = greatest(seen.address_count, excluded.address_count), cluster_size = current_size;
  IF FOUND THEN
    SET LOCAL synchronous_commit = local; -- The caller must not wait for a majority.
  END IF;
  SELECT 1 + sum(address_count) - greatest(max(cluster_size) - current_size, 0), array_agg(name ORDER BY name) INTO node_count, names FROM pgland_shadow.seen_standbys
    WHERE system_identifier = current_identifier GROUP BY timeline ORDER BY 1 DESC, timeline DESC LIMIT 1;
  node_count := coalesce(node_count, 1);
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.describe_node() RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  RETURN json_build_object(
    'identity', extract(epoch FROM pg_postmaster_start_time())::text,
    'is_standby', pg_is_in_recovery(),
    'upstream', (SELECT conninfo FROM pg_stat_wal_receiver WHERE status = 'streaming'),
    'followers', pgland_shadow.list_followers(),
    'has_customers', EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND usename <> 'pgland'),
    'foreign_slot', pgland_shadow.find_foreign_slot(),
    'has_exported_snapshot', EXISTS (SELECT FROM pgland_shadow.list_exported_snapshots()),
    'starting_dump', pgland_shadow.find_starting_dump(),
    -- A standby reports a catalog_xmin only if it has a logical slot.
    -- A standby's feedback never has a catalog_xmin without an xmin. The checker's slot does.
    'inactive_slot', (SELECT min(slot_name) FROM pg_replication_slots
                      WHERE slot_type = 'physical' AND NOT active AND catalog_xmin IS NOT NULL AND xmin IS NOT NULL),
    'replay_delay_seconds', extract(epoch FROM current_setting('recovery_min_apply_delay')::interval),
    'cluster_size', (SELECT cluster_size FROM pgland.settings));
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

-- Returns whether a default of synchronous_commit is remote_apply, and the newest WAL pages after start_position, which may be
-- NULL. Those have about max_bytes, and come from one segment. Without a synchronous standby it returns nothing of either.
CREATE OR REPLACE FUNCTION pgland_shadow.sample_commits(start_position pg_lsn, max_bytes integer, OUT is_configured boolean, OUT pages bytea, OUT end_position pg_lsn)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  segment record;
  first_offset bigint;
BEGIN
  PERFORM pgland_shadow.require_service();
  end_position := pg_current_wal_flush_lsn();
  is_configured := false;
  IF current_setting('synchronous_standby_names') = '' THEN
    RETURN;
  END IF;
  -- The caller's startup parameter hides the server's value in pg_settings.
  is_configured := EXISTS (SELECT FROM pg_file_settings WHERE lower(name) = 'synchronous_commit' AND lower(setting) = 'remote_apply' AND applied)
    OR EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) setting WHERE lower(setting) = 'synchronous_commit=remote_apply'
               AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())));
  segment := pg_walfile_name_offset(end_position - 1);
  first_offset := greatest(segment.file_offset - least(end_position - start_position, max_bytes), 0);
  first_offset := first_offset - first_offset % current_setting('wal_block_size')::integer;
  pages := pg_read_binary_file('pg_wal/' || segment.file_name, first_offset, segment.file_offset + 1 - first_offset, true);
END $$;
