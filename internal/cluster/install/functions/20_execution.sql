-- What a runner session uses to execute a proposal, on a branch or the primary.
--
-- The proposal's own code runs in the same session, so each privileged function
-- takes the secret that the transaction's first statement registered.
--
-- Most of these functions run inside the fence, where each query costs customers
-- time. They force generic plans, because planning takes longer than executing.
--
-- SQLSTATEs: PL001 the lease is lost; PL002 the proposal did something that is
-- not supported; PL003 an idempotency key has another payload.

-- watch_key is an advisory lock that tells the watchdog when the transaction ends.
CREATE OR REPLACE FUNCTION pgland.begin_execution(secret text, watch_key bigint) RETURNS xid8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  proposal_role name;
BEGIN
  PERFORM pg_advisory_xact_lock(watch_key);
  proposal_role := pgland.get_proposal_role();
  PERFORM pgland.require_proposal_role(proposal_role);
  IF NOT current_setting('track_counts')::boolean THEN
    RAISE 'track_counts must be on to execute a proposal' USING ERRCODE = 'PL002';
  ELSIF (SELECT value FROM pgland.list_login_settings() WHERE name = 'default_transaction_read_only')::boolean THEN
    RAISE 'sessions of role "%" are read-only, because default_transaction_read_only is set for it or for the database', proposal_role
      USING ERRCODE = 'PL002';
  END IF;
  -- PostgreSQL logs a cancellation or a termination before it releases locks, and no signal ends a
  -- write to a stalled log. A database that logs every write, by one of these settings, keeps its complete log.
  IF current_setting('log_statement') IN ('none', 'ddl') AND current_setting('log_min_duration_statement') <> '0'
    AND current_setting('pgaudit.log', true) IS NULL
  THEN
    SET LOCAL log_min_messages = panic;
  END IF;
  INSERT INTO pgland.executions VALUES (pg_current_xact_id(), sha256(textsend(secret)), coalesce(nullif(current_setting('role'), 'none'), proposal_role));
  RETURN pg_current_xact_id();
END $$;

-- PostgreSQL classifies a rewritten statement as a SELECT, and a staged one writes another table.
CREATE OR REPLACE FUNCTION pgland.log_statements(statements text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement text;
BEGIN
  FOREACH statement IN ARRAY statements LOOP
    RAISE LOG 'statement of a landing: %', statement;
  END LOOP;
END $$;

-- Returns why a role is too powerful to run proposals, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_role_problem(proposal_role name) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  problem text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = proposal_role) THEN
    RETURN 'it does not exist, or was not given to pgland init --role';
  END IF;
  problem := (
    SELECT CASE WHEN r.rolsuper THEN format('it is, or can become, the superuser "%s"', r.rolname)
                WHEN r.rolreplication THEN format('it is, or can become, the replication role "%s"', r.rolname)
                ELSE format('it is a member of "%s"', r.rolname) END
    FROM pg_roles r
    WHERE (r.rolsuper OR r.rolreplication
           OR r.oid = (SELECT nspowner FROM pg_namespace WHERE nspname = 'pgland')
           OR r.rolname IN ('pg_signal_backend', 'pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files'))
      AND pg_has_role(proposal_role, r.oid, 'MEMBER')
    ORDER BY r.rolname = proposal_role DESC, r.rolname LIMIT 1);
  IF problem IS NULL AND has_parameter_privilege(proposal_role, 'backtrace_functions', 'SET') THEN
    RETURN 'it can set the parameter backtrace_functions, by which pgland recognizes its sessions';
  ELSIF problem IS NULL AND pg_has_role(proposal_role, 'pg_read_all_data', 'MEMBER') THEN
    RETURN 'as a member of "pg_read_all_data" it could read pgland''s copies of rows that are hidden by the row security of '
      || pgland.find_restricted_table(proposal_role)::text;
  END IF;
  RETURN problem;
END $$;

-- Returns a table whose row security applies to the role, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_restricted_table(role_name name) RETURNS regclass LANGUAGE sql STABLE
RETURN (
  SELECT min(c.oid) FROM pg_class c, pg_roles r
  WHERE rolname = role_name AND relrowsecurity AND relpersistence <> 't' AND c.oid <> to_regclass('pgland.key_share') AND NOT (rolbypassrls OR rolsuper)
    AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE')));

CREATE OR REPLACE FUNCTION pgland.require_proposal_role(proposal_role name) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  problem text := pgland.find_role_problem(proposal_role);
BEGIN
  IF problem IS NOT NULL THEN
    RAISE 'proposals cannot run as role "%": %', coalesce(proposal_role, session_user), problem USING ERRCODE = 'PL002';
  END IF;
END $$;

-- Fails an operation that plain SQL would perform. A proposal that catches the error would
-- have another result, so the audit also reads the table's scan count, which no rollback resets.
CREATE OR REPLACE FUNCTION pgland.raise_violation(message text, hint text, error_code text DEFAULT 'PL002') RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
  PERFORM FROM pgland.violations;
  RAISE USING ERRCODE = error_code, MESSAGE = message, HINT = hint;
END $$;

CREATE OR REPLACE FUNCTION pgland.require_secret(secret text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF NOT pgland.is_runner()
    OR NOT EXISTS (SELECT FROM pgland.executions WHERE transaction_id = pg_current_xact_id() AND secret_hash = sha256(textsend(secret)))
  THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

-- The tables that no trigger guards: pgland's own, and the catalogs of objects
-- that fire no event trigger. It is IMMUTABLE so that a session evaluates it once.
CREATE OR REPLACE FUNCTION pgland.list_protected_tables() RETURNS oid[] LANGUAGE sql IMMUTABLE
RETURN ARRAY(SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('pgland') AND relkind = 'r' AND relname NOT IN ('captured_rows', 'pending_objects', 'trigger_events'))
  || '{pg_authid, pg_auth_members, pg_db_role_setting, pg_database, pg_parameter_acl, pg_tablespace,
       pg_shdescription, pg_shseclabel, pg_event_trigger, pg_largeobject, pg_largeobject_metadata}'::regclass[]::oid[];

-- Counts this session's writes to those tables. The caller compares the counts
-- from before and after the proposal's code.
CREATE OR REPLACE FUNCTION pgland.count_protected_writes() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))
      + pg_stat_get_xact_tuples_updated('pgland.captured_rows'::regclass) + pg_stat_get_xact_tuples_deleted('pgland.captured_rows'::regclass)
      + pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass) -- REASSIGN OWNED
    FROM unnest(pgland.list_protected_tables()) oid);
END $$;

-- True if the current transaction, or one of its subtransactions, created a visible row version.
CREATE OR REPLACE FUNCTION pgland.is_own_version(row_xmin xid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own_id bigint := pg_current_xact_id()::text::bigint;
  distance bigint := (row_xmin::text::bigint - own_id) & 0xffffffff;
BEGIN
  RETURN distance < 0x80000000 AND pg_xact_status((own_id + distance)::text::xid8) = 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false; -- The xmin of a frozen row can look like a future ID.
END $$;

CREATE OR REPLACE FUNCTION pgland.list_locked_tables() RETURNS TABLE (table_oid oid, row_xmin xid) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY
    SELECT c.oid, c.xmin FROM pg_class c
    WHERE c.oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'))
      AND c.relkind IN ('r', 'p', 'f', 'm') AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = c.relnamespace));
END $$;

-- Raises an error if the transaction has created or rebuilt a permanent table. EXPLAIN
-- ANALYZE and CLUSTER do that without an event trigger, but not to a partitioned table, whose row set_typed_capture can update.
--
-- Returns false if the schema is no longer that of catalog_version. With objects, only
-- their changes count, provided that the transaction has used no other table.
CREATE OR REPLACE FUNCTION pgland.audit_schema(catalog_version bigint, objects oid[], object_version bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  created_table regclass;
BEGIN
  IF pg_stat_get_xact_tuples_inserted('pg_class'::regclass) > 0 THEN
    created_table := (SELECT table_oid FROM pgland.list_locked_tables() WHERE pgland.is_own_version(row_xmin) AND NOT pgland.is_accepted_relation(table_oid)
      AND (SELECT relkind FROM pg_class WHERE oid = table_oid) <> 'p' LIMIT 1);
  END IF;
  IF created_table IS NOT NULL THEN
    RAISE 'a proposal cannot change the schema, but it created or rebuilt %', created_table USING ERRCODE = 'PL002';
  ELSIF pgland.get_schema_version() = catalog_version THEN
    RETURN true;
  END IF;
  RETURN objects IS NOT NULL AND pgland.get_object_version(objects) = object_version
    AND NOT EXISTS (SELECT table_oid FROM pgland.list_locked_tables() EXCEPT SELECT unnest(objects));
END $$;

-- Returns a number for each table in candidates that grows when this session
-- accesses the table, and whether the transaction has locked the table. A lock alone is
-- not enough, because a subtransaction that rolls back releases its locks.
CREATE OR REPLACE FUNCTION pgland.list_table_accesses(candidates oid[]) RETURNS TABLE (table_oid oid, access_count bigint, is_locked boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY
    SELECT * FROM (
      SELECT candidate,
             (pg_stat_get_xact_numscans(candidate) + pg_stat_get_xact_blocks_fetched(candidate)
              + (SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0) FROM pg_index WHERE indrelid = candidate))::bigint AS total,
             candidate IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation') AS has_lock
      FROM unnest(candidates) candidate OFFSET 0) accesses
    WHERE total > 0 OR has_lock;
END $$;

-- Returns the value of the query in the setting pgland.query. It is STABLE, so in
-- a cursor it uses the cursor's snapshot, however much later the row is fetched.
CREATE OR REPLACE FUNCTION pgland.evaluate_stored_query(OUT result jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN
  EXECUTE pg_catalog.current_setting('pgland.query') INTO STRICT result USING pg_catalog.current_setting('pgland.query_argument')::pg_catalog.jsonb;
END $$;

-- Opens a cursor with the caller's snapshot, and returns its name. Called by evaluate_stored_query, it
-- gives a large result row by row, between which PostgreSQL can be interrupted.
CREATE OR REPLACE FUNCTION pgland.open_cursor(cursor_name refcursor, query text) RETURNS refcursor LANGUAGE plpgsql STABLE AS $$
BEGIN
  OPEN cursor_name NO SCROLL FOR EXECUTE query;
  RETURN cursor_name;
END $$;
