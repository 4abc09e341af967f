-- True for an object that a migration or a function file creates. An object that is
-- created at run time, such as a staging job's, has a number in its name: log_7_16384.
CREATE OR REPLACE FUNCTION pgland.is_installed_object(schema_oid oid, object_name name) RETURNS boolean LANGUAGE sql STABLE
RETURN btrim(schema_oid::regnamespace::text, '"') IN ('pgland', 'pgland_shadow') AND object_name !~ '_[0-9]+(_|$)';
