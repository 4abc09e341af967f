-- What package footprint needs in a runner's session.

-- Keeps system catalogs unchanged until the transaction ends. Their writers do not pass the gate.
CREATE OR REPLACE FUNCTION pgland.lock_catalogs(secret text, catalog_names text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  catalog_name text;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOREACH catalog_name IN ARRAY catalog_names LOOP
    -- A reader of a large object takes ROW EXCLUSIVE too, so two holders of SHARE would deadlock.
    EXECUTE format('LOCK TABLE pg_catalog.%I IN %s MODE NOWAIT', catalog_name,
                   CASE catalog_name WHEN 'pg_largeobject' THEN 'SHARE ROW EXCLUSIVE' ELSE 'SHARE' END);
  END LOOP;
END $$;
