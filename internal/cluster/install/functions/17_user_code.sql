-- Keeps the code of users from running with the privileges of a SECURITY DEFINER function.
--
-- The planner evaluates a table's index predicates, constraints and statistics expressions as the current
-- user, and ANALYZE calls the functions of its column types as the table's owner. So a superuser neither
-- queries a user's table nor owns one with statistics of a user's type. journal/bugs/user-code-as-superuser.md has the options.

-- True if only code that a superuser has installed can parse, compare or analyze values of the type.
CREATE OR REPLACE FUNCTION pgland.is_trusted_type(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF type_oid < 16384 THEN
    RETURN true;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_type WHERE oid = type_oid AND typtype IN ('b', 'e') AND (typelem = 0 OR pgland.is_trusted_type(typelem)));
END $$;

-- Follows the creation of a table that the superuser owns. ANALYZE runs no domain constraint.
CREATE OR REPLACE FUNCTION pgland.disable_untrusted_statistics(target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pg_attribute SET attstattarget = 0 WHERE attrelid = target AND attnum > 0 AND NOT pgland.is_trusted_type(pg_basetype(atttypid));
END $$;

CREATE OR REPLACE FUNCTION pgland.execute_query(query text, OUT result text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE query INTO result;
END $$;

-- Returns the value of query as the role role_oid. The caller is a SECURITY DEFINER function in a runner's session.
-- SET ROLE is not allowed there, so this calls a copy of execute_query that the role owns, and that no other session sees.
CREATE OR REPLACE FUNCTION pgland.execute_as(role_oid oid, query text, OUT result text) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  copy pg_proc := (SELECT p FROM pg_proc p WHERE oid = 'pgland.execute_query'::regproc);
BEGIN
  -- PL/pgSQL keeps a compiled function for each OID until the session ends, so a session reuses one.
  copy.oid := 0xffffffff - pg_backend_pid();
  IF EXISTS (SELECT FROM pg_proc WHERE oid = copy.oid) THEN
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
  END IF;
  copy.proname := 'execute_query_' || copy.oid;
  copy.proowner := role_oid;
  copy.prosecdef := true;
  copy.proacl := ARRAY[makeaclitem(role_oid, role_oid, 'EXECUTE', false)];
  INSERT INTO pg_proc VALUES (copy.*);
  EXECUTE format('SELECT pgland.%I($1)', copy.proname) INTO result USING query;
  PERFORM pgland.require_system_search_path();
  DELETE FROM pg_proc WHERE oid = copy.oid;
END $$;

-- Follows each call of another role's code, whose SET would outlast every function's SET clause.
CREATE OR REPLACE FUNCTION pgland.require_system_search_path() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_catalog.current_setting('search_path') COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) 'pg_catalog, pg_temp' THEN
    RAISE 'a function that pgland had to call changed search_path' USING ERRCODE = 'PL002';
  END IF;
END $$;

-- Ends each DDL command. The superuser's trigger calls the mirror, which as SECURITY INVOKER would run the role's code as the superuser.
CREATE OR REPLACE FUNCTION pgland_shadow.reject_mirror_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT current_setting('is_superuser')::boolean AND EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE classid = 'pg_proc'::regclass AND starts_with(schema_name, 'pgland_shadow_') AND pg_input_is_valid(split_part(schema_name, '_', 3), 'bigint'))
  THEN
    RAISE 'the functions of a shadow job cannot be changed' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;
