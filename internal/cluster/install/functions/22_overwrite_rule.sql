-- What the overwrite rule reads, at the end of a rehearsal, of the rows that it did not write.
--
-- These functions run as the proposal's role. With row_security = off, a query fails instead of evaluating a policy.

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
