-- The capture of the rows that an execution writes, and the functions that read them.

-- record_out calls no user-defined cast, which would run as this function's owner.
-- Its text, with these settings, means the same value under any others.
CREATE OR REPLACE FUNCTION pgland.capture_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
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

-- True if the current proposal's role may see every row and column of a table.
CREATE OR REPLACE FUNCTION pgland.can_read_table(target oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pgland.executions e JOIN pg_roles r ON r.rolname = e.role_name, pg_class c
    WHERE e.transaction_id = pg_current_xact_id() AND c.oid = target
      AND has_table_privilege(r.oid, c.oid, 'SELECT')
      AND (NOT c.relrowsecurity OR r.rolbypassrls
           OR (NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE'))));
END $$;

CREATE OR REPLACE FUNCTION pgland.list_readable_tables(candidates oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE SECURITY DEFINER
BEGIN ATOMIC
  SELECT candidate FROM unnest(candidates) candidate WHERE pgland.can_read_table(candidate);
END;

-- The next two functions skip the rows up to after_number, so that their cost
-- inside the fence does not depend on what was written before it.
CREATE OR REPLACE FUNCTION pgland.count_captured_rows(secret text, after_number bigint)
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
CREATE OR REPLACE FUNCTION pgland.list_captured_rows(secret text, after_number bigint, row_limit bigint,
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

CREATE OR REPLACE FUNCTION pgland.list_descendants(target oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE descendants (oid) AS (
      SELECT target UNION SELECT inhrelid FROM descendants JOIN pg_catalog.pg_inherits ON inhparent = descendants.oid)
    SELECT oid FROM descendants);
END $$;

-- An upper bound on the rows of read_rows. As its LIMIT it is evaluated during
-- planning, which has no other way to learn the size of a function's result.
CREATE OR REPLACE FUNCTION pgland.count_row_writes(target oid, after_number bigint) RETURNS bigint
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
CREATE OR REPLACE FUNCTION pgland.list_net_versions(is_old boolean, after_number bigint) RETURNS TABLE (leaf oid, tid tid, image text)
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
CREATE OR REPLACE FUNCTION pgland.read_images(root oid, is_old boolean, after_number bigint) RETURNS SETOF text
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
CREATE OR REPLACE FUNCTION pgland.list_row_versions(target oid, is_old boolean, after_number bigint)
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
CREATE OR REPLACE FUNCTION pgland.read_rows(template anyelement, is_old boolean, after_number bigint DEFAULT 0) RETURNS SETOF anyelement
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
CREATE OR REPLACE FUNCTION pgland.list_column_names(target oid, column_numbers smallint[]) RETURNS name[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT attname FROM pg_catalog.pg_attribute
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND (column_numbers IS NULL OR attnum = ANY (column_numbers))
    ORDER BY array_position(column_numbers, attnum), attnum);
END $$;
