-- pgland_old and pgland_new for a role that can read only some columns of a table. The images then have
-- only those columns. A NULL in place of another would let a check pass without its value.

-- Returns a catalog.GrantedColumns for the current role. A captured row has no value for a virtual generated column.
CREATE OR REPLACE FUNCTION pgland.describe_granted_columns(target oid) RETURNS json LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT json_build_object('numbers', array_agg(attnum ORDER BY attnum), 'definitions', string_agg(concat_ws(' ',
      quote_ident(attname), format_type(atttypid, -1), 'COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attgenerated <> 'v' AND has_column_privilege(target, attnum, 'SELECT') HAVING count(*) > 0);
END $$;

-- Returns, for each row version, the elements of split_record for the columns of target with column_numbers.
CREATE OR REPLACE FUNCTION pgland.list_granted_fields(target oid, column_numbers smallint[], is_old boolean, after_number bigint) RETURNS SETOF text[]
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader oid := (SELECT to_regrole(quote_ident(role_name)) FROM pgland.executions WHERE transaction_id = pg_current_xact_id());
  names name[] := pgland.list_column_names(target, column_numbers);
BEGIN
  IF (pgland.can_role_see_all_rows(reader, target)
      AND true = ALL (SELECT has_column_privilege(reader, target, number, 'SELECT') FROM unnest(column_numbers) number)
      AND cardinality(column_numbers) > 0) IS NOT TRUE
  THEN
    RAISE 'the proposal''s role cannot read these columns of every row of %', target::regclass USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN QUERY
    WITH leaves AS MATERIALIZED (
      SELECT leaf, ARRAY(SELECT array_position(pgland.list_column_names(leaf, NULL), name) FROM unnest(names) name) AS positions
      FROM (SELECT DISTINCT leaf_oid FROM pgland.captured_rows
            WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number AND leaf_oid = ANY (pgland.list_descendants(target))) written (leaf))
    SELECT ARRAY(SELECT fields[position] FROM unnest(positions) position)
    FROM pgland.list_net_versions(is_old, after_number) JOIN leaves USING (leaf), pgland.split_record(image) fields;
END $$;

-- read_rows for the columns with column_numbers. The casts run as the proposal's role.
CREATE OR REPLACE FUNCTION pgland.read_granted_rows(target oid, column_numbers smallint[], is_old boolean, after_number bigint) RETURNS SETOF record
LANGUAGE plpgsql STABLE ROWS 1000000 SET array_nulls = on SET xmloption = content AS $$
BEGIN
  RETURN QUERY EXECUTE pg_catalog.format('SELECT %s FROM pgland.list_granted_fields($1, $2, $3, $4) fields', (
    SELECT pg_catalog.string_agg(pg_catalog.format('pgland.unquote_field(fields[%s])::%s', position, pg_catalog.format_type(atttypid, -1)), ', ' ORDER BY position)
    FROM pg_catalog.unnest(column_numbers) WITH ORDINALITY numbers (number, position) JOIN pg_catalog.pg_attribute ON attrelid = target AND attnum = number))
  USING target, column_numbers, is_old, after_number;
END $$;
