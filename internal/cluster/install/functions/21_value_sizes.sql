-- The sizes of values after decompression. PostgreSQL cannot be interrupted while it prints or processes one value.

-- Like octet_length, these read only a value's header. Each type has its own, because that of a fixed length has none.
CREATE OR REPLACE FUNCTION pgland.get_json_size(json) RETURNS integer LANGUAGE internal IMMUTABLE STRICT AS 'byteaoctetlen';
CREATE OR REPLACE FUNCTION pgland.get_jsonb_size(jsonb) RETURNS integer LANGUAGE internal IMMUTABLE STRICT AS 'byteaoctetlen';
CREATE OR REPLACE FUNCTION pgland.get_xml_size(xml) RETURNS integer LANGUAGE internal IMMUTABLE STRICT AS 'byteaoctetlen';
CREATE OR REPLACE FUNCTION pgland.get_array_size(anyarray) RETURNS integer LANGUAGE internal IMMUTABLE STRICT AS 'byteaoctetlen';

-- Returns an expression for the size of the variable-length values of row_expression, a row of target, without
-- the columns whose names omitted_names lists. A value of any other type than these counts with its stored size.
CREATE OR REPLACE FUNCTION pgland.format_row_size(target oid, row_expression text, omitted_names jsonb) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (
    SELECT concat('0::pg_catalog.int8', string_agg(format(' OPERATOR(pg_catalog.+) coalesce(%s(%s.%I), 0)',
      CASE WHEN t.oid = ANY ('{text, varchar, bpchar, bytea}'::regtype[]) THEN 'pg_catalog.octet_length'
           WHEN t.oid = ANY ('{json, jsonb, xml}'::regtype[]) THEN format('pgland.get_%s_size', typname)
           WHEN typsubscript = 'array_subscript_handler'::regproc THEN 'pgland.get_array_size'
           ELSE 'pg_catalog.pg_column_size' END, row_expression, attname), ''))
    FROM pg_attribute JOIN pg_type t ON t.oid = pg_basetype(atttypid)
    WHERE attrelid = target AND attnum > 0 AND attlen = -1 AND NOT attisdropped AND attgenerated <> 'v' AND (omitted_names ? attname) IS NOT TRUE);
END $$;
