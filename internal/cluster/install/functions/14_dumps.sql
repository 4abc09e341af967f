-- Keeps pg_dump working for roles that are not superusers.
--
-- pg_dump fails on a table that it cannot read. A role that can read every user
-- table, and so could dump the database before pgland was installed, therefore
-- becomes a member of a role that can read pgland's tables. Their sample rows show
-- it nothing new, and they hold no credential in a usable form.
--
-- A dump of the schema alone only locks each table, which the privilege INSERT permits. A role that
-- row security restricts therefore becomes a member of a role with that privilege.
-- The triggers of 98_table_guards.sql reject its inserts. A table without that trigger has no rows
-- to hide, and gets SELECT instead, which permits no lock that delays a landing.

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

-- Makes members the only members of group_role.
CREATE OR REPLACE FUNCTION pgland.set_members(group_role regrole, members oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT CASE WHEN member IS NULL THEN format('GRANT %s TO %I WITH INHERIT TRUE, SET FALSE', group_role, pg_get_userbyid(expected))
                ELSE format('REVOKE %s FROM %I', group_role, pg_get_userbyid(member)) END
    FROM unnest(members) expected FULL JOIN (SELECT member FROM pg_auth_members WHERE roleid = group_role) actual ON member = expected
    WHERE member IS NULL OR expected IS NULL
  LOOP
    BEGIN
      EXECUTE statement;
    EXCEPTION WHEN undefined_object THEN -- The role has been dropped meanwhile.
    END;
  END LOOP;
END $$;

-- The role exists only in a cluster that has needed it, because a dump names it.
CREATE OR REPLACE FUNCTION pgland.set_schema_dump_members(members oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  role_name text := pgland.get_dump_role() || '_schema';
  target regclass;
  privilege text;
BEGIN
  IF to_regrole(role_name) IS NULL THEN
    IF members IS NULL THEN
      RETURN;
    END IF;
    EXECUTE format('CREATE ROLE %I', role_name);
  END IF;
  FOR target, privilege IN
    SELECT c.oid, CASE WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'check_writer') OR relname = 'logins' THEN 'INSERT'
                       WHEN relname IN ('gate', 'gate_tickets', 'commit_tickets', 'deferred_tickets') THEN 'SELECT' END
    FROM pg_class c WHERE relkind IN ('r', 'p') AND pgland.is_installed_object(relnamespace, relname)
  LOOP
    CONTINUE WHEN has_table_privilege(role_name, target, privilege) IS NOT FALSE;
    EXECUTE format('GRANT %s ON %s TO %I', privilege, target, role_name);
  END LOOP;
  PERFORM pgland.set_members(role_name::regrole, members);
END $$;

CREATE OR REPLACE FUNCTION pgland.update_dump_members() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
  row_readers oid[];
  schema_readers oid[];
BEGIN
  IF session_user <> 'pgland' AND NOT current_setting('is_superuser')::boolean THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  WITH tables AS MATERIALIZED (
    SELECT * FROM pgland.list_dumped_tables()
  ), owners AS MATERIALIZED (
    SELECT relowner FROM tables UNION SELECT datdba FROM pg_database WHERE datname = current_database()
  ), bypassing_roles AS MATERIALIZED (
    -- A member inherits the dump role, but not BYPASSRLS.
    SELECT r.oid FROM pg_roles r WHERE rolbypassrls AND NOT EXISTS (
      SELECT FROM pg_roles m WHERE NOT m.rolbypassrls AND pg_has_role(m.oid, r.oid, 'USAGE') AND NOT pg_has_role(m.oid, r.oid, 'SET'))
  ), readers AS MATERIALIZED (
    SELECT r.oid, EXISTS (
      SELECT FROM tables
      WHERE relrowsecurity AND r.oid NOT IN (TABLE bypassing_roles) AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE'))) AS is_restricted
    FROM pg_roles r
    WHERE NOT starts_with(rolname, 'pgland') AND rolname <> 'pg_database_owner' -- PostgreSQL lets that role join no other.
      AND (NOT pg_has_role(r.oid, 'pg_read_all_data', 'USAGE') OR NOT (rolsuper OR rolbypassrls) AND EXISTS (SELECT FROM tables WHERE relrowsecurity))
      AND (r.oid IN (TABLE owners) OR r.oid >= 16384 AND EXISTS (TABLE tables))
      AND NOT EXISTS (
        SELECT FROM tables t WHERE has_table_privilege(r.oid, t.oid, 'SELECT') IS FALSE OR has_schema_privilege(r.oid, relnamespace, 'USAGE') IS FALSE))
  SELECT array_agg(oid) FILTER (WHERE NOT is_restricted), array_agg(oid) FILTER (WHERE is_restricted AND NOT pg_has_role(oid, 'pg_read_all_data', 'USAGE'))
  INTO row_readers, schema_readers FROM readers;
  PERFORM pgland.set_members(pgland.get_dump_role()::text::regrole, row_readers), pgland.set_schema_dump_members(schema_readers);
  PERFORM pgland.update_key_share_security();
END $$;

-- The only conversions of the key's type. A member of pg_read_all_data can select the key, but cannot call these.
CREATE OR REPLACE FUNCTION pgland.seal_key(key bytea) RETURNS gtsvector LANGUAGE internal STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION pgland.unseal_key(key gtsvector) RETURNS bytea LANGUAGE internal STABLE STRICT AS 'byteasend';

-- The credential for which a table stores seed.
CREATE OR REPLACE FUNCTION pgland.derive_secret(seed text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT encode(sha256(pgland.unseal_key(key) || sha256(convert_to(seed, 'UTF8'))), 'hex') FROM pgland.secret_key);
