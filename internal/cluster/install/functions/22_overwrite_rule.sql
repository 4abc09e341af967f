-- What the overwrite rule reads, at the end of a rehearsal, of the rows that it did not write.
--
-- These functions run as the proposal's role. With row_security = off, a query fails instead of evaluating a policy.
-- 22_record_text.sql gives those that print values the settings that fix their text.

-- Returns target as a FROM item that has its partitions, but not the tables that inherit from it.
CREATE OR REPLACE FUNCTION pgland.format_own_rows_source(target oid) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || oid::regclass::text FROM pg_class WHERE oid = target);

-- True if target has at most row_limit rows, and column_name is NULL in each that the current transaction has not written.
CREATE OR REPLACE FUNCTION pgland.has_only_own_values(target oid, column_name text, row_limit bigint, OUT is_proven boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off SET jit = off AS $$
BEGIN
  EXECUTE format($query$
    SELECT coalesce(sum(row_count) <= $1 AND bool_and(CASE WHEN has_value THEN pgland.is_own_version(writer_id) ELSE true END), true)
    FROM (SELECT writer_id, count(*) AS row_count, count(value) > 0 AS has_value
          FROM (SELECT xmin AS writer_id, %I AS value FROM %s LIMIT $1 + 1) versions GROUP BY 1) writers
    $query$, column_name, pgland.format_own_rows_source(target))
  INTO is_proven USING row_limit;
EXCEPTION WHEN insufficient_privilege THEN
  is_proven := false;
END $$;

-- Returns the record of column_names of each row of target that meets condition, and that the current transaction has not written.
-- It returns one NULL instead if over row_limit rows meet condition, or if it would return over key_limit records.
CREATE OR REPLACE FUNCTION pgland.list_unwritten_keys(target oid, column_names text[], condition text, row_limit bigint, key_limit bigint) RETURNS SETOF text
LANGUAGE plpgsql SET row_security = off SET jit = off AS $$
DECLARE
  source text := format('%s WHERE (%s)', pgland.format_own_rows_source(target), condition);
  is_listed boolean;
  own_ids xid[];
BEGIN
  EXECUTE format('SELECT count(*) <= $1 FROM (SELECT FROM %s LIMIT $1 + 1) versions', source) INTO is_listed USING row_limit;
  IF is_listed THEN
    EXECUTE format($query$
      SELECT coalesce(sum(row_count) FILTER (WHERE NOT is_own), 0) <= $1, coalesce(array_agg(writer_id) FILTER (WHERE is_own), '{}')
      FROM (SELECT xmin AS writer_id, pgland.is_own_version(xmin) AS is_own, count(*) AS row_count FROM %s GROUP BY 1) writers
      $query$, source)
    INTO is_listed, own_ids USING key_limit;
  END IF;
  IF is_listed THEN
    RETURN QUERY EXECUTE format('SELECT textin(record_out(ROW(%s))) FROM %s AND xmin <> ALL ($1)',
      (SELECT string_agg(quote_ident(name), ', ') FROM unnest(column_names) name), source) USING own_ids;
  ELSE
    RETURN NEXT NULL;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN NEXT NULL;
END $$;

-- True if the planner's cost for finding the rows of target that meet condition is at most half of row_limit. That allows a scan of about 20 times as many rows.
CREATE OR REPLACE FUNCTION pgland.is_search_cheap(target oid, condition text, row_limit bigint) RETURNS boolean
LANGUAGE plpgsql SET row_security = off SET jit = off AS $$
DECLARE
  plan json;
BEGIN
  EXECUTE format('EXPLAIN (FORMAT JSON) SELECT xmin FROM %s WHERE (%s)', pgland.format_own_rows_source(target), condition) INTO plan;
  RETURN (plan -> 0 -> 'Plan' ->> 'Total Cost')::float8 <= row_limit / 2;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN -- condition can be from code that never ran.
  RETURN false;
END $$;

-- Returns the text of the greatest value of column_name, which an index begins with, in the rows that the current transaction has not written, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_greatest_unwritten_value(target oid, column_name text, OUT greatest_value text)
LANGUAGE plpgsql SET row_security = off SET jit = off AS $$
BEGIN
  EXECUTE format($query$
    SELECT format('%%s', %1$I) FROM %2$s source WHERE %1$I IS NOT NULL AND NOT pgland.is_own_version(xmin) ORDER BY source.%1$I DESC LIMIT 1
    $query$, column_name, pgland.format_own_rows_source(target))
  INTO greatest_value;
EXCEPTION WHEN insufficient_privilege THEN
  greatest_value := NULL;
END $$;
