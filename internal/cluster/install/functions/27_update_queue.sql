-- Gives one execution other bodies for the functions whose updates it queues.
--
-- A catalog change is private until its commit. The execution holds the lock of
-- lock_user_functions, so a customer's DDL on one of those functions waits instead of failing.

-- True if the role can only call target directly, with its own privileges, and so could run another body in its place anyway.
-- Every stored function that has target's name or dynamic SQL counts as a caller, and must be the role's own or have the same property.
CREATE OR REPLACE FUNCTION pgland.is_only_called_directly(target oid, role_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    WITH RECURSIVE foreign_functions AS MATERIALIZED (
      SELECT p.oid, lower(proname::text) COLLATE "C" AS name, lower(prosrc) COLLATE "C" AS source,
        NOT prosecdef AND proname = quote_ident(proname) AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
          AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE NOT starts_with(setting, 'search_path=')) AS is_plain
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE p.oid >= 16384 AND pgland.is_user_schema(nspname) AND NOT pg_has_role(role_oid, proowner, 'USAGE')
    ), callers AS (
      SELECT oid, name, is_plain FROM foreign_functions WHERE oid = target
      UNION
      SELECT f.oid, f.name, f.is_plain FROM callers c JOIN foreign_functions f ON strpos(source, c.name) + strpos(source, 'execute') + strpos(source, 'u&"') > 0)
    SELECT bool_and(is_plain AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = callers.oid)) IS TRUE FROM callers);
END $$;

-- bodies has the original and the rewritten source by the function's OID. A rewritten function
-- runs as the proposal's role whoever calls it, so its body has no privilege beyond that role's.
-- The role must be able to replace or avoid the function anyway, unless an administrator has declared it queueable.
-- The original is kept in pg_proc, which no role that may run proposals can write.
CREATE OR REPLACE FUNCTION pgland.replace_functions(secret text, bodies jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  original pg_proc;
  function_oid oid;
  body jsonb;
  role_oid oid := to_regrole(quote_ident(coalesce(nullif(current_setting('role'), 'none'), pgland.get_proposal_role())));
BEGIN
  PERFORM pgland.require_secret(secret);
  -- A proposal's code cannot be this statement, even if it has registered a secret.
  IF current_query() <> 'SELECT pgland.replace_functions($1, $2)' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  INSERT INTO pgland.function_replacements DEFAULT VALUES;
  DELETE FROM pgland.function_replacements;
  FOR function_oid, body IN SELECT key::oid, value FROM jsonb_each(bodies) LOOP
    SELECT * INTO original FROM pg_proc
    WHERE oid = function_oid AND prosrc = body ->> 'original' AND provolatile = 'v' AND prosqlbody IS NULL
      AND prolang IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql'))
      AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = pronamespace));
    IF NOT FOUND THEN
      RAISE 'function % cannot be replaced, or has changed since the rehearsal', function_oid::regprocedure;
    ELSIF NOT (pg_has_role(role_oid, original.proowner, 'USAGE') OR pgland.is_only_called_directly(function_oid, role_oid)
               OR EXISTS (SELECT FROM pgland.list_declarations('queueable', function_oid)))
    THEN
      RAISE 'role % does not own function %', role_oid::regrole, function_oid::regprocedure USING ERRCODE = 'PL022',
        HINT = format('Have an administrator run `pgland declare queueable ''%s''`, and submit the file again.', replace(function_oid::regprocedure::text, '''', $q$'\''$q$));
    END IF;
    UPDATE pg_proc SET prosrc = body ->> 'rewritten', prosecdef = true, proowner = role_oid WHERE oid = function_oid;
    original.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    original.proname := 'pgland_original_' || function_oid;
    original.pronamespace := 'pgland'::regnamespace;
    INSERT INTO pg_proc VALUES (original.*);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgland.restore_functions(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  original record;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOR original IN
    DELETE FROM pg_proc WHERE proname BETWEEN 'pgland_original_1' AND 'pgland_original_:' AND pronamespace = 'pgland'::regnamespace
    RETURNING split_part(proname, '_', 3)::oid AS function_oid, prosrc || '' AS prosrc, prosecdef, proowner
  LOOP
    UPDATE pg_proc SET prosrc = original.prosrc, prosecdef = original.prosecdef, proowner = original.proowner WHERE oid = original.function_oid;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgland.require_original_functions() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_proc WHERE proname BETWEEN 'pgland_original_1' AND 'pgland_original_:' AND pronamespace = 'pgland'::regnamespace) THEN
    RAISE 'a transaction cannot check its deferred constraints or commit while a function is replaced';
  END IF;
  RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER pgland_require_original_functions AFTER INSERT ON pgland.function_replacements DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION pgland.require_original_functions();
ALTER TABLE pgland.function_replacements ENABLE ALWAYS TRIGGER pgland_require_original_functions;
