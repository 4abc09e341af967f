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

-- The two tables hold rows only for the transaction that wrote them. Whatever
-- another transaction can see is garbage, which the leader deletes.
CREATE UNLOGGED TABLE pgland.executions (
  transaction_id xid8 PRIMARY KEY,
  secret_hash bytea NOT NULL,
  role_name name NOT NULL
) WITH (vacuum_truncate = off);

CREATE UNLOGGED TABLE pgland.captured_rows (
  transaction_id xid8,
  statement_index integer,
  is_from_trigger boolean,
  leaf_oid oid,
  -- A tuple ID identifies a row version for the rest of the transaction.
  old_tid tid,
  new_tid tid,
  old_row text,
  new_row text,
  -- Grows within a transaction. A sequence is slower, and would change lastval().
  capture_number bigint
) WITH (vacuum_truncate = off);
CREATE INDEX ON pgland.captured_rows (transaction_id, leaf_oid, capture_number);

-- watch_key is an advisory lock that tells the watchdog when the transaction ends.
CREATE FUNCTION pgland.begin_execution(secret text, watch_key bigint) RETURNS xid8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  proposal_role name;
  problem text;
BEGIN
  PERFORM pg_advisory_xact_lock(watch_key);
  proposal_role := (SELECT role_name FROM pgland.roles WHERE runner_name = session_user);
  problem := pgland.find_role_problem(proposal_role);
  IF problem IS NOT NULL THEN
    RAISE 'proposals cannot run as role "%": %', coalesce(proposal_role, session_user), problem USING ERRCODE = 'PL002';
  ELSIF NOT current_setting('track_counts')::boolean THEN
    RAISE 'track_counts must be on to execute a proposal' USING ERRCODE = 'PL002';
  END IF;
  INSERT INTO pgland.executions VALUES (pg_current_xact_id(), sha256(textsend(secret)), proposal_role);
  RETURN pg_current_xact_id();
END $$;

-- Returns why a role is too powerful to run proposals, or NULL.
CREATE FUNCTION pgland.find_role_problem(proposal_role name) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = proposal_role) THEN
    RETURN 'it does not exist, or was not given to pgland init --role';
  END IF;
  RETURN (
    SELECT CASE WHEN r.rolsuper THEN format('it is, or can become, the superuser "%s"', r.rolname)
                WHEN r.rolreplication THEN format('it is, or can become, the replication role "%s"', r.rolname)
                ELSE format('it is a member of "%s"', r.rolname) END
    FROM pg_roles r
    WHERE (r.rolsuper OR r.rolreplication
           OR r.oid = (SELECT nspowner FROM pg_namespace WHERE nspname = 'pgland')
           OR r.rolname IN ('pg_signal_backend', 'pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files'))
      AND pg_has_role(proposal_role, r.oid, 'MEMBER')
    ORDER BY r.rolname = proposal_role DESC, r.rolname LIMIT 1);
END $$;

CREATE FUNCTION pgland.require_secret(secret text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pgland.executions
                 WHERE transaction_id = pg_current_xact_id() AND secret_hash = sha256(textsend(secret))) THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

-- record_out calls no user-defined cast, which would run as this function's owner.
-- Its text, with these settings, means the same value under any others.
CREATE FUNCTION pgland.capture_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1 AS $$
BEGIN
  IF TG_LEVEL OPERATOR(pg_catalog.=) 'STATEMENT' THEN
    RAISE 'a proposal cannot truncate table %', TG_RELID::pg_catalog.regclass
      USING ERRCODE = 'PL002', HINT = 'Use DELETE.';
  END IF;
  INSERT INTO pgland.captured_rows VALUES (
    pg_catalog.pg_current_xact_id(),
    pg_catalog.current_setting('pgland.statement_index')::pg_catalog.int4,
    pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.>) 1,
    TG_RELID,
    CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN OLD.ctid END,
    CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN NEW.ctid END,
    pg_catalog.textin(pg_catalog.record_out(OLD)),
    pg_catalog.textin(pg_catalog.record_out(NEW)),
    pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass) OPERATOR(pg_catalog.+) 1);
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION pgland.capture_row FROM PUBLIC;

-- True if the current proposal's role may see every row and column of a table.
CREATE FUNCTION pgland.can_read_table(target oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pgland.executions e JOIN pg_roles r ON r.rolname = e.role_name, pg_class c
    WHERE e.transaction_id = pg_current_xact_id() AND c.oid = target
      AND has_table_privilege(r.oid, c.oid, 'SELECT')
      AND (NOT c.relrowsecurity OR r.rolbypassrls
           OR (NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE'))));
END $$;

CREATE FUNCTION pgland.list_readable_tables(candidates oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE SECURITY DEFINER
BEGIN ATOMIC
  SELECT candidate FROM unnest(candidates) candidate WHERE pgland.can_read_table(candidate);
END;

-- The next two functions skip the rows up to after_number, so that their cost
-- inside the fence does not depend on what was written before it.
CREATE FUNCTION pgland.count_captured_rows(secret text, after_number bigint)
RETURNS TABLE (leaf oid, inserted bigint, updated bigint, deleted bigint, last_number bigint, is_readable boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  RETURN QUERY
    SELECT leaf_oid,
           count(*) FILTER (WHERE old_tid IS NULL),
           count(*) FILTER (WHERE old_tid IS NOT NULL AND new_tid IS NOT NULL),
           count(*) FILTER (WHERE new_tid IS NULL),
           max(capture_number),
           pgland.can_read_table(coalesce(pg_partition_root(leaf_oid)::oid, leaf_oid))
    FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number
    GROUP BY leaf_oid;
END $$;

-- Returns the first row_limit writes of each leaf table, and as is_blind those
-- that the overwrite rule needs:
--
--   - the writes of blind_statements, and those of triggers to trigger_leaves. An
--     insert counts only if it can stand for an update, because its table also has
--     such an update or delete, or with lists_inserts;
--   - the first updates of preceding_statements.
--
-- A write of a row that the proposal inserted is never blind. An update that moves
-- a row to another partition is captured as a delete and an insert.
CREATE FUNCTION pgland.list_captured_rows(secret text, after_number bigint, row_limit bigint,
  blind_statements integer[], preceding_statements integer[], trigger_leaves oid[], lists_inserts boolean)
RETURNS TABLE (statement integer, is_nested boolean, leaf oid, old_image text, new_image text,
  is_original boolean, is_blind boolean, is_within_limit boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan
-- NOT IN takes quadratic time unless the planner expects its hash table to fit.
SET work_mem = '256MB' AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  RETURN QUERY
    WITH captured AS NOT MATERIALIZED (
      SELECT *, CASE WHEN is_from_trigger THEN leaf_oid = ANY (trigger_leaves) ELSE statement_index = ANY (blind_statements) END AS is_guarded
      FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number)
    SELECT c.statement_index, c.is_from_trigger, c.leaf_oid, c.old_row, c.new_row,
           c.is_needed AND c.old_tid IS NOT NULL
             AND (c.leaf_oid, c.old_tid) NOT IN (SELECT leaf_oid, new_tid FROM captured WHERE new_tid IS NOT NULL),
           c.is_needed, c.position <= row_limit
    FROM (SELECT *,
                 CASE WHEN old_tid IS NULL
                      THEN is_guarded AND (lists_inserts OR coalesce(pg_partition_root(leaf_oid), leaf_oid) IN (
                        SELECT coalesce(pg_partition_root(leaf_oid), leaf_oid) FROM captured WHERE is_guarded AND old_tid IS NOT NULL))
                      ELSE (is_guarded OR statement_index = ANY (preceding_statements) AND position <= 10000 AND NOT is_from_trigger)
                        AND (leaf_oid, old_tid) NOT IN (SELECT leaf_oid, new_tid FROM captured WHERE old_tid IS NULL AND NOT is_guarded)
                 END AS is_needed
          FROM (SELECT *, row_number() OVER (PARTITION BY leaf_oid ORDER BY capture_number) AS position FROM captured) numbered) c
    WHERE c.position <= row_limit OR c.is_needed ORDER BY c.capture_number;
END $$;

CREATE FUNCTION pgland.list_descendants(target oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE descendants (oid) AS (
      SELECT target UNION SELECT inhrelid FROM descendants JOIN pg_catalog.pg_inherits ON inhparent = descendants.oid)
    SELECT oid FROM descendants);
END $$;

-- An upper bound on the rows of read_rows. As its LIMIT it is evaluated during
-- planning, which has no other way to learn the size of a function's result.
CREATE FUNCTION pgland.count_row_writes(target oid, after_number bigint) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  tree oid[] := pgland.list_descendants(target);
BEGIN
  RETURN (SELECT count(*) FROM pgland.captured_rows
          WHERE transaction_id = pg_current_xact_id() AND leaf_oid = ANY (tree) AND capture_number > after_number);
END $$;

-- Returns the row versions that existed before the change (is_old) or exist after
-- it. A version that the change both created and replaced is in neither. The
-- planner inlines this function into its callers.
CREATE FUNCTION pgland.list_net_versions(is_old boolean, after_number bigint) RETURNS TABLE (leaf oid, tid tid, image text)
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT c.leaf_oid, v.tid, min(v.image COLLATE "C") COLLATE "default"
  FROM pgland.captured_rows c, LATERAL (VALUES (c.old_tid, c.old_row, true), (c.new_tid, c.new_row, false)) v (tid, image, was_replaced)
  WHERE c.transaction_id = pg_current_xact_id() AND c.capture_number > after_number AND v.tid IS NOT NULL
  GROUP BY c.leaf_oid, v.tid
  HAVING count(*) = 1 AND bool_and(v.was_replaced) = is_old;
END;

-- A cheaper read_rows for a small change. The caller casts each value to the
-- row type of root, so all partitions must have its order of columns.
CREATE FUNCTION pgland.read_images(root oid, is_old boolean, after_number bigint) RETURNS SETOF text
LANGUAGE plpgsql STABLE ROWS 10 SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF NOT pgland.can_read_table(root) THEN
    RAISE 'the proposal''s role cannot read every row of %', root::regclass USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN QUERY SELECT image FROM pgland.list_net_versions(is_old, after_number) WHERE coalesce(pg_partition_root(leaf)::oid, leaf) = root;
END $$;

-- Returns the versions of each leaf of target. images is NULL unless the role can
-- read all of target.
CREATE FUNCTION pgland.list_row_versions(target oid, is_old boolean, after_number bigint)
RETURNS TABLE (leaf oid, tids tid[], images text[])
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  is_readable boolean := pgland.can_read_table(target);
  tree oid[] := pgland.list_descendants(target);
BEGIN
  RETURN QUERY
    SELECT v.leaf, array_agg(v.tid), array_agg(v.image) FILTER (WHERE is_readable)
    FROM (SELECT *, sum(octet_length(n.image) + 32) OVER (ROWS UNBOUNDED PRECEDING) / 500000 AS chunk
          FROM pgland.list_net_versions(is_old, after_number) n WHERE n.leaf = ANY (tree)) v
    -- The watchdog cannot interrupt an operation on one array.
    GROUP BY v.leaf, v.chunk;
END $$;

-- pgland_old.T and pgland_new.T are rewritten to read_rows(NULL::T, is_old).
-- With after_number, it treats the writes after that one as the whole change.
CREATE FUNCTION pgland.read_rows(template anyelement, is_old boolean, after_number bigint DEFAULT 0) RETURNS SETOF anyelement
LANGUAGE plpgsql STABLE ROWS 1000000 AS $$
DECLARE
  target regclass := (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(template));
  versions record;
  select_list text;
BEGIN
  -- A captured row has no value for a virtual generated column.
  SELECT string_agg(CASE WHEN attgenerated = 'v'
                         THEN format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
                         ELSE quote_ident(attname) END, ', ' ORDER BY attnum)
    INTO select_list
    FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped;
  FOR versions IN SELECT * FROM pgland.list_row_versions(target, is_old, after_number) LOOP
    IF versions.images IS NOT NULL THEN
      -- A partition can order its columns differently from its parent.
      RETURN QUERY EXECUTE format('SELECT %s FROM (SELECT (image).* FROM (SELECT unnest($1)::%s AS image) images) captured', select_list,
        CASE WHEN versions.leaf = target THEN target
             WHEN pgland.list_column_names(versions.leaf, NULL) = pgland.list_column_names(target, NULL) THEN target
             ELSE versions.leaf::regclass END) USING versions.images;
    ELSIF is_old THEN
      RAISE 'role "%" cannot read every row of %, so it cannot read the table''s old rows', current_user, target
        USING ERRCODE = 'insufficient_privilege';
    ELSE
      -- Reading the table itself applies the role's privileges and policies.
      RETURN QUERY EXECUTE format('SELECT * FROM %s WHERE tableoid = $1 AND ctid = ANY ($2)', target)
        USING versions.leaf, versions.tids;
    END IF;
  END LOOP;
END $$;

-- Returns the names of the given columns, or of all columns, in order.
CREATE FUNCTION pgland.list_column_names(target oid, column_numbers smallint[]) RETURNS name[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT attname FROM pg_catalog.pg_attribute
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND (column_numbers IS NULL OR attnum = ANY (column_numbers))
    ORDER BY array_position(column_numbers, attnum), attnum);
END $$;

-- The tables that no trigger guards: pgland's own, and the catalogs of objects
-- that fire no event trigger. It is IMMUTABLE so that a session evaluates it once.
CREATE FUNCTION pgland.list_protected_tables() RETURNS oid[] LANGUAGE sql IMMUTABLE
RETURN ARRAY(SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('pgland') AND relkind = 'r' AND relname <> 'captured_rows')
  || '{pg_authid, pg_auth_members, pg_db_role_setting, pg_database, pg_parameter_acl, pg_tablespace,
       pg_shdescription, pg_largeobject, pg_largeobject_metadata}'::regclass[]::oid[];

-- Counts this session's writes to those tables. The caller compares the counts
-- from before and after the proposal's code.
CREATE FUNCTION pgland.count_protected_writes() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))
      + pg_stat_get_xact_tuples_updated('pgland.captured_rows'::regclass) + pg_stat_get_xact_tuples_deleted('pgland.captured_rows'::regclass)
    FROM unnest(pgland.list_protected_tables()) oid);
END $$;

-- Returns a number for each table in candidates that grows when this session
-- accesses the table, and whether the transaction has locked the table. A lock alone is
-- not enough, because a subtransaction that rolls back releases its locks.
CREATE FUNCTION pgland.list_table_accesses(candidates oid[]) RETURNS TABLE (table_oid oid, access_count bigint, is_locked boolean)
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
CREATE FUNCTION pgland.evaluate_stored_query(OUT result jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN
  EXECUTE pg_catalog.current_setting('pgland.query') INTO STRICT result USING pg_catalog.current_setting('pgland.query_argument')::pg_catalog.jsonb;
END $$;

-- Runs the triggers that COMMIT would run. One of them can defer others again,
-- but only by writing a row. There is no SET clause, because they would inherit it.
CREATE FUNCTION pgland.run_deferred_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  write_count bigint;
BEGIN
  LOOP
    write_count := pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass);
    SET CONSTRAINTS ALL IMMEDIATE;
    EXIT WHEN write_count OPERATOR(pg_catalog.=) pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass);
  END LOOP;
END $$;

-- Checks the deferred foreign keys of the rows written so far, so that the fence
-- does not have to. They stay deferred, and a violation is left for a later
-- statement to repair. SET CONSTRAINTS goes by name, so a name that another kind
-- of constraint shares is skipped.
CREATE FUNCTION pgland.check_deferred_foreign_keys() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  names text := (
    SELECT string_agg(name, ', ') FROM (
      SELECT format('%s.%I', connamespace::regnamespace, conname) AS name FROM pg_catalog.pg_constraint
      GROUP BY connamespace, conname
      HAVING bool_and(contype = 'f' AND condeferred) AND has_schema_privilege(connamespace, 'USAGE')) deferred);
BEGIN
  IF names IS NOT NULL THEN
    EXECUTE format('SET CONSTRAINTS %1$s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', names);
  END IF;
EXCEPTION WHEN foreign_key_violation THEN
  NULL;
END $$;
