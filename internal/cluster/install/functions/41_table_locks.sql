-- Takes the lock of a proposal's LOCK statement, with the privileges of its role. It gives up
-- early, like close_gate. The table is the first of its name in schema_names. If that is NULL,
-- the search path is unknown, and every table of the name that the role may lock is locked.
CREATE OR REPLACE FUNCTION pgland.lock_named_table(schema_names name[], table_name name, includes_children boolean, lock_mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '15ms' AS $$
DECLARE
  path name[] := array_replace(schema_names, '$user', current_user);
  target regclass;
BEGIN
  FOR target IN
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = table_name AND relkind IN ('r', 'p', 'v') AND pgland.is_user_schema(nspname) AND coalesce(nspname = ANY (path), true)
    ORDER BY has_schema_privilege(n.oid, 'USAGE') DESC, array_position(path, nspname), c.oid LIMIT CASE WHEN schema_names IS NOT NULL THEN 1 END
  LOOP
    BEGIN
      EXECUTE format('LOCK TABLE %s %s IN %s MODE', CASE WHEN NOT includes_children THEN 'ONLY' END, target, lock_mode);
    EXCEPTION WHEN insufficient_privilege THEN
      IF schema_names IS NOT NULL THEN
        RAISE 'the proposal''s role lacks the privilege to lock % in % mode', target, lock_mode USING ERRCODE = 'PL002';
      END IF;
    END;
  END LOOP;
END $$;
