-- pg_upgrade can carry pgland into a major version whose catalogs it does not know. No server
-- connects to that version, so the event triggers only keep the application's DDL working there.

-- The versions are those of internal/base/postgres/version.go.
CREATE OR REPLACE FUNCTION pgland.is_supported_version() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('server_version_num')::integer / 10000 IN (17, 18);

-- Replaces handle_ddl_event on an unsupported version. It uses only documented commands, and ignores their errors.
--
-- A published table cannot become unlogged, and rejects UPDATE and DELETE once it has lost its replica identity.
-- `pgland init` of a release that supports the version restores the publications, and enrols the new tables.
CREATE OR REPLACE FUNCTION pgland.handle_unsupported_event(event_name text, command_tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('ALTER PUBLICATION %I DROP TABLE ONLY %s', pubname, prrelid::regclass) FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE event_name = 'ddl_command_start' AND command_tag = 'ALTER TABLE' AND pubname IN ('pgland_keyed', 'pgland_keyless')
      AND prrelid = ANY (nullif(current_setting('pgland.command_tables', true), '')::oid[])
    UNION ALL
    SELECT 'ALTER PUBLICATION pgland_keyed SET (publish = ''insert, truncate'')' FROM pg_publication
    WHERE event_name = 'ddl_command_end' AND pubname = 'pgland_keyed' AND pubupdate
  LOOP
    EXECUTE statement;
  END LOOP;
  PERFORM pgland.reject_key_share_ddl() WHERE event_name <> 'ddl_command_start';
EXCEPTION WHEN insufficient_privilege THEN
  RAISE;
WHEN OTHERS THEN
  NULL;
END $$;
