-- Requirements and windows refer to their tables by OID, so that they follow a rename. A dump changes those OIDs.

-- Adds the present names of those tables to pgland.policy_table_names.
CREATE OR REPLACE FUNCTION pgland.record_policy_table_names() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO pgland.policy_table_names
  SELECT pgland.get_database_identity(), table_oid, identity
  FROM (SELECT unnest(table_oids) FROM pgland.approval_requirements UNION SELECT unnest(table_oids) FROM pgland.landing_windows) covered (table_oid),
    pg_identify_object('pg_class'::regclass, table_oid, 0)
  WHERE identity IS NOT NULL
  EXCEPT TABLE pgland.policy_table_names;
END $$;

-- Returns the tables that now have one of table_names, or a name that one of original_oids had in the database of pgland.origin.
CREATE OR REPLACE FUNCTION pgland.find_restored_tables(table_names text[], original_oids oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN array_remove(ARRAY(
    SELECT DISTINCT pgland.find_table_oid(name) FROM (
      SELECT unnest(array_remove(table_names, '*'))
      UNION SELECT table_name FROM pgland.policy_table_names JOIN pgland.origin USING (database_identity) WHERE table_oid = ANY (original_oids)) names (name)), NULL);
END $$;

-- Precedes pgland.reset_origin in the adoption of a restored database.
CREATE OR REPLACE FUNCTION pgland.rebind_policy_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.origin WHERE database_identity = pgland.get_database_identity()) THEN
    RETURN; -- A physical restore keeps the OIDs.
  END IF;
  UPDATE pgland.approval_requirements SET table_oids = pgland.find_restored_tables(tables, table_oids) WHERE table_oids <> '{}';
  UPDATE pgland.landing_windows SET table_oids = pgland.find_restored_tables(tables, table_oids) WHERE table_oids <> '{}';
  DELETE FROM pgland.policy_table_names;
  PERFORM pgland.record_policy_table_names();
END $$;

-- The tables that were renamed under an earlier version.
SELECT pgland.record_policy_table_names();
