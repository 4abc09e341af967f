-- Makes the functions whose names are LIKE one of name_patterns fail for the rest
-- of a rehearsal. A proposal that calls one from dynamic SQL is then refused
-- before it reaches the primary, where nothing could undo the call.
--
-- PostgreSQL calls a built-in function by its OID, whatever pg_proc says. So each
-- function is renamed, and a copy with another body takes its name. The body raises
-- assert_failure, which EXCEPTION WHEN OTHERS does not catch.
CREATE OR REPLACE FUNCTION pgland.disable_functions(secret text, name_patterns text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stub pg_proc;
BEGIN
  PERFORM pgland.require_secret(secret);
  -- A holdable cursor runs at commit, so this transaction can only roll back.
  EXECUTE $sql$DECLARE pgland_rollback_only CURSOR WITH HOLD FOR SELECT ('must roll back: ' || pg_current_xact_id())::integer$sql$;
  FOR stub IN
    SELECT * FROM pg_proc WHERE proname::text LIKE ANY (name_patterns) AND prokind IN ('f', 'p') ORDER BY oid
  LOOP
    UPDATE pg_proc SET proname = 'pgland_disabled_' || oid WHERE oid = stub.oid;
    stub.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    stub.prolang := (SELECT oid FROM pg_language WHERE lanname = 'plpgsql');
    stub.prosrc := format('BEGIN RAISE assert_failure USING MESSAGE = %L, HINT = %L; END',
      format('a proposal cannot call %s, whose effect a refusal could not undo', stub.proname),
      'Make that call outside the proposal, or use an effect.');
    stub.probin := NULL;
    stub.prosqlbody := NULL;
    stub.prosupport := 0;
    INSERT INTO pg_proc VALUES (stub.*);
  END LOOP;
END $$;
