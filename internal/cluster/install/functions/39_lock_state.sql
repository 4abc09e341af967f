-- Detection of SKIP LOCKED, NOWAIT and lock_timeout in code that no analysis has seen. See internal/engine/execution/lock_state.go.

-- Examines the application's views, rules and policies, and its functions that are not declared lock-independent.
--
-- function_name is a function whose text has one of words, or that is in another procedural language. view_name is a relation
-- with SKIP LOCKED or NOWAIT in its definition. Each is '' if there is none. The functions of setting_function_oids
-- have a SET clause for lock_timeout or client_min_messages, which no dump shows.
CREATE OR REPLACE FUNCTION pgland.find_lock_state_sources(words text[], OUT function_name text, OUT view_name text, OUT setting_function_oids oid[])
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
  declared_oids oid[] := ARRAY(SELECT object_oid FROM pgland.list_declarations('lock-independent'));
  schemas oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname));
  patterns text[] := ARRAY(SELECT '%' || word || '%' FROM unnest(words) word);
BEGIN
  SELECT coalesce((min(p.oid) FILTER (
      WHERE lanname NOT IN ('sql', 'plpgsql', 'c', 'internal') OR lower(concat(prosrc, proconfig) COLLATE "C") LIKE ANY (patterns)
        OR CASE WHEN prosqlbody IS NOT NULL THEN prosqlbody::text LIKE ANY ('{% :waitPolicy 1 %, % :waitPolicy 2 %, % :funcid 2078 %}') END))::regprocedure::text, ''),
    array_agg(p.oid) FILTER (WHERE proconfig::text LIKE ANY ('{%lock_timeout=%, %client_min_messages=%}'))
  INTO function_name, setting_function_oids
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND pronamespace = ANY (schemas) AND p.oid <> ALL (declared_oids);
  SELECT coalesce(min(relation)::regclass::text, '') INTO view_name
  FROM (SELECT ev_class, ev_action::text FROM pg_rewrite WHERE ev_class >= 16384
        UNION ALL SELECT polrelid, concat(polqual::text, polwithcheck::text) FROM pg_policy) definitions (relation, tree)
  WHERE tree LIKE ANY ('{% :waitPolicy 1 %, % :waitPolicy 2 %}');
END $$;

-- Turns on or off the messages in which PostgreSQL sends the client each rewritten query as a node tree, with
-- the wait policies that EXPLAIN omits. They have the level LOG and hold row values, so the server logs at most FATAL meanwhile,
-- unless pgaudit is on, whose entries have the same level.
-- It returns a function of watched_oids that the session has called, even if that call failed, or ''.
CREATE OR REPLACE FUNCTION pgland.set_plan_dumps(secret text, is_enabled boolean, watched_oids oid[]) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  new_values text := set_config('debug_print_rewritten', 'off', true);
  called_function text := '';
  is_audited boolean := lower(current_setting('pgaudit.log', true)) NOT IN ('', 'none') OR current_setting('pgaudit.role', true) <> '';
BEGIN
  PERFORM pgland.require_secret(secret);
  IF watched_oids IS NOT NULL THEN
    new_values := set_config('track_functions', 'all', true);
    called_function := coalesce((SELECT min(oid)::regprocedure::text FROM unnest(watched_oids) oid WHERE pg_stat_get_xact_function_calls(oid) IS NOT NULL), '');
  END IF;
  -- NULL restores the default. A trace that is still running needs the level that set_tracing has set.
  new_values := set_config('log_min_messages', CASE WHEN current_setting('log_min_messages') = 'panic' THEN 'panic' -- See begin_execution.
      WHEN is_enabled AND is_audited IS NOT TRUE THEN 'fatal' WHEN current_setting('auto_explain.log_level', true) = 'info' THEN 'warning' END, true)
    || set_config('client_min_messages', CASE WHEN is_enabled THEN 'log' END, true)
    || set_config('debug_pretty_print', CASE WHEN is_enabled THEN 'off' END, true)
    || set_config('debug_print_rewritten', is_enabled::text, true);
  RETURN called_function;
END $$;
