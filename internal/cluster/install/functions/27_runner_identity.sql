-- Keeps SQL that no analysis has seen from gaining anything by RESET SESSION AUTHORIZATION.
--
-- Nothing can deny that command. After it, a policy, a view or a function that excludes the
-- proposal role by its name would admit the runner. The catalog changes below are private,
-- because restore_runner_identity undoes them before the commit.

-- The condition of the policy pgland_runner.
CREATE OR REPLACE FUNCTION pgland.require_role_authorization() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF pgland.has_runner_authorization() THEN
    PERFORM pgland.raise_violation('a proposal cannot change its session authorization', 'Use RESET ROLE.');
  END IF;
  RETURN true;
END $$;

ALTER POLICY pgland_runner ON pgland.logins
  USING (CASE WHEN pgland.has_runner_authorization() THEN pgland.require_role_authorization() ELSE true END);

-- Copies the policy pgland_runner to each table that has policies.
CREATE OR REPLACE FUNCTION pgland.protect_hidden_rows() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  targets oid[] := ARRAY(
    SELECT polrelid FROM pg_policy WHERE polrelid <> 'pgland.key_share'::regclass GROUP BY polrelid HAVING bool_and(polname <> 'pgland_runner'));
BEGIN
  IF targets = '{}' THEN
    RETURN;
  END IF;
  INSERT INTO pg_policy (oid, polname, polrelid, polcmd, polpermissive, polroles, polqual, polwithcheck)
  SELECT pg_nextoid('pg_policy', 'oid', 'pg_policy_oid_index'), polname, target, polcmd, polpermissive, polroles, polqual, polwithcheck
  FROM pg_policy, unnest(targets) target WHERE polrelid = 'pgland.logins'::regclass;
  -- The rollback keeps other sessions from reloading the tables too.
  BEGIN
    PERFORM pgland.invalidate_table(unnest(targets), -101);
    RAISE SQLSTATE 'PL011';
  EXCEPTION WHEN SQLSTATE 'PL011' THEN
    NULL;
  END;
END $$;

-- True if the session's role can use a view or a function with another owner's privileges,
-- and some view or function has a word by which it could read the name of the current role.
CREATE OR REPLACE FUNCTION pgland.can_filter_by_role_name() RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  delimiters constant text := E'\t\n\r\f!"#$%&''()*+,-./:;<=>?@[\\]^`{|}~';
BEGIN
  RETURN (
    WITH code AS (
      SELECT relnamespace AS schema_oid, relowner AS owner_oid, has_any_column_privilege(session_user, c.oid, 'SELECT') AS lends_privileges,
             ev_action AS tree, '' AS source
      FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class WHERE ev_class >= 16384 AND relkind = 'v'
      UNION ALL
      SELECT pronamespace, proowner, prosecdef AND has_function_privilege(session_user, oid, 'EXECUTE'), prosqlbody, prosrc
      FROM pg_proc WHERE oid >= 16384 AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    ), user_code AS MATERIALIZED (
      SELECT * FROM code WHERE schema_oid IN (SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname) AND nspname <> 'pgland_clock'))
    SELECT CASE WHEN NOT EXISTS (SELECT FROM user_code WHERE lends_privileges AND NOT pg_has_role(session_user, owner_oid, 'USAGE')) THEN false
      -- In a stored tree, every such expression has the type name, whose OID is 19.
      ELSE EXISTS (
        SELECT FROM user_code
        WHERE tree::text LIKE ANY ('{"%:type 19 %", "%:funcresulttype 19 %"}')
          OR string_to_array(translate(lower(source COLLATE "C"), delimiters, repeat(' ', length(delimiters))), ' ')
             && '{user, current_user, session_user, current_role, getpgusername}') END);
END $$;

-- Where that is needed, the runner's row of pg_authid gets another OID, so that current_user
-- fails under the runner's authorization. New logins of the runner wait meanwhile.
CREATE OR REPLACE FUNCTION pgland.protect_runner_identity() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.protect_hidden_rows();
  IF pgland.can_filter_by_role_name() THEN
    UPDATE pg_authid SET oid = pg_nextoid('pg_authid', 'oid', 'pg_authid_oid_index') WHERE rolname = 'pgland_run_' || session_user;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland.restore_runner_identity() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DELETE FROM pg_policy WHERE polname = 'pgland_runner' AND polrelid <> 'pgland.logins'::regclass AND pgland.is_own_version(xmin);
  UPDATE pg_authid SET oid = (SELECT usesysid FROM pg_stat_get_activity(pg_backend_pid()))
  WHERE rolname = ('pgland_run_' || session_user)::name AND pgland.is_own_version(xmin);
END $$;
