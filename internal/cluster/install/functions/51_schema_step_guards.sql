-- Gives a transaction of a schema session the guards of an execution.
--
-- A function that is not VOLATILE can neither write a row nor run a utility command. So a
-- guarded transaction commits only if it has called no VOLATILE function of the application.

CREATE OR REPLACE FUNCTION pgland.begin_schema_guard(secret text, irreversible_patterns text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  PERFORM pgland.lock_function_catalog();
  PERFORM set_config('backtrace_functions', 'pgland_runner', true);
  PERFORM pgland.begin_execution(secret, pg_current_xact_id()::text::bigint);
  PERFORM pgland.disable_functions(secret, irreversible_patterns);
  PERFORM set_config('backtrace_functions', pgland.format_schema_session_mark(secret), true);
END $$;

-- Returns the state that end_schema_guard compares. Its counts include the session's earlier transactions.
CREATE OR REPLACE FUNCTION pgland.describe_schema_session() RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN jsonb_build_object(
    'violation_count', pg_stat_get_xact_numscans('pgland.violations'::regclass),
    'shared_write_count', pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass) + (
      SELECT sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))
      FROM unnest(pgland.list_protected_tables()) oid WHERE oid < 16384),
    -- Only an event trigger can write a row without a refusal for its function.
    'row_write_count', CASE WHEN EXISTS (SELECT FROM pg_event_trigger WHERE NOT starts_with(evtname, 'pgland')) THEN (
      SELECT sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)) FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relnamespace IN (SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname))) END,
    'call_counts', (
      SELECT coalesce(jsonb_object_agg(oid, pg_stat_get_xact_function_calls(oid)), '{}') FROM pg_proc
      WHERE oid >= 16384 AND provolatile = 'v' AND pg_stat_get_xact_function_calls(oid) > 0
        AND pronamespace IN (SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname))));
END $$;

-- The settings on which the meaning of a later statement depends. This and the next function have no SET clause, which would hide one.
CREATE OR REPLACE FUNCTION pgland.describe_schema_settings() RETURNS text LANGUAGE sql
RETURN ARRAY(SELECT current_setting(name) FROM unnest('{search_path, role, session_authorization, TimeZone, DateStyle, IntervalStyle, timezone_abbreviations,
  array_nulls, check_function_bodies, default_table_access_method, default_tablespace, standard_conforming_strings, transform_null_equals}'::text[]) name)::text;

-- Follows each statement of a guarded transaction.
CREATE OR REPLACE FUNCTION pgland.require_schema_settings(expected text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pgland.describe_schema_settings() COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) expected THEN
    RAISE 'the schema statement cannot be part of a migration: its function changes a setting, such as search_path or the role' USING ERRCODE = 'PL002',
      HINT = 'Give the function a SET clause instead.';
  END IF;
END $$;

-- Raises an error if the transaction has done more than its schema statements since describe_schema_session returned baseline.
CREATE OR REPLACE FUNCTION pgland.end_schema_guard(secret text, baseline jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  actual jsonb := pgland.describe_schema_session();
  function_name text;
  problem text;
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  -- An administrator's event trigger can call the administrator's functions.
  function_name := (
    WITH called AS (
      SELECT oid, proowner, prorettype = 'event_trigger'::regtype AS is_event_trigger FROM jsonb_each(actual -> 'call_counts') JOIN pg_proc ON oid = key::oid
      WHERE value IS DISTINCT FROM baseline -> 'call_counts' -> key)
    SELECT min(oid::regproc::text) FROM called
    WHERE NOT is_event_trigger AND NOT (EXISTS (SELECT FROM called WHERE is_event_trigger) AND (SELECT rolsuper FROM pg_roles WHERE oid = proowner)));
  problem := CASE
    WHEN function_name IS NOT NULL THEN format('it calls the volatile function %s, which could change anything', function_name)
    WHEN actual -> 'row_write_count' <> baseline -> 'row_write_count' THEN 'it writes rows, as through an event trigger, and only the data change may'
    WHEN actual -> 'shared_write_count' <> baseline -> 'shared_write_count' THEN 'it writes roles, databases or large objects'
    WHEN actual -> 'violation_count' <> baseline -> 'violation_count' THEN 'it catches the error of an operation that no proposal may perform'
    -- enable_functions deletes the copies of disable_functions.
    WHEN EXISTS (
      SELECT FROM pg_proc original, LATERAL (SELECT split_part(proname, '_', 3)) copy (oid_text)
      WHERE proname BETWEEN 'pgland_disabled_1' AND 'pgland_disabled_:' AND pgland.is_own_version(xmin) AND (
        NOT EXISTS (SELECT FROM pg_proc WHERE oid = oid_text::oid AND starts_with(prosrc, 'BEGIN ') AND strpos(prosrc, ' pgland.') > 0)
        OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = oid_text::oid)
        OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = oid_text::oid)
        OR EXISTS (SELECT FROM pg_description WHERE classoid = 'pg_proc'::regclass AND objoid = oid_text::oid)))
      THEN 'it changes or refers to a function such as setval, whose effect a refusal could not undo' END;
  IF problem IS NOT NULL THEN
    RAISE 'the schema statement cannot be part of a migration: %', problem USING ERRCODE = 'PL002',
      HINT = 'Declare a function STABLE or IMMUTABLE if it changes nothing, and otherwise call it in the data change. Or run the statement with your migration tool.';
  END IF;
  PERFORM pgland.enable_functions();
  DELETE FROM pgland.executions WHERE transaction_id = pg_current_xact_id();
END $$;

-- Creates pg_temp.pgland_probe, which has the rows of target that VALIDATE CONSTRAINT reads, whatever its policies are.
-- The caller rolls back. The functions of a query on that view still run as the session's role.
CREATE OR REPLACE FUNCTION pgland.create_probe_view(secret text, target regclass, includes_children boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  role_name name := coalesce(nullif(current_setting('role'), 'none'), session_user);
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  IF NOT (SELECT pg_has_role(role_name, relowner, 'USAGE') FROM pg_class WHERE oid = target) THEN
    RAISE 'must be owner of table %', target USING ERRCODE = 'insufficient_privilege';
  END IF;
  EXECUTE format('CREATE TEMPORARY VIEW pgland_probe AS SELECT *, tableoid FROM %s %s; GRANT SELECT ON pg_temp.pgland_probe TO %I',
    CASE WHEN NOT includes_children THEN 'ONLY' END, target, role_name);
END $$;
