-- Descriptions of tables, and who may read them.

CREATE OR REPLACE FUNCTION pgland.list_descendants(target oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE descendants (oid) AS (
      SELECT target UNION SELECT inhrelid FROM descendants JOIN pg_catalog.pg_inherits ON inhparent = descendants.oid)
    SELECT oid FROM descendants);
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

-- True if reader may see every row and column of target.
CREATE OR REPLACE FUNCTION pgland.can_role_read_table(reader oid, target oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_roles r, pg_class c
    WHERE r.oid = reader AND c.oid = target
      AND has_schema_privilege(r.oid, c.relnamespace, 'USAGE') AND has_table_privilege(r.oid, c.oid, 'SELECT')
      AND (NOT c.relrowsecurity OR r.rolbypassrls
           OR (NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE'))));
END $$;

-- can_role_read_table without the privilege SELECT, which can also be granted by column.
CREATE OR REPLACE FUNCTION pgland.can_role_see_all_rows(reader oid, target oid) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
  SELECT FROM pg_roles r, pg_class c
  WHERE r.oid = reader AND c.oid = target AND has_schema_privilege(r.oid, c.relnamespace, 'USAGE')
    AND (NOT c.relrowsecurity OR r.rolbypassrls OR (NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE'))));

-- can_role_read_table for the role of the current execution.
CREATE OR REPLACE FUNCTION pgland.can_read_table(target oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN pgland.can_role_read_table(
    (SELECT to_regrole(quote_ident(role_name)) FROM pgland.executions WHERE transaction_id = pg_current_xact_id()), target);
END $$;

CREATE OR REPLACE FUNCTION pgland.list_readable_tables(candidates oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE SECURITY DEFINER
BEGIN ATOMIC
  SELECT candidate FROM unnest(candidates) candidate WHERE pgland.can_read_table(candidate);
END;

-- The name by which reports, rules and evidence refer to a table, under any settings.
CREATE OR REPLACE FUNCTION pgland.format_table_name(schema_name name, table_name name) RETURNS text
LANGUAGE sql STABLE SET quote_all_identifiers = off
RETURN format('%I.%I', schema_name, table_name);
