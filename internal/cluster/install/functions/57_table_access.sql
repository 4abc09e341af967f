-- Returns for each of qualified_names whether reader can now read every row and column of that table. It is false for a name
-- that meant another table in a rehearsal of proposal: in the last one if its element of are_landed is true, and otherwise in any.
CREATE OR REPLACE FUNCTION pgland.check_table_access(proposal text, reader name, qualified_names text[], are_landed boolean[]) RETURNS boolean[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  reader_oid oid := to_regrole(quote_ident(reader));
BEGIN
  RETURN ARRAY(
    WITH rehearsed AS MATERIALIZED (
      SELECT number, report -> 'table_oids' AS table_oids, report ->> 'database_identity' AS identity FROM pgland.rehearsals WHERE proposal_id = proposal)
    SELECT pgland.can_role_read_table(reader_oid, table_oid) AND NOT EXISTS (
      SELECT FROM rehearsed
      WHERE CASE WHEN table_oids ? name AND (table_oids ->> name)::oid IS DISTINCT FROM table_oid
                 THEN (NOT is_landed OR number = (SELECT max(number) FROM rehearsed)) AND identity = pgland.get_database_identity() END)
    FROM unnest(qualified_names, are_landed) WITH ORDINALITY listed (name, is_landed, position), pgland.find_table_oid(name) table_oid
    ORDER BY position);
END $$;
