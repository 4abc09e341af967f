-- pgland_old and pgland_new. The proposal's own code can call these functions, so
-- they return only what its role can read.

-- An upper bound on the rows of read_rows. As its LIMIT it is evaluated during
-- planning, which has no other way to learn the size of a function's result.
CREATE OR REPLACE FUNCTION pgland.count_row_writes(target oid, after_number bigint) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  tree oid[] := pgland.list_descendants(target);
BEGIN
  RETURN (SELECT coalesce(sum(row_count), 0) FROM pgland.captured_rows
          WHERE transaction_id = pg_current_xact_id() AND leaf_oid = ANY (tree) AND capture_number > after_number);
END $$;

-- Returns the row versions that existed before the change (is_old) or exist after
-- it. A version that the change both created and replaced is in neither. tid is
-- NULL for the rows of a chunk. The planner inlines this function into its callers.
CREATE OR REPLACE FUNCTION pgland.list_net_versions(is_old boolean, after_number bigint) RETURNS TABLE (leaf oid, tid tid, image text)
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT c.leaf_oid, v.tid, any_value(v.image)
  FROM pgland.captured_rows c, LATERAL (VALUES (c.old_tid, c.old_row, true), (c.new_tid, c.new_row, false)) v (tid, image, was_replaced)
  WHERE c.transaction_id = pg_current_xact_id() AND c.capture_number > after_number AND v.tid IS NOT NULL
  GROUP BY c.leaf_oid, v.tid
  HAVING count(*) = 1 AND bool_and(v.was_replaced) = is_old
  UNION ALL
  SELECT c.leaf_oid, NULL, string_to_table(CASE WHEN is_old THEN c.old_row ELSE c.new_row END, pgland.get_record_separator())
  FROM pgland.captured_rows c
  WHERE c.transaction_id = pg_current_xact_id() AND c.capture_number > after_number AND c.old_tid IS NULL AND c.new_tid IS NULL;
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
  IF pg_my_temp_schema() <> 0 THEN
    RETURN QUERY SELECT string_to_table(images, pgland.get_record_separator())
      FROM pgland.list_typed_captures(root, is_old, after_number) number, pgland.format_typed_chunk(root, number, is_old, '(0,0)', 0x7fffffff);
  END IF;
END $$;

-- Returns the fields of the text of a record, with their quotes.
CREATE OR REPLACE FUNCTION pgland.split_record(image text) RETURNS text[]
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  segments text[] := string_to_array(left(right(image, -1), -1), '"');
BEGIN
  -- Every other segment is outside quotes.
  FOR index IN 1 .. cardinality(segments) BY 2 LOOP
    segments[index] := replace(segments[index], ',', pgland.get_record_separator());
  END LOOP;
  RETURN string_to_array(array_to_string(segments, '"'), pgland.get_record_separator());
END $$;

-- Returns the text of the value in an element of split_record.
CREATE OR REPLACE FUNCTION pgland.unquote_field(field text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN starts_with(field, '"') THEN replace(replace(left(right(field, -1), -1), '""', '"'), E'\\\\', E'\\') ELSE nullif(field, '') END;

-- Returns the text of a record with the fields of image that are at positions. A
-- cast to the record's type would run the constraints of its domains.
CREATE OR REPLACE FUNCTION pgland.project_record(image text, positions integer[]) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fields text[] := pgland.split_record(image);
  projected_fields text[] := '{}';
BEGIN
  FOR index IN 1 .. cardinality(positions) LOOP
    projected_fields[index] := fields[positions[index]];
  END LOOP;
  RETURN '(' || array_to_string(projected_fields, ',') || ')';
END $$;

-- Returns the versions of each leaf of target. images has only target's columns, in
-- its order, and is NULL unless the role can read all of target.
CREATE OR REPLACE FUNCTION pgland.list_row_versions(target oid, is_old boolean, after_number bigint)
RETURNS TABLE (leaf oid, tids tid[], images text[])
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET work_mem = '64MB' AS $$
DECLARE
  is_readable boolean := pgland.can_read_table(target);
  tree oid[] := pgland.list_descendants(target);
  target_columns name[] := pgland.list_column_names(target, NULL);
  positions integer[];
  version record;
  byte_count integer := 0;
BEGIN
  FOR leaf IN
    SELECT DISTINCT leaf_oid FROM pgland.captured_rows
    WHERE transaction_id = pg_current_xact_id() AND leaf_oid = ANY (tree) AND capture_number > after_number
  LOOP
    SELECT array_agg(array_position(leaf_columns, name) ORDER BY position) FILTER (WHERE leaf_columns <> target_columns) INTO positions
      FROM pgland.list_column_names(leaf, NULL) leaf_columns, unnest(target_columns) WITH ORDINALITY columns (name, position);
    -- The row of NULLs at the end returns the last arrays.
    FOR version IN
      SELECT v.tid, v.image FROM pgland.list_net_versions(is_old, after_number) v WHERE v.leaf = list_row_versions.leaf UNION ALL SELECT NULL, NULL
    LOOP
      -- The watchdog cannot interrupt an operation on one array.
      IF byte_count > (CASE WHEN version.image IS NULL THEN 0 ELSE 500000 END) THEN
        RETURN NEXT;
        tids := NULL;
        images := NULL;
        byte_count := 0;
      END IF;
      EXIT WHEN version.image IS NULL;
      byte_count := byte_count + octet_length(version.image) + 32;
      IF is_readable THEN
        images := array_append(images, CASE WHEN positions IS NULL THEN version.image ELSE pgland.project_record(version.image, positions) END);
      ELSIF version.tid IS NULL THEN
        RAISE 'the proposal''s role can no longer read every row of %', target::regclass USING ERRCODE = 'serialization_failure';
      ELSE
        tids := array_append(tids, version.tid);
      END IF;
    END LOOP;
  END LOOP;
END $$;

-- read_images for many rows. It reads them once, whatever the number of partitions, and groups no text.
CREATE OR REPLACE FUNCTION pgland.read_many_images(root oid, is_old boolean, after_number bigint) RETURNS SETOF text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_nestloop = off SET enable_mergejoin = off SET jit = off SET work_mem = '256MB' SET plan_cache_mode = force_custom_plan AS $$
DECLARE
  tree oid[] := pgland.list_descendants(root);
  own_id xid8 := pg_current_xact_id();
BEGIN
  IF NOT pgland.can_read_table(root) THEN
    RAISE 'the proposal''s role cannot read every row of %', root::regclass USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN QUERY
    WITH captured AS NOT MATERIALIZED (
      SELECT * FROM pgland.captured_rows WHERE transaction_id = own_id AND capture_number > after_number AND leaf_oid = ANY (tree))
    SELECT string_to_table(CASE WHEN is_old THEN old_row ELSE new_row END, pgland.get_record_separator()) FROM captured c
    WHERE NOT EXISTS (SELECT FROM captured other WHERE other.leaf_oid = c.leaf_oid AND CASE WHEN is_old THEN other.new_tid = c.old_tid ELSE other.old_tid = c.new_tid END);
END $$;

CREATE OR REPLACE FUNCTION pgland.can_read_many_images(root oid, after_number bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::regclass) < after_number + 200 THEN
    RETURN false;
  END IF;
  RETURN pgland.can_read_table(root) AND (SELECT count(DISTINCT pgland.list_column_names(leaf, NULL)) = 1 FROM unnest(root || pgland.list_descendants(root)) leaf);
END $$;

-- Returns the select list for the captured rows of target, which have no value for a virtual generated column.
CREATE OR REPLACE FUNCTION pgland.format_image_columns(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT string_agg(CASE WHEN attgenerated = 'v'
                           THEN format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
                           ELSE quote_ident(attname) END, ', ' ORDER BY attnum)
    FROM pg_catalog.pg_attribute LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped);
END $$;

-- pgland_old.T and pgland_new.T are rewritten to read_rows(NULL::T, is_old).
-- With after_number, it treats the writes after that one as the whole change.
CREATE OR REPLACE FUNCTION pgland.read_rows(template anyelement, is_old boolean, after_number bigint DEFAULT 0) RETURNS SETOF anyelement
LANGUAGE plpgsql STABLE ROWS 1000000 SET array_nulls = on SET xmloption = content AS $$
DECLARE
  target regclass := (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = pg_typeof(template));
  versions record;
  visible_count bigint;
  select_list text := pgland.format_image_columns(target);
  capture_table text;
BEGIN
  IF pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.<>) 0 THEN
    FOR capture_table IN SELECT pgland.find_capture_table(target, number, is_old) FROM pgland.list_typed_captures(target, is_old, after_number) number LOOP
      RETURN QUERY EXECUTE format('SELECT %s FROM %s', select_list, capture_table);
    END LOOP;
  END IF;
  IF pgland.can_read_many_images(target, after_number) THEN
    RETURN QUERY EXECUTE format('SELECT %s FROM (SELECT (image).* FROM (SELECT pgland.read_many_images($1, $2, $3)::%s AS image) images) captured', select_list, target)
      USING target::oid, is_old, after_number;
    RETURN;
  END IF;
  FOR versions IN SELECT * FROM pgland.list_row_versions(target, is_old, after_number) LOOP
    IF versions.images IS NOT NULL THEN
      RETURN QUERY EXECUTE format('SELECT %s FROM (SELECT (image).* FROM (SELECT unnest($1)::%s AS image) images) captured', select_list, target)
        USING versions.images;
    ELSE
      RETURN QUERY EXECUTE pgland.format_new_rows_query(target, is_old, '*') USING versions.leaf, versions.tids;
      GET DIAGNOSTICS visible_count = ROW_COUNT;
      PERFORM pgland.require_visible_rows(target, versions.tids, visible_count);
    END IF;
  END LOOP;
END $$;

-- Returns the query for the rows of leaf $1 with the tuple IDs $2. Reading target itself applies the role's privileges and policies.
CREATE OR REPLACE FUNCTION pgland.format_new_rows_query(target regclass, is_old boolean, select_list text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF is_old THEN
    RAISE 'role "%" cannot read every row of %, so it cannot read the table''s old rows', current_user, target USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN format('SELECT %s FROM %s WHERE tableoid = $1 AND ctid = ANY ($2)', select_list, target);
END $$;

-- Fails if the query of format_new_rows_query omitted one of tids. A check would pass without that row, and its effect would be missing.
CREATE OR REPLACE FUNCTION pgland.require_visible_rows(target regclass, tids tid[], visible_count bigint) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF visible_count < cardinality(tids) THEN
    RAISE 'row security hides rows that the change wrote to % from role "%", so it cannot read the table''s new rows', target, current_user
      USING ERRCODE = 'insufficient_privilege', HINT = 'Use a role that can read every written row.';
  END IF;
END $$;

-- Returns the types whose input can reject a stored value, each with the base type that accepts it: the domains with
-- a NOT VALID constraint, the domains over them, and their arrays. It omits a type that selects among functions or operators.
CREATE OR REPLACE FUNCTION pgland.list_unvalidated_types() RETURNS TABLE (type_oid oid, base_oid oid)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_constraint WHERE contypid > 0 AND NOT convalidated) THEN
    RETURN;
  END IF;
  RETURN QUERY
    WITH RECURSIVE chains (outer_oid, inner_oid, is_array) AS (
      SELECT types.oid, t.oid, types.oid <> t.oid FROM pg_type t, unnest(ARRAY[t.oid, t.typarray]) types (oid) WHERE typtype = 'd'
      UNION ALL
      SELECT outer_oid, coalesce(element.oid, t.typbasetype), is_array OR element.oid IS NOT NULL
      FROM chains JOIN pg_type t ON t.oid = inner_oid AND t.typtype = 'd'
        LEFT JOIN pg_type element ON element.typarray = t.typbasetype AND element.typtype = 'd' AND NOT is_array)
    SELECT outer_oid, min(CASE WHEN is_array THEN t.typarray ELSE t.oid END) FILTER (WHERE t.typtype <> 'd') FROM chains JOIN pg_type t ON t.oid = inner_oid
    GROUP BY outer_oid
    HAVING bool_or(inner_oid IN (SELECT contypid FROM pg_constraint WHERE contypid > 0 AND NOT convalidated))
      AND NOT bool_or(t.typtype = 'd' AND EXISTS (
        SELECT FROM pg_depend LEFT JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
        WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, t.typarray)
          AND (classid = 'pg_operator'::regclass OR EXISTS (SELECT FROM pg_proc other WHERE other.proname = p.proname AND other.oid <> p.oid))));
END $$;

-- Returns the column definition list and the types for read_base_rows, with each of unvalidated_oids replaced
-- by its element of base_oids. It returns NULL if target has no column of such a type, or if a cast from text would run a user's function.
CREATE OR REPLACE FUNCTION pgland.describe_base_columns(target oid, unvalidated_oids oid[], base_oids oid[]) RETURNS json
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT json_build_object('type_oids', array_agg(coalesce(base_oid, atttypid)::bigint ORDER BY attnum), 'definitions', string_agg(concat_ws(' ',
      quote_ident(attname), format_type(coalesce(base_oid, atttypid), -1), 'COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum))
    FROM pg_attribute, nullif(base_oids[array_position(unvalidated_oids, atttypid)], 0) base_oid
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped HAVING count(base_oid) > 0 AND NOT bool_or(EXISTS (
      WITH RECURSIVE types (oid) AS (SELECT atttypid UNION ALL SELECT typbasetype FROM pg_type JOIN types USING (oid) WHERE typtype = 'd')
      SELECT FROM pg_cast WHERE castsource = 'text'::regtype AND casttarget IN (TABLE types) AND castfunc >= 16384)));
END $$;

-- read_rows for a table that can have values which its row type rejects. The columns have the types type_oids.
CREATE OR REPLACE FUNCTION pgland.read_base_rows(target regclass, type_oids oid[], is_old boolean, after_number bigint) RETURNS SETOF record
LANGUAGE plpgsql STABLE ROWS 1000000 SET array_nulls = on SET xmloption = content AS $$
DECLARE
  versions record;
  visible_count bigint;
  field_list text;
  column_list text;
  output_list text;
BEGIN
  SELECT string_agg(format('pgland.unquote_field(fields[%s])::%s AS %I', column_number, type_name, name), ', ' ORDER BY column_number),
    string_agg(format('%I', name), ', ' ORDER BY column_number), string_agg(format('%I::%s', name, type_name), ', ' ORDER BY column_number)
  INTO field_list, column_list, output_list
  FROM unnest(pgland.list_column_names(target, NULL), type_oids) WITH ORDINALITY columns (name, type_oid, column_number), format_type(type_oid, -1) type_name;
  FOR versions IN SELECT * FROM pgland.list_row_versions(target, is_old, after_number) LOOP
    IF versions.images IS NOT NULL THEN
      RETURN QUERY EXECUTE format('SELECT %s FROM (SELECT %s FROM (SELECT %s FROM unnest($1) image, pgland.split_record(image) fields) captured) completed (%s)',
                                  output_list, pgland.format_image_columns(target), field_list, column_list) USING versions.images;
    ELSE
      RETURN QUERY EXECUTE pgland.format_new_rows_query(target, is_old, output_list) USING versions.leaf, versions.tids;
      GET DIAGNOSTICS visible_count = ROW_COUNT;
      PERFORM pgland.require_visible_rows(target, versions.tids, visible_count);
    END IF;
  END LOOP;
END $$;

-- True if read_rows fails for target because of a domain's constraint. The queries report any other error.
CREATE OR REPLACE FUNCTION pgland.has_invalid_images(target regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF pgland.count_row_writes(target, 0) OPERATOR(pg_catalog.>) 0 THEN
    EXECUTE pg_catalog.format('SELECT pg_catalog.count(*) FROM (VALUES (true), (false)) images (is_old), pgland.read_rows(NULL::%s, is_old)', target);
  END IF;
  RETURN false;
EXCEPTION
  WHEN check_violation THEN
    RETURN true;
  WHEN OTHERS THEN
    RETURN false;
END $$;

-- An image table is a temporary copy of read_rows, with statistics and an index on
-- key_columns, for queries that join it. The role needs no TEMPORARY privilege.
CREATE OR REPLACE FUNCTION pgland.create_image_table(secret text, table_name name, target regclass, key_columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  owner_name name := (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname = table_name AND relnamespace = pg_my_temp_schema());
BEGIN
  PERFORM pgland.require_secret(secret);
  IF owner_name <> current_user THEN
    RAISE 'the name of the temporary table % is reserved', table_name USING ERRCODE = 'PL002';
  ELSIF owner_name IS NULL THEN
    EXECUTE format('CREATE TEMPORARY TABLE %1$I USING heap AS SELECT (NULL::%2$s).* WITH NO DATA;
                    GRANT SELECT, INSERT, DELETE, MAINTAIN ON pg_temp.%1$I TO PUBLIC', table_name, target);
    PERFORM pgland.disable_untrusted_statistics(format('pg_temp.%I', table_name));
    IF key_columns <> '{}' THEN
      EXECUTE format('CREATE INDEX ON pg_temp.%I (%s)', table_name, (SELECT string_agg(quote_ident(name), ', ') FROM unnest(key_columns) name));
    END IF;
  END IF;
END $$;

-- The statistics target limits ANALYZE to a sample of 600 rows.
CREATE OR REPLACE FUNCTION pgland.fill_image_table(table_name name, target regclass) RETURNS void
LANGUAGE plpgsql SET default_statistics_target = 2 AS $$
BEGIN
  EXECUTE pg_catalog.format('DELETE FROM pg_temp.%1$I WHERE true;
    INSERT INTO pg_temp.%1$I SELECT * FROM pgland.read_rows(NULL::%2$s, %3$L);
    ANALYZE pg_temp.%1$I', table_name, target, pg_catalog.starts_with(table_name, 'pgland_old'));
END $$;
