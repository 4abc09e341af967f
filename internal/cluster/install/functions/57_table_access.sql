-- Returns an auth.TableAccess for what the roles readers can together read of every row of target.
-- has_same_numbers is false if a dump can have renumbered its columns since the values were stored.
CREATE OR REPLACE FUNCTION pgland.describe_column_access(readers oid[], target oid, has_same_numbers boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF EXISTS (SELECT FROM unnest(readers) reader WHERE pgland.can_role_read_table(reader, target)) THEN
    RETURN (
      SELECT jsonb_build_object('is_complete', true, 'column_numbers', jsonb_object_agg(attname, attnum) FILTER (WHERE NOT attisdropped),
        'dropped_numbers', CASE WHEN has_same_numbers THEN coalesce(jsonb_agg(attnum) FILTER (WHERE attisdropped), '[]') END)
      FROM pg_attribute WHERE attrelid = target AND attnum > 0);
  END IF;
  RETURN jsonb_build_object('column_numbers', (
    SELECT jsonb_object_agg(attname, attnum) FROM unnest(readers) reader, pg_attribute
    WHERE attrelid = target AND attnum > 0 AND pgland.can_role_see_all_rows(reader, target) AND has_column_privilege(reader, target, attnum, 'SELECT')));
END $$;

-- Returns for each of qualified_names what viewer can now read of that table, also by SET ROLE to proposal_role. It grants nothing
-- for a name that meant another table in a rehearsal of proposal: in the last one if its element of are_landed is true, and otherwise in any.
CREATE OR REPLACE FUNCTION pgland.list_table_access(proposal text, proposal_role name, viewer name, qualified_names text[], are_landed boolean[]) RETURNS jsonb[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  viewer_oid oid := to_regrole(quote_ident(viewer));
  role_oid oid := to_regrole(quote_ident(proposal_role));
  -- The margin covers a transaction that had dropped a column, and not yet committed.
  earliest_drop timestamptz := (SELECT submitted_at - interval '1 day' FROM pgland.proposals WHERE id = proposal);
  readers oid[] := CASE WHEN role_oid <> viewer_oid AND pg_has_role(viewer_oid, role_oid, 'SET') THEN ARRAY[viewer_oid, role_oid] ELSE ARRAY[viewer_oid] END;
BEGIN
  RETURN ARRAY(
    WITH rehearsed AS MATERIALIZED (
      SELECT number, report -> 'table_oids' AS table_oids, report ->> 'database_identity' AS identity FROM pgland.rehearsals WHERE proposal_id = proposal)
    SELECT CASE WHEN EXISTS (
      SELECT FROM rehearsed
      WHERE CASE WHEN table_oids ? name AND (table_oids ->> name)::oid IS DISTINCT FROM table_oid
                 THEN (NOT is_landed OR number = (SELECT max(number) FROM rehearsed)) AND identity = pgland.get_database_identity() END)
      -- A dump renumbers the columns, so nothing tells which stored one was dropped.
      OR has_same_numbers IS FALSE AND has_recent_drop
      THEN '{}' ELSE pgland.describe_column_access(readers, table_oid, has_same_numbers) || jsonb_build_object('has_recent_drop', has_recent_drop) END
    FROM unnest(qualified_names, are_landed) WITH ORDINALITY listed (name, is_landed, position), pgland.find_table_oid(name) table_oid,
      (SELECT bool_and(identity = pgland.get_database_identity()) FROM rehearsed) original (has_same_numbers),
      LATERAL (SELECT EXISTS (
        SELECT FROM pgland.column_drops WHERE (schema_name, table_name) = ((parse_ident(name))[1], (parse_ident(name))[2]) AND dropped_at > earliest_drop)) drops (has_recent_drop)
    ORDER BY position);
END $$;
