-- Keeps stored rows from a member of pg_read_all_data to which row security applies.
--
-- Only row security stops such a role, so pgland.key_share has it while any user table
-- does. pg_dump fails on such a table unless it acts as its owner, so the dump role then
-- owns it. The two guards below leave that owner nothing but reading.
-- journal/row-values.md has the options.

-- With an empty result instead, pg_dump --enable-row-security would silently omit the key.
CREATE OR REPLACE FUNCTION pgland.reject_key_share_read() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'role "%" cannot read pgland''s encryption key, because row security applies to it', current_user
    USING ERRCODE = 'insufficient_privilege', HINT = 'Dump the database as a role with BYPASSRLS, or without the schema pgland.';
END $$;

ALTER POLICY pgland_service ON pgland.key_share USING (CASE WHEN current_user = 'pgland' THEN true ELSE pgland.reject_key_share_read() END);

CREATE OR REPLACE FUNCTION pgland.update_key_share_security() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off SET lock_timeout = '100ms' AS $$
DECLARE
  has_row_security boolean := EXISTS (SELECT FROM pgland.list_dumped_tables() WHERE relrowsecurity);
  expected_owner regrole := CASE WHEN has_row_security THEN pgland.get_dump_role()::text::regrole
                                 ELSE (SELECT nspowner FROM pg_namespace WHERE nspname = 'pgland') END;
BEGIN
  IF (SELECT (relrowsecurity, relowner) <> (has_row_security, expected_owner) FROM pg_class WHERE oid = 'pgland.key_share'::regclass) THEN
    EXECUTE format('ALTER TABLE pgland.key_share OWNER TO %s, %s ROW LEVEL SECURITY;
                    REVOKE ALL ON pgland.key_share FROM %3$I; GRANT SELECT ON pgland.key_share TO %3$I',
      expected_owner, CASE WHEN has_row_security THEN 'ENABLE' ELSE 'DISABLE' END, pgland.get_dump_role());
  END IF;
EXCEPTION WHEN lock_not_available THEN
  NULL; -- A dump is running. The next call tries again.
END $$;

CREATE OR REPLACE FUNCTION pgland.reject_key_share_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'pgland.key_share cannot be changed' USING ERRCODE = 'insufficient_privilege';
END $$;

CREATE TRIGGER reject_write BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON pgland.key_share EXECUTE FUNCTION pgland.reject_key_share_write();
ALTER TABLE pgland.key_share ENABLE ALWAYS TRIGGER reject_write;

-- Ends each DDL command. A command that changes a table, or attaches code to it, keeps one of these locks, or leaves
-- a row in the catalogs below. The lock SHARE UPDATE EXCLUSIVE shows nothing, because ANALYZE takes it too.
CREATE OR REPLACE FUNCTION pgland.reject_key_share_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target oid := to_regclass('pgland.key_share');
BEGIN
  -- Only an owner has the grant option. That test is also right under an old snapshot.
  IF current_setting('is_superuser')::boolean
    OR has_table_privilege(to_regrole(pgland.get_dump_role()), target, 'SELECT WITH GRANT OPTION') IS NOT TRUE
    AND (SELECT rolsuper FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = target)
  THEN
    RETURN;
  ELSIF target IS NULL
    -- A restore without privileges leaves relacl NULL, which no REVOKE does.
    OR (CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = target AND relacl IS NOT NULL) THEN NOT has_table_privilege('pgland', target, 'SELECT') END)
    OR EXISTS (
    SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = target AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock', 'ShareUpdateExclusiveLock'))
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'share' AND attstattarget IS DISTINCT FROM 0)
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = target) OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = target)
  THEN
    RAISE 'pgland.key_share cannot be changed' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;
