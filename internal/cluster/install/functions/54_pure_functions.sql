-- A function is pure if it reads and writes no table, and its result depends only on its arguments and on settings.
-- pgland analyses SQL and PL/pgSQL itself. For a function in another language, it needs one of these assertions.

CREATE OR REPLACE FUNCTION pgland.is_pure_function(target oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN target >= 16384 AND EXISTS (
    SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      LEFT JOIN pg_depend ON classid = p.tableoid AND objid = p.oid AND deptype = 'e' LEFT JOIN pg_extension e ON e.oid = refobjid
    WHERE p.oid = target AND prokind = 'f' AND prorettype <> 'trigger'::regtype AND lanname NOT IN ('sql', 'plpgsql') AND (
      provolatile = 's' AND (extname IN ('citext', 'pg_trgm', 'unaccent') OR (extname, proname) IN (('postgis', 'st_asgeojson'), ('xml2', 'xml_valid')))
      OR EXISTS (SELECT FROM pgland.list_declarations('pure', target))));
END $$;

-- Analyses are cached by schema version, and a landing relies on that of its rehearsal.
CREATE OR REPLACE FUNCTION pgland.record_purity_change() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF 'pure' IN (OLD.kind, NEW.kind) THEN
    PERFORM pgland.record_schema_change();
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER record_purity_change AFTER INSERT OR UPDATE OR DELETE ON pgland.declarations FOR EACH ROW EXECUTE FUNCTION pgland.record_purity_change();
