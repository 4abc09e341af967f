-- Keeps SQL that no analysis has seen from calling a function whose effect a rollback cannot undo.
--
-- PostgreSQL cannot deny a function to one session of a role. But a catalog change is
-- private until its commit, so an execution disables the functions when it begins, and
-- enables them again with its verdict. journal/irreversible-calls.md has the options.

-- Two such executions would wait for each other's catalog rows. This waits earlier,
-- while the transaction holds nothing and has no watchdog.
CREATE OR REPLACE FUNCTION pgland.lock_function_catalog() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(1885826148, 0);
  -- Callers of share_function_catalog would queue behind a waiting request.
  FOR poll IN 1 .. 100 LOOP
    IF pg_try_advisory_xact_lock(1885826148, 1) THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.005);
  END LOOP;
  RAISE 'an open transaction has altered a function or its privileges' USING ERRCODE = 'lock_not_available';
END $$;

-- Precedes a customer's command that can change an existing function. The command would fail with "tuple
-- concurrently updated" if it waited for the row of a disabled one instead. The watchdog limits this wait.
CREATE OR REPLACE FUNCTION pgland.share_function_catalog() RETURNS void LANGUAGE sql
RETURN pg_advisory_xact_lock_shared(1885826148, 1);

-- The same for CREATE OR REPLACE, which applications run often. It conflicts only with an
-- execution that disables a function of the user's.
CREATE OR REPLACE FUNCTION pgland.share_user_functions() RETURNS void LANGUAGE sql
RETURN pg_advisory_xact_lock_shared(1885826148, 2);

CREATE OR REPLACE FUNCTION pgland.lock_user_functions() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pg_try_advisory_xact_lock(1885826148, 2) THEN
    RAISE 'an open transaction has created or replaced a function' USING ERRCODE = 'lock_not_available';
  END IF;
END $$;

-- The next two are planner support functions, which PostgreSQL calls for each call that
-- it plans. They ignore their argument, and 0 is the null pointer that declines a request.
CREATE OR REPLACE FUNCTION pgland.reject_planned_call() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.reject_call('a function such as setval');
  RETURN 0;
END $$;

-- emit_keyless_message runs as a superuser.
CREATE OR REPLACE FUNCTION pgland.reject_planned_message() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.reject_call('pg_logical_emit_message') FROM pg_roles WHERE rolname = current_user AND NOT rolsuper;
  RETURN 0;
END $$;

-- EXCEPTION WHEN OTHERS does not catch assert_failure, so the refusal usually names the function.
CREATE OR REPLACE FUNCTION pgland.reject_call(function_name text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.raise_violation(format('a proposal cannot call %s, whose effect a refusal could not undo', function_name),
    'Make that call outside the proposal, or use an effect.', 'assert_failure');
END $$;

-- Disables the functions whose names are LIKE one of name_patterns.
--
-- PostgreSQL calls a built-in function by its OID, whatever pg_proc says. So each
-- function is renamed, and a copy with another body takes its name. Views, defaults and SQL
-- bodies refer to the OID, so the original gets a support function that rejects the call. It also
-- loses its privileges, for calls that are not planned. A superuser can still emit a message,
-- so a SECURITY DEFINER function with a reference by OID is disabled as well.
CREATE OR REPLACE FUNCTION pgland.disable_functions(secret text, name_patterns text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A function that PostgreSQL restricts is left alone unless the role was granted it.
  targets oid[] := ARRAY(
    SELECT oid FROM pg_proc
    WHERE proname LIKE ANY (name_patterns) AND prokind IN ('f', 'p') AND pronamespace <> pg_my_temp_schema() AND NOT pg_is_other_temp_schema(pronamespace)
      AND (has_function_privilege(session_user, oid, 'EXECUTE')
           OR oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass AND privtype = 'i')));
  stub pg_proc;
  original_oid oid;
BEGIN
  PERFORM pgland.require_secret(secret);
  -- A holdable cursor runs at commit, so this transaction cannot commit by accident.
  EXECUTE $sql$DECLARE pgland_rollback_only CURSOR WITH HOLD FOR SELECT ('must roll back: ' || pg_current_xact_id())::integer$sql$;
  FOR stub IN
    SELECT * FROM pg_proc
    WHERE oid = ANY (targets) OR prosecdef AND prosqlbody IS NOT NULL
      AND EXISTS (SELECT FROM unnest(targets) target WHERE strpos(prosqlbody::text, ':funcid ' || target || ' ') > 0)
    ORDER BY oid
  LOOP
    original_oid := stub.oid;
    IF original_oid >= 16384 AND stub.probin IS NULL THEN
      PERFORM pgland.lock_user_functions();
    END IF;
    stub.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    UPDATE pg_proc SET proname = 'pgland_disabled_' || stub.oid, proacl = ARRAY[makeaclitem(10, 10, 'EXECUTE', false)],
      prosupport = CASE proname WHEN 'pg_logical_emit_message' THEN 'pgland.reject_planned_message'::regproc ELSE 'pgland.reject_planned_call' END
    WHERE oid = original_oid;
    stub.prolang := (SELECT oid FROM pg_language WHERE lanname = 'plpgsql');
    stub.prosrc := format('BEGIN PERFORM pgland.reject_call(%L); END', stub.proname);
    IF original_oid < 16384 AND stub.proname = 'setval' THEN
      stub.prosrc := format('BEGIN RETURN pgland.replace_setval($1, $2, %s); END', CASE stub.pronargs WHEN 3 THEN '$3' ELSE 'true' END);
      -- A branch host revokes setval. A rehearsal never restores the original from its copy.
      stub.proacl := CASE WHEN NOT pgland.is_rehearsal() THEN stub.proacl END;
    END IF;
    stub.proparallel := 'u';
    stub.probin := NULL;
    stub.prosqlbody := NULL;
    INSERT INTO pg_proc VALUES (stub.*);
  END LOOP;
  PERFORM pgland.protect_runner_identity();
END $$;

-- Undoes disable_functions, if it was called. The caller is a SECURITY DEFINER function.
CREATE OR REPLACE FUNCTION pgland.enable_functions() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  original record;
  stub record;
BEGIN
  -- Anyone can give a function such a name, but this transaction creates no permanent one.
  FOR original IN
    SELECT oid, split_part(proname, '_', 3)::oid AS stub_oid FROM pg_proc
    WHERE proname BETWEEN 'pgland_disabled_1' AND 'pgland_disabled_:' AND pronamespace <> pg_my_temp_schema() AND pgland.is_own_version(xmin)
  LOOP
    DELETE FROM pg_proc WHERE oid = original.stub_oid RETURNING proname, proacl, prosupport INTO STRICT stub;
    UPDATE pg_proc SET proname = stub.proname, proacl = stub.proacl, prosupport = stub.prosupport WHERE oid = original.oid;
  END LOOP;
  IF FOUND THEN
    PERFORM pgland.restore_runner_identity();
    EXECUTE 'CLOSE ALL';
  END IF;
END $$;
