-- Gives one execution other bodies for the functions whose updates it queues.
--
-- A catalog change is private until its commit. The execution holds the lock of
-- lock_user_functions, so a customer's DDL on one of those functions waits instead of failing.

-- bodies has the original and the rewritten source by the function's OID. A rewritten function
-- runs as the proposal's role whoever calls it, so its body has no privilege beyond that role's.
-- The role must have the owner's privileges, with which it could replace the function anyway.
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
    ELSIF NOT pg_has_role(role_oid, original.proowner, 'USAGE') THEN
      RAISE 'role % does not own function %', role_oid::regrole, function_oid::regprocedure USING ERRCODE = 'insufficient_privilege';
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
