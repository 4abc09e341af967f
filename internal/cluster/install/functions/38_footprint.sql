-- What package footprint needs in a runner's session.

-- Keeps system catalogs unchanged until the transaction ends. Their writers do not pass the gate.
CREATE OR REPLACE FUNCTION pgland.lock_catalogs(secret text, catalog_names text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  catalog_name text;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOREACH catalog_name IN ARRAY catalog_names LOOP
    -- A reader of a large object takes ROW EXCLUSIVE too, so two holders of SHARE would deadlock.
    EXECUTE format('LOCK TABLE pg_catalog.%I IN %s MODE NOWAIT', catalog_name,
                   CASE catalog_name WHEN 'pg_largeobject' THEN 'SHARE ROW EXCLUSIVE' ELSE 'SHARE' END);
  END LOOP;
END $$;

-- Changes when a role changes, and when the session reads a large object that it has not
-- protected. A runner's login rewrites its own row.
CREATE OR REPLACE FUNCTION pgland.describe_untracked_state(counts_large_object_reads boolean) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = on AS $$
DECLARE
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  RETURN concat_ws(' ', counts_large_object_reads,
    (SELECT sum(pg_stat_get_xact_numscans(relation)) FROM unnest('{pg_largeobject, pg_largeobject_loid_pn_index,
       pg_largeobject_metadata, pg_largeobject_metadata_oid_index}'::regclass[]) relation WHERE counts_large_object_reads),
    (SELECT sum(hashtextextended(xmin::text, 0)) FROM (
       SELECT xmin FROM pg_authid WHERE NOT starts_with(rolname, 'pgland_')
       UNION ALL SELECT m.xmin FROM pg_auth_members m WHERE NOT starts_with(pg_get_userbyid(roleid), 'pgland_')
       UNION ALL SELECT xmin FROM pg_db_role_setting WHERE setdatabase IN (0, database_oid)
       UNION ALL SELECT xmin FROM pg_database WHERE oid = database_oid
       UNION ALL SELECT xmin FROM pg_shdescription WHERE classoid <> 'pg_database'::regclass OR objoid = database_oid) versions));
END $$;

-- Begins a fence with SQL that no analysis has seen, which can read untracked data
-- that its rehearsal did not. verify_untracked_state ends it.
CREATE OR REPLACE FUNCTION pgland.watch_untracked_state(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_locked boolean := false;
BEGIN
  PERFORM pgland.require_secret(secret);
  BEGIN
    -- The mode differs from those of lock_catalogs, which cover the whole transaction.
    LOCK TABLE pg_largeobject_metadata, pg_largeobject IN EXCLUSIVE MODE NOWAIT;
    is_locked := true;
  EXCEPTION WHEN lock_not_available THEN
    NULL;
  END;
  PERFORM set_config('pgland.untracked_state', pgland.describe_untracked_state(NOT is_locked), true);
END $$;

CREATE OR REPLACE FUNCTION pgland.verify_untracked_state() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  initial_state text := nullif(current_setting('pgland.untracked_state', true), '');
BEGIN
  IF initial_state IS NOT NULL AND initial_state <> pgland.describe_untracked_state(split_part(initial_state, ' ', 1)::boolean) THEN
    RAISE 'a role or a large object that dynamic SQL can have read is being changed' USING ERRCODE = 'lock_not_available';
  END IF;
END $$;

-- Turns on or off, for the rest of the transaction, the reports that package trace
-- reads: auto_explain sends the client the plan of every statement, with the values of
-- its variables. It returns false if the module is not installed.
CREATE OR REPLACE FUNCTION pgland.set_tracing(secret text, is_enabled boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  setting text[];
BEGIN
  PERFORM set_config('auto_explain.log_min_duration', '-1', true);
  PERFORM pgland.require_secret(secret);
  IF is_enabled THEN
    LOAD 'auto_explain';
    -- A cached plan can hold the result of a function that is declared IMMUTABLE but reads a table.
    DISCARD PLANS;
  END IF;
  FOREACH setting SLICE 1 IN ARRAY ARRAY[
    ['plan_cache_mode', 'force_custom_plan'], ['max_parallel_workers_per_gather', '0'], ['track_functions', 'all'],
    -- INFO always reaches the client. The plans hold row values, which must not reach the server's log.
    ['log_min_messages', 'warning'], ['auto_explain.log_level', 'info'],
    ['auto_explain.log_format', 'json'], ['auto_explain.log_verbose', 'on'], ['auto_explain.log_nested_statements', 'on'],
    ['auto_explain.log_analyze', 'on'], ['auto_explain.log_timing', 'off'], ['auto_explain.log_buffers', 'off'],
    ['auto_explain.log_parameter_max_length', '-1'], ['auto_explain.sample_rate', '1'], ['auto_explain.log_min_duration', '0']]
  LOOP
    CONTINUE WHEN setting[1] = 'log_min_messages' AND current_setting(setting[1]) = 'panic'; -- See begin_execution.
    -- An assignment, unlike PERFORM, starts no statement. NULL restores the default.
    setting[2] := set_config(setting[1], CASE WHEN is_enabled THEN setting[2] END, true);
  END LOOP;
  RETURN true;
EXCEPTION WHEN undefined_file THEN
  RETURN false;
END $$;

-- Starts a subtransaction, whose number PostgreSQL reveals only in a debug message.
CREATE OR REPLACE FUNCTION pgland.report_subtransaction() RETURNS void LANGUAGE plpgsql SET client_min_messages = debug5 AS $$
BEGIN
EXCEPTION WHEN no_data_found THEN
END $$;

-- Returns the open cursors, and for each table the session's scans of it and its
-- indexes, and its writes that are not among the captured rows.
CREATE OR REPLACE FUNCTION pgland.get_trace_counters(secret text, counts_scans boolean) RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  PERFORM pgland.report_subtransaction();
  RETURN json_build_object(
    'cursors', ARRAY(SELECT name || creation_time FROM pg_cursors WHERE name <> ''),
    'scan_counts', (
      SELECT json_object_agg(table_oid, total) FROM (
        SELECT table_oid, sum(scan_count) AS total
        FROM (SELECT oid, pg_stat_get_xact_numscans(oid) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't'
              UNION ALL SELECT indrelid, pg_stat_get_xact_numscans(indexrelid) FROM pg_index WHERE indrelid >= 16384) scans (table_oid, scan_count)
        WHERE counts_scans AND scan_count > 0 GROUP BY table_oid) totals),
    'uncaptured_write_counts', (
      SELECT json_object_agg(table_oid, total) FROM (
        SELECT table_oid, sum(write_count) AS total
        FROM (SELECT oid, pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)
              FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
              UNION ALL SELECT leaf_oid, -row_count FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id()) writes (table_oid, write_count)
        WHERE counts_scans AND write_count <> 0 GROUP BY table_oid) totals));
END $$;

-- Applies settings until the transaction ends. NULL restores the values before the previous
-- call, unless a rollback has done so. The search path of the caller can be any.
CREATE OR REPLACE FUNCTION pgland.apply_settings(settings jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  saved pg_catalog.text := pg_catalog.current_setting('pgland.saved_settings', true);
BEGIN
  IF settings IS NULL AND saved OPERATOR(pg_catalog.<>) '' THEN
    settings := saved;
    PERFORM pg_catalog.set_config('pgland.saved_settings', '', true);
  ELSE
    PERFORM pg_catalog.set_config('pgland.saved_settings', pg_catalog.jsonb_object_agg(key, pg_catalog.current_setting(key))::pg_catalog.text, true)
    FROM pg_catalog.jsonb_each_text(settings);
  END IF;
  PERFORM pg_catalog.set_config(key, value, true) FROM pg_catalog.jsonb_each_text(settings);
END $$;
