-- Requirements and windows refer to their tables by OID, so that they follow a rename. A dump changes those OIDs.

CREATE OR REPLACE FUNCTION pgland.has_foreign_oids() RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pgland.origin WHERE database_identity <> pgland.get_database_identity());
END $$;

-- Adds to pgland.policy_table_names the present names of those tables, and of each table that has had a name which a policy lists, or which such a table has had.
-- has_valid_oids is false from the restore of a dump until its adoption, while the policies have the OIDs of the other database.
CREATE OR REPLACE FUNCTION pgland.record_policy_table_names(has_valid_oids boolean DEFAULT NOT pgland.has_foreign_oids()) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  current_identity text := pgland.get_database_identity();
BEGIN
  INSERT INTO pgland.policy_table_names
  WITH policies AS (SELECT tables, table_oids FROM pgland.approval_requirements UNION ALL SELECT tables, table_oids FROM pgland.landing_windows),
  named (table_oid, listed_name) AS (
    SELECT pgland.find_table_oid(name), name FROM policies, unnest(array_remove(tables, '*')) name
    UNION SELECT pgland.find_table_oid(table_name), listed_name FROM pgland.policy_table_names WHERE listed_name IS NOT NULL
    UNION SELECT table_oid, listed_name FROM pgland.policy_table_names WHERE listed_name IS NOT NULL AND database_identity = current_identity),
  covered (table_oid, listed_name) AS (
    TABLE named
    -- An earlier version did not record under which name a renamed table was listed.
    UNION SELECT policy_oid, unnest(array_remove(tables, '*')) FROM policies, unnest(table_oids) policy_oid
    WHERE has_valid_oids AND NOT EXISTS (SELECT FROM named WHERE table_oid = policy_oid AND listed_name = ANY (tables)))
  SELECT current_identity, table_oid, identity, listed_name FROM covered, pg_identify_object('pg_class'::regclass, table_oid, 0)
  WHERE identity IS NOT NULL
  EXCEPT TABLE pgland.policy_table_names;
END $$;

-- Returns the tables that now have one of table_names, or a name that their holders or one of original_oids had in the database of pgland.origin.
CREATE OR REPLACE FUNCTION pgland.find_restored_tables(table_names text[], original_oids oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN array_remove(ARRAY(
    SELECT DISTINCT pgland.find_table_oid(name) FROM (
      SELECT unnest(array_remove(table_names, '*'))
      UNION SELECT table_name FROM pgland.policy_table_names JOIN pgland.origin USING (database_identity)
      WHERE table_oid = ANY (original_oids) OR listed_name = ANY (table_names)) names (name)), NULL);
END $$;

-- Precedes pgland.reset_origin in the adoption of a restored database.
CREATE OR REPLACE FUNCTION pgland.rebind_policy_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.origin WHERE database_identity = pgland.get_database_identity()) THEN
    RETURN; -- A physical restore keeps the OIDs.
  END IF;
  UPDATE pgland.approval_requirements SET table_oids = pgland.find_restored_tables(tables, table_oids) WHERE table_oids <> '{}';
  UPDATE pgland.landing_windows SET table_oids = pgland.find_restored_tables(tables, table_oids) WHERE table_oids <> '{}';
  PERFORM pgland.record_policy_table_names(true);
  DELETE FROM pgland.policy_table_names WHERE database_identity <> pgland.get_database_identity();
END $$;

-- The tables that were renamed under an earlier version.
SELECT pgland.record_policy_table_names();
