-- Keeps pg_dump working for roles that are not superusers.
--
-- pg_dump fails on a table that it cannot read. A role that can read every user
-- table, and so could dump the database before pgland was installed, therefore
-- becomes a member of a role that can read pgland's tables. Their sample rows show
-- it nothing new, and they hold no credential in a usable form.

-- Roles are shared by the databases of a cluster, so each database has its own.
-- A membership, unlike a privilege, does not keep its holder from being dropped.
CREATE OR REPLACE FUNCTION pgland.get_dump_role() RETURNS name LANGUAGE sql STABLE
RETURN (SELECT 'pgland_dump_' || oid FROM pg_database WHERE datname = current_database());

-- The user's tables whose rows pg_dump reads. It reads no partitioned table, and omits those of extensions.
CREATE OR REPLACE FUNCTION pgland.list_dumped_tables()
RETURNS TABLE (oid oid, relnamespace oid, relowner oid, relrowsecurity boolean, relforcerowsecurity boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY
    SELECT c.oid, c.relnamespace, c.relowner, c.relrowsecurity, c.relforcerowsecurity FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE relkind = 'r' AND pgland.is_user_schema(nspname)
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e');
END $$;

CREATE OR REPLACE FUNCTION pgland.update_dump_members() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
  dump_role regrole := pgland.get_dump_role()::text::regrole;
  statement text;
BEGIN
  IF session_user <> 'pgland' AND NOT current_setting('is_superuser')::boolean THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  FOR statement IN
    WITH tables AS MATERIALIZED (
      SELECT * FROM pgland.list_dumped_tables()
    ), owners AS MATERIALIZED (
      SELECT relowner FROM tables UNION SELECT datdba FROM pg_database WHERE datname = current_database()
    ), bypassing_roles AS MATERIALIZED (
      -- A member inherits the dump role, but not BYPASSRLS.
      SELECT r.oid FROM pg_roles r WHERE rolbypassrls AND NOT EXISTS (
        SELECT FROM pg_roles m WHERE NOT m.rolbypassrls AND pg_has_role(m.oid, r.oid, 'USAGE') AND NOT pg_has_role(m.oid, r.oid, 'SET'))
    ), readers AS (
      SELECT r.oid FROM pg_roles r
      WHERE NOT starts_with(rolname, 'pgland')
        AND (NOT pg_has_role(r.oid, 'pg_read_all_data', 'USAGE') OR NOT (rolsuper OR rolbypassrls) AND EXISTS (SELECT FROM tables WHERE relrowsecurity))
        AND (r.oid IN (TABLE owners) OR r.oid >= 16384 AND EXISTS (TABLE tables))
        AND NOT EXISTS (
          SELECT FROM tables t WHERE has_table_privilege(r.oid, t.oid, 'SELECT') IS FALSE
            OR has_schema_privilege(r.oid, relnamespace, 'USAGE') IS FALSE
            OR relrowsecurity AND r.oid NOT IN (TABLE bypassing_roles) AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE'))))
    SELECT CASE WHEN member IS NULL THEN format('GRANT %s TO %s WITH INHERIT TRUE, SET FALSE', dump_role, readers.oid::regrole)
                ELSE format('REVOKE %s FROM %s', dump_role, member::regrole) END
    FROM readers FULL JOIN (SELECT member FROM pg_auth_members WHERE roleid = dump_role) members ON member = readers.oid
    WHERE member IS NULL OR readers.oid IS NULL
  LOOP
    EXECUTE statement;
  END LOOP;
  PERFORM pgland.update_key_share_security();
END $$;

-- The only conversions of the key's type. A member of pg_read_all_data can select the key, but cannot call these.
CREATE OR REPLACE FUNCTION pgland.seal_key(key bytea) RETURNS gtsvector LANGUAGE internal STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION pgland.unseal_key(key gtsvector) RETURNS bytea LANGUAGE internal STABLE STRICT AS 'byteasend';

-- The credential for which a table stores seed.
CREATE OR REPLACE FUNCTION pgland.derive_secret(seed text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT encode(sha256(pgland.unseal_key(key) || sha256(convert_to(seed, 'UTF8'))), 'hex') FROM pgland.secret_key);
