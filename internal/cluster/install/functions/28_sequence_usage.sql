-- Counts the remaining values of the sequences that have one of names, which are those of footprint.SessionUse, or with includes_columns
-- of all that fill a column of table_oids. A name that such a sequence has denotes no other one. It omits those that cycle. See internal/engine/landing/sequence_budget.go.
CREATE OR REPLACE FUNCTION pgland.count_remaining_values(names text[], table_oids oid[], includes_columns boolean)
RETURNS TABLE (sequence_name text, remaining_count numeric)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET lock_timeout = '1s'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  RETURN QUERY
    WITH columns AS (
      SELECT refobjid AS sequence_oid
      FROM pg_attrdef d JOIN pg_depend ON classid = d.tableoid AND objid = d.oid AND refclassid = 'pg_class'::regclass WHERE adrelid = ANY (table_oids)
      UNION ALL
      SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = ANY (table_oids) AND deptype = 'i'),
    selected AS MATERIALIZED (
      SELECT s AS definition, s.* FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid
      WHERE relpersistence <> 't' AND NOT seqcycle
        AND (lower(btrim(split_part(relname, '.', -1), '" ')) = ANY (names) OR includes_columns AND seqrelid IN (TABLE columns))
        AND (seqrelid IN (TABLE columns) OR relname NOT IN (SELECT relname FROM columns JOIN pg_class ON oid = sequence_oid)))
    SELECT seqrelid::regclass::text, floor((CASE WHEN seqincrement < 0 THEN seqmin ELSE least(seqmax, (
        SELECT min(max_value)
        FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum,
          LATERAL (SELECT CASE pg_basetype(atttypid) WHEN 'smallint'::regtype THEN 0x7fff WHEN 'integer'::regtype THEN 0x7fffffff END) limits (max_value)
        WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid AND (adrelid = ANY (table_oids) OR max_value >= pgland.get_sequence_position(definition)))) END - pgland.get_sequence_position(definition)) / seqincrement)
    FROM selected;
END $$;

-- Names the sequences that this transaction has used, as count_remaining_values does. Their locks outlast a rolled-back subtransaction.
CREATE OR REPLACE FUNCTION pgland.list_used_sequences() RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT seqrelid::regclass::text FROM pg_lock_status() JOIN pg_sequence ON seqrelid = relation WHERE pid = pg_backend_pid());
END $$;
