-- Makes a runner's session equal a new session of its proposal role. SET SESSION
-- AUTHORIZATION alone applies none of the role's settings.

-- Returns NULL outside a runner's session. The caller must be able to read pgland.roles.
CREATE OR REPLACE FUNCTION pgland.get_proposal_role() RETURNS name LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT role_name FROM pgland.roles WHERE session_user IN (role_name, runner_name) AND pgland.is_runner());
END $$;

-- Returns the settings that a login as the session's proposal role gets from ALTER ROLE and ALTER DATABASE.
CREATE OR REPLACE FUNCTION pgland.list_login_settings() RETURNS TABLE (name text, value text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT ON (1) lower(split_part(setting, '=', 1)), substr(setting, strpos(setting, '=') + 1)
  FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE setrole IN (0, (SELECT to_regrole(quote_ident(pgland.get_proposal_role()))::oid))
    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  ORDER BY 1, setrole DESC, setdatabase DESC;
END $$;

-- Returns the settings of the server's command line, with their names in lower case. postmaster.opts
-- has each argument in double quotes, without escapes. -e and -S are abbreviations of settings.
CREATE OR REPLACE FUNCTION pgland.list_command_line_settings() RETURNS TABLE (name text, value text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT ON (1) lower(replace(split_part(assignment, '=', 1), '-', '_') COLLATE "C") COLLATE "default", substr(assignment, strpos(assignment, '=') + 1)
  FROM (SELECT argument_number, CASE WHEN lag(argument) OVER (ORDER BY argument_number) IN ('-c', '-S')
                                     THEN lag(argument) OVER (ORDER BY argument_number) || argument ELSE argument END AS option
        FROM string_to_table(left(pg_read_file('postmaster.opts', true), -2), '" "') WITH ORDINALITY arguments (argument, argument_number)) options,
    LATERAL (SELECT CASE WHEN left(option, 2) IN ('-c', '--') THEN substr(option, 3) WHEN left(option, 2) = '-S' AND option <> '-S' THEN 'work_mem=' || substr(option, 3)
                         WHEN option = '-e' THEN 'datestyle=euro' END) assignments (assignment)
  WHERE strpos(assignment, '=') > 0
  ORDER BY 1, argument_number DESC;
END $$;

-- Returns the configured value that a startup parameter or the login's own setting hides, or NULL if there is none.
CREATE OR REPLACE FUNCTION pgland.get_configured_setting(setting_name text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(
    (SELECT value FROM pgland.list_login_settings() WHERE name = setting_name),
    (SELECT value FROM pgland.list_command_line_settings() WHERE name = setting_name),
    (SELECT setting FROM pg_file_settings WHERE lower(name COLLATE "C") = setting_name COLLATE "C" ORDER BY seqno DESC LIMIT 1));
END $$;

-- True if a login as the session's proposal role gets default_transaction_isolation = serializable.
-- A runner overrides that setting at its login, which hides the server's value.
CREATE OR REPLACE FUNCTION pgland.has_serializable_default() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN 'serializable' = lower(coalesce(pgland.get_configured_setting('default_transaction_isolation'), '') COLLATE "C");
END $$;

-- True if the application's sessions get event_triggers = on. pgland's privileged sessions override that setting.
CREATE OR REPLACE FUNCTION pgland.has_event_triggers_by_default() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(pgland.get_configured_setting('event_triggers')::boolean, true);
END $$;

-- True for a setting on which a landing's time limit, durability, privacy or audit depends.
CREATE OR REPLACE FUNCTION pgland.is_reserved_setting(name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN starts_with(name, 'pgland.') OR name NOT LIKE '%.%' AND name LIKE ANY ('{
  %timeout, application_name, backtrace_functions, client%, commit%, default_transaction%, event_triggers, exit_on_error, jit,
  log_error_verbosity, log_min_error_statement, session_authorization, stats_fetch_consistency, synchronous_commit, tcp%, track%, transaction%}');

-- Applies one login setting as a superuser, which some need, also once a library defines them.
CREATE OR REPLACE FUNCTION pgland.apply_privileged_setting(setting_name text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  library text;
BEGIN
  PERFORM set_config(name, value, false) FROM pgland.list_login_settings()
  WHERE name = setting_name AND name <> 'search_path' AND NOT pgland.is_reserved_setting(name) AND pgland.is_runner();
  IF FOUND AND setting_name = 'session_preload_libraries' THEN
    FOREACH library IN ARRAY string_to_array(current_setting(setting_name), ',') LOOP
      EXECUTE format('LOAD %L', btrim(library, ' "'));
    END LOOP;
  END IF;
END $$;

-- Applies the login settings, and returns those that a client may set. The caller passes
-- them as startup parameters, which makes them the values that RESET restores. An invalid
-- value is skipped, as it is at a login. The loop's body runs under the role's search_path.
-- Those of kept_settings were startup parameters, which an event trigger on login may have changed since.
CREATE OR REPLACE FUNCTION pgland.apply_login_settings(kept_settings jsonb DEFAULT NULL) RETURNS TABLE (name text, value text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR name, value IN
    SELECT * FROM pgland.list_login_settings() s WHERE NOT pgland.is_reserved_setting(s.name) ORDER BY s.name <> 'session_preload_libraries'
  LOOP
    IF kept_settings IS NOT NULL THEN
      IF pg_catalog.jsonb_object_field_text(kept_settings, name) OPERATOR(pg_catalog.=) value AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_settings s WHERE s.name OPERATOR(pg_catalog.=) apply_login_settings.name AND context OPERATOR(pg_catalog.<>) 'user')
      THEN
        RETURN NEXT;
        CONTINUE;
      END IF;
    END IF;
    BEGIN
      BEGIN
        PERFORM pg_catalog.set_config(name, value, false);
        RETURN NEXT;
      EXCEPTION WHEN insufficient_privilege THEN
        NULL;
      END;
      PERFORM pgland.apply_privileged_setting(name);
    EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR object_not_in_prerequisite_state OR feature_not_supported OR undefined_file THEN
      NULL;
    END;
  END LOOP;
END $$;

-- Returns the custom settings of the server's configuration files and command line, which
-- pg_settings omits. Settings that a loaded library protects are left out.
CREATE OR REPLACE FUNCTION pgland.find_custom_settings() RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  names text[] := ARRAY(
    SELECT DISTINCT lower(name COLLATE "C") FROM (
      SELECT name FROM pg_file_settings UNION ALL SELECT name FROM pgland.list_command_line_settings()) configured
    WHERE name LIKE '%.%' AND current_setting(name, true) IS NOT NULL);
BEGIN
  IF names = '{}' THEN
    RETURN '{}';
  END IF;
  RETURN (SELECT coalesce(jsonb_object_agg(name, current_setting(name)), '{}') FROM unnest(names) name
          WHERE starts_with(name, 'plpgsql.') OR name NOT IN (SELECT lower(s.name COLLATE "C") FROM pg_settings s WHERE context <> 'user'));
END $$;

-- find_custom_settings for a branch host. It adds the values of the configuration files and the
-- command line that ALTER DATABASE or ALTER ROLE hides from the caller's session.
CREATE OR REPLACE FUNCTION pgland.get_custom_settings() RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pg_has_role(session_user, 'pgland', 'USAGE') THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN pgland.find_custom_settings() || (
    SELECT coalesce(jsonb_object_agg(lower(f.name COLLATE "C"), f.setting ORDER BY f.seqno NULLS LAST), '{}')
    FROM (SELECT name, setting, seqno FROM pg_file_settings WHERE applied UNION ALL SELECT name, value, NULL FROM pgland.list_command_line_settings()) f
      LEFT JOIN pg_settings s ON lower(s.name COLLATE "C") = lower(f.name COLLATE "C")
    WHERE (s.name IS NULL OR s.context = 'user' OR s.name IN ('session_replication_role', 'lo_compat_privileges'))
      AND lower(f.name COLLATE "C") IN (
        SELECT lower(split_part(entry, '=', 1) COLLATE "C") FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE setrole IN (0, to_regrole(quote_ident(session_user))::oid) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))));
END $$;

-- Describes the role as far as that can change the meaning of SQL. No event trigger sees it change.
CREATE OR REPLACE FUNCTION pgland.describe_login() RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  role_oid oid := to_regrole(quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)));
BEGIN
  RETURN concat(
    ARRAY(SELECT s FROM pgland.list_login_settings() s),
    ARRAY(SELECT (oid, rolbypassrls) FROM pg_roles WHERE pg_has_role(role_oid, oid, 'USAGE') AND NOT starts_with(rolname, 'pgland_dump_') ORDER BY oid));
END $$;

-- Changes when a login would give a session other settings or roles.
CREATE OR REPLACE FUNCTION pgland.describe_login_inputs() RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN concat_ws(' ', extract(epoch FROM pg_conf_load_time()), hashtextextended(pgland.describe_login(), 0),
    -- No event trigger fires for a command on an event trigger.
    ARRAY(SELECT (evtfoid, evtenabled) FROM pg_event_trigger WHERE evtevent = 'login' ORDER BY evtname));
END $$;

-- Changes when a new session could differ from this one. PL/pgSQL keeps the types that it resolved
-- when it compiled a function, so that includes every schema change. get_stored_code_version is narrower.
CREATE OR REPLACE FUNCTION pgland.get_session_version() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN concat_ws(' ', pgland.count_schema_changes(), pgland.describe_login_inputs());
END $$;

-- True once the session has used a temporary table's pages. temp_buffers cannot change from then on.
CREATE OR REPLACE FUNCTION pgland.has_local_buffers() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('temp_buffers', CASE current_setting('temp_buffers') WHEN '1MB' THEN '2MB' ELSE '1MB' END, true);
  RAISE SQLSTATE 'PL011';
EXCEPTION
  WHEN SQLSTATE 'PL011' THEN
    RETURN false;
  WHEN invalid_parameter_value THEN
    RETURN true;
END $$;

-- Equal in two new sessions, on a branch or the primary, in which SQL means the same.
CREATE OR REPLACE FUNCTION pgland.compute_settings_digest(session_search_path text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN encode(sha256(convert_to(concat(session_search_path, pgland.describe_login(), pgland.find_custom_settings(), ARRAY(
    SELECT current_setting(unnest('{
      array_nulls, backslash_quote, bytea_output, DateStyle, default_text_search_config, extra_float_digits, gin_fuzzy_search_limit,
      IntervalStyle, lc_monetary, lc_numeric, lc_time, lo_compat_privileges, quote_all_identifiers, row_security, session_replication_role,
      standard_conforming_strings, TimeZone, timezone_abbreviations, transform_null_equals, xmlbinary, xmloption}'::text[])))),
    getdatabaseencoding())), 'hex');
END $$;

-- False if the session parses SQL, prints values or fires triggers otherwise than pgland's analysis assumes.
CREATE OR REPLACE FUNCTION pgland.has_standard_settings() RETURNS boolean LANGUAGE sql STABLE
RETURN starts_with(current_setting('DateStyle'), 'ISO') AND current_setting('extra_float_digits')::integer > 0
  AND current_setting('standard_conforming_strings') = 'on' AND current_setting('transform_null_equals') = 'off'
  AND current_setting('array_nulls') = 'on' AND current_setting('session_replication_role') <> 'replica';
