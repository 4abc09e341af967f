-- Typed capture: a rehearsal keeps a statement's transition tables as temporary tables, instead of printing them.
--
-- Their row of pgland.captured_rows has an empty old_row or new_row, and the statement's target as leaf_oid. That
-- target can be partitioned. A row's partition is computed only if the row is printed. journal/rehearsal-cost.md has the costs.

CREATE OR REPLACE FUNCTION pgland.format_capture_table_name(capture_number bigint, is_old boolean) RETURNS text LANGUAGE sql STABLE
RETURN format('pg_temp.pgland_captured_%s_%s', capture_number, CASE WHEN is_old THEN 'old' ELSE 'new' END);

-- Lets the execution's role read a new capture table, and keeps a member of pg_write_all_data from writing it.
CREATE OR REPLACE FUNCTION pgland.protect_capture_table(table_name text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('GRANT SELECT ON %1$s TO %2$I;
    CREATE TRIGGER check_writer BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION pgland.reject_foreign_write();
    ALTER TABLE %1$s ENABLE ALWAYS TRIGGER check_writer',
    table_name, (SELECT role_name FROM pgland.executions WHERE transaction_id = pg_current_xact_id()));
END $$;

-- Returns the capture numbers of the capture tables with the old or the new rows of target.
CREATE OR REPLACE FUNCTION pgland.list_typed_captures(target oid, is_old boolean, after_number bigint) RETURNS SETOF bigint
LANGUAGE plpgsql STABLE ROWS 1 SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN QUERY
    SELECT capture_number FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND leaf_oid = target AND capture_number > after_number
      AND octet_length(CASE WHEN is_old THEN old_row ELSE new_row END) = 0;
END $$;

-- Returns the name of a capture table of target. Every reader calls it, because it checks the privileges of the execution's role.
CREATE OR REPLACE FUNCTION pgland.find_capture_table(target oid, capture_number bigint, is_old boolean) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_name text := pgland.format_capture_table_name(capture_number, is_old);
BEGIN
  IF NOT pgland.can_read_table(target) THEN
    RAISE 'the proposal''s role cannot read every row of %', target::regclass USING ERRCODE = 'insufficient_privilege';
  ELSIF NOT EXISTS (
    SELECT FROM pg_class, pgland.list_typed_captures(target, is_old, capture_number - 1) number
    WHERE oid = to_regclass(table_name) AND pg_get_userbyid(relowner) = current_user AND number = capture_number)
  THEN
    RAISE '% does not have the captured rows of %', table_name, target::regclass USING ERRCODE = 'PL002', HINT = 'A proposal cannot use DISCARD TEMP.';
  END IF;
  RETURN table_name;
END $$;

-- Returns a number of rows of a typed capture that take at most about 128 kB.
CREATE OR REPLACE FUNCTION pgland.choose_chunk_size(target oid, number bigint) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN (
    SELECT ceil(least(131072.0 * min(row_count) / sum(pg_table_size(to_regclass(pgland.format_capture_table_name(number, is_old)))), 500))
    FROM pgland.captured_rows, unnest(ARRAY[true, false]) is_old WHERE transaction_id = pg_current_xact_id() AND leaf_oid = target AND capture_number = number);
END $$;

-- True if format_leaf_expression(root) is exact, and calls no function of a user's.
CREATE OR REPLACE FUNCTION pgland.has_plain_partition_keys(root oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree oid[] := pgland.list_descendants(root);
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM pg_partitioned_table CROSS JOIN unnest(partattrs::smallint[], partclass::oid[], partcollation::oid[]) keys (column_number, class_oid, collation_oid)
      LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = column_number
    WHERE partrelid = ANY (tree) AND (class_oid < 16384 AND collation_oid = attcollation AND pgland.is_trusted_type(atttypid)) IS NOT TRUE);
END $$;

-- Returns an expression over the columns of target for the OID of a written row's partition, or NULL if target has none.
CREATE OR REPLACE FUNCTION pgland.format_leaf_expression(target oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT 'CASE ' || string_agg(format('WHEN %s THEN %s::oid', coalesce(pg_get_partition_constraintdef(leaf), 'true'), leaf), ' ') || ' END'
    FROM unnest(pgland.list_descendants(target)) leaf
    WHERE leaf <> target AND pg_stat_get_xact_tuples_inserted(leaf) + pg_stat_get_xact_tuples_updated(leaf) + pg_stat_get_xact_tuples_deleted(leaf) > 0);
END $$;

-- Returns the partitions of the first row_limit writes with this capture_number, or an empty array if target has none.
CREATE OR REPLACE FUNCTION pgland.list_captured_leaves(target oid, capture_number bigint, is_old boolean, row_limit bigint, OUT leaves oid[])
LANGUAGE plpgsql STABLE SECURITY DEFINER SET jit = off SET array_nulls = on SET auto_explain.log_min_duration = -1 AS $$
BEGIN
  leaves := '{}';
  IF pg_partition_root(target) IS NOT NULL THEN
    EXECUTE format('SELECT ARRAY(SELECT %2$s FROM %1$s LIMIT $1)', pgland.find_capture_table(target, capture_number, is_old), pgland.format_leaf_expression(target))
      INTO leaves USING row_limit;
  END IF;
END $$;

-- Prints the row_limit rows that follow after_tid in a capture table. It returns NULLs if there is none.
-- 22_record_text.sql gives this function and its two neighbours the settings that fix their text.
CREATE OR REPLACE FUNCTION pgland.format_typed_chunk(target oid, capture_number bigint, is_old boolean, after_tid tid, row_limit bigint, OUT images text, OUT last_tid tid)
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET jit = off SET enable_seqscan = off SET enable_tidscan = on SET auto_explain.log_min_duration = -1 AS $$
BEGIN
  EXECUTE format(
    'SELECT string_agg(image, $1), max(ctid) FROM (SELECT ctid, textin(record_out(r.*)) AS image FROM %s r WHERE ctid > $2 LIMIT $3) printed',
    pgland.find_capture_table(target, capture_number, is_old))
  INTO images, last_tid USING pgland.get_record_separator(), after_tid, row_limit;
END $$;

-- True if an update has set each of column_names, in every row, from an earlier time to the current one. A
-- column was NULL in all rows or in none, and can round to seconds. The overwrite rule then learns no more from all rows than from one.
CREATE OR REPLACE FUNCTION pgland.has_only_stamps(target oid, capture_number bigint, column_names jsonb)
RETURNS boolean LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET jit = off SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  column_name text;
  is_stamped boolean;
BEGIN
  FOR column_name IN
    SELECT attname FROM jsonb_array_elements_text(column_names) name
      LEFT JOIN pg_attribute ON attrelid = target AND attname = name AND atttypid IN ('timestamptz'::regtype, 'timestamp'::regtype)
  LOOP
    IF column_name IS NOT NULL THEN
      EXECUTE format($query$
        SELECT is_current AND (old_count = 0 OR old_count = row_count AND old_min > '1000-01-01' AND old_max < new_min)
        FROM (SELECT count(*) AS row_count, count(%1$I) AS old_count, min(%1$I) AS old_min, max(%1$I) AS old_max FROM %2$s) old_rows,
          (SELECT count(*) = count(%1$I) AND min(%1$I) >= now() - interval '0.5 s' AND max(%1$I) <= statement_timestamp() + interval '0.5 s' AS is_current,
             min(%1$I) AS new_min FROM %3$s) new_rows
        $query$, column_name, pgland.find_capture_table(target, capture_number, true), pgland.find_capture_table(target, capture_number, false))
      INTO is_stamped;
    END IF;
    IF column_name IS NULL OR is_stamped IS NOT TRUE THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- Returns the first row_limit writes with this capture_number, in the form of chunks. CREATE TABLE AS only
-- appends, so the versions of an updated row have the same index in their tables. The planner inlines
-- this function, so the client reads one chunk while the next is printed.
CREATE OR REPLACE FUNCTION pgland.list_typed_chunks(target oid, capture_number bigint, has_old boolean, has_new boolean, row_limit bigint)
RETURNS TABLE (is_first boolean, old_chunk text, new_chunk text) LANGUAGE sql STABLE
BEGIN ATOMIC
  WITH RECURSIVE chunks (chunk_size, row_count, old_chunk, old_tid, new_chunk, new_tid) AS (
    SELECT pgland.choose_chunk_size(target, capture_number), 0::bigint, NULL::text, CASE WHEN has_old THEN '(0,0)'::tid END, NULL::text, CASE WHEN has_new THEN '(0,0)'::tid END
    UNION ALL
    SELECT chunk_size, row_count + chunk_size, printed.*
    FROM chunks, least(chunk_size, greatest(row_limit - row_count, 0)) next_size, ROWS FROM (
      pgland.format_typed_chunk(target, capture_number, true, old_tid, next_size), pgland.format_typed_chunk(target, capture_number, false, new_tid, next_size)
    ) printed (old_images, last_old_tid, new_images, last_new_tid)
    WHERE row_count < row_limit AND coalesce(last_old_tid, last_new_tid) IS NOT NULL)
  SELECT row_count = chunk_size, old_chunk, new_chunk FROM chunks WHERE row_count > 0;
END;

-- set_capture_level for a rehearsal, whose targets can also be the roots of partition trees. A statement's
-- transition tables are kept from min_row_count rows on, which must be 1 for such a root. With NULL, it restores the row triggers.
--
-- Only the table that a statement names fires statement triggers, so each partitioned table gets a copy of a
-- leaf's trigger. That needs a write to pg_class, for which customers' commands on a primary would wait.
CREATE OR REPLACE FUNCTION pgland.set_typed_capture(secret text, targets oid[], min_row_count integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan
SET jit = off SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  is_statement_level boolean := min_row_count IS NOT NULL;
  target oid;
  parent oid;
  parents oid[];
  leaves oid[];
  copy pg_trigger;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOREACH target IN ARRAY targets LOOP
    CONTINUE WHEN is_statement_level AND NOT pgland.can_read_table(target);
    parents := '{}';
    leaves := ARRAY[target];
    IF pg_partition_root(target) IS NOT NULL THEN
      CONTINUE WHEN NOT pgland.has_plain_partition_keys(target);
      SELECT array_agg(oid) FILTER (WHERE relkind = 'p'), array_agg(oid) FILTER (WHERE relkind <> 'p') INTO parents, leaves
        FROM unnest(pgland.list_descendants(target)) tree (oid) JOIN pg_class USING (oid);
    END IF;
    -- A leaf that kept its row trigger would be captured twice.
    CONTINUE WHEN cardinality(leaves) IS DISTINCT FROM (
      SELECT count(*) FROM (
        SELECT FROM pg_trigger WHERE tgrelid = ANY (leaves) AND tgname = 'pgland_write' AND (tgoldtable IS NULL) = is_statement_level
        FOR NO KEY UPDATE SKIP LOCKED) locked);
    PERFORM pgland.switch_capture_trigger(leaf, is_statement_level, min_row_count) FROM unnest(leaves) leaf;
    FOREACH parent IN ARRAY parents LOOP
      IF is_statement_level THEN
        SELECT * INTO copy FROM pg_trigger WHERE tgrelid = leaves[1] AND tgname = 'pgland_write';
        copy.oid := pg_nextoid('pg_trigger', 'oid', 'pg_trigger_oid_index');
        copy.tgrelid := parent;
        INSERT INTO pg_trigger VALUES (copy.*);
        UPDATE pg_class SET relhastriggers = true WHERE oid = parent AND NOT relhastriggers;
      ELSE
        DELETE FROM pg_trigger WHERE tgrelid = parent AND tgname = 'pgland_write';
      END IF;
      PERFORM pgland.invalidate_table(parent, -100);
    END LOOP;
  END LOOP;
END $$;
