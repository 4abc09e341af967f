-- A session keeps what it resolved when it compiled or planned a function: a variable's type, or a name
-- that a newer object now hides. Both can concern only a table whose name occurs in the function's source.

-- Is like get_session_version, but unchanged by DDL on a table that no function's source can name. The
-- result is NULL if the search for those names would take longer than a new session.
CREATE OR REPLACE FUNCTION pgland.get_stored_code_version() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  max_searched_bytes constant bigint := 50000000;
  -- The name of a table's array type is a truncated copy of the table's.
  prefix_length constant integer := 32;
  schema_oids oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname));
  sources text;
  has_escaped_names boolean;
  object_oids oid[];
BEGIN
  SELECT coalesce(array_agg(oid ORDER BY oid), '{}'), coalesce(string_agg(lower(prosrc COLLATE "C"), ' '), '') INTO object_oids, sources
  FROM pg_proc WHERE oid >= 16384 AND pronamespace = ANY (schema_oids);
  IF octet_length(sources) * (SELECT count(*) FROM pg_class WHERE relnamespace = ANY (schema_oids) AND relkind NOT IN ('i', 'I')) > max_searched_bytes THEN
    RETURN NULL;
  END IF;
  has_escaped_names := strpos(sources COLLATE "C", 'u&') > 0;
  object_oids := object_oids || ARRAY(
    SELECT oid FROM pg_class
    WHERE CASE WHEN relnamespace = ANY (schema_oids) AND relkind NOT IN ('i', 'I')
               THEN has_escaped_names OR ltrim(relname, 'abcdefghijklmnopqrstuvwxyz0123456789_') <> ''
                 OR strpos(sources COLLATE "C", left(relname, prefix_length)) > 0 END
    ORDER BY oid);
  RETURN concat_ws(' ', pgland.describe_login_inputs(), pgland.get_object_version(object_oids), hashtextextended(concat(object_oids, ARRAY(
    -- DROP TYPE changes no object's version.
    SELECT oid FROM pg_type WHERE typnamespace = ANY (schema_oids) AND typrelid = 0 AND (typtype <> 'b' OR typelem = 0) ORDER BY oid)), 0));
END $$;
