-- Enrolment of tables.
--
-- Row triggers and publications are per leaf table. A row trigger on a partitioned table
-- would have to lock every partition at once, and a published partitioned table
-- makes UPDATE fail on each new partition that has no replica identity.

CREATE OR REPLACE FUNCTION pgland.is_user_schema(schema_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN NOT (pg_catalog.starts_with(schema_name, 'pg_') OR schema_name IN ('information_schema', 'pgland', 'pgland_shadow')
  OR pg_catalog.rtrim(schema_name, '0123456789') = 'pgland_shadow_');

-- An index with a generated column does not count. The change feed omits that
-- column, and PostgreSQL 18 then rejects UPDATE and DELETE on a published table.
CREATE OR REPLACE FUNCTION pgland.find_identity_index(target oid) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT i.indexrelid FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indrelid
    WHERE c.oid = target AND i.indisvalid AND i.indimmediate
      AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
      AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_attribute
        WHERE attrelid = target AND attnum = ANY (i.indkey[0:i.indnkeyatts - 1]) AND attgenerated <> ''));
END $$;

-- One row for each leaf table: what it has, and the coverage that it should have.
CREATE OR REPLACE VIEW pgland.enrolment AS
SELECT
  c.oid AS table_oid,
  format('%I.%I', n.nspname, c.relname) AS table_name,
  triggers.enabled_count = 2 AS is_enrolled,
  triggers.total_count > 0 AS has_triggers,
  triggers.has_disabled_trigger,
  CASE WHEN NOT publication.is_complete THEN 'none'
       WHEN publication.pubname = 'pgland_keyed' THEN 'keyed'
       WHEN publication.pubname = 'pgland_keyless' AND triggers.reports_keyless THEN 'keyless'
       ELSE 'none' END AS coverage,
  CASE WHEN c.relpersistence <> 'p' THEN 'none'
       WHEN pgland.find_identity_index(c.oid) IS NOT NULL THEN 'keyed'
       -- PostgreSQL 18 rejects UPDATE if a FULL identity has an unpublished generated column.
       WHEN c.relreplident = 'f' AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '') THEN 'keyed'
       ELSE 'keyless' END AS expected_coverage,
  publication.pubname AS publication_name
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
CROSS JOIN LATERAL (
  SELECT count(*) AS total_count,
         count(*) FILTER (WHERE tgenabled = 'A' AND tgname IN ('pgland_write', 'pgland_truncate')) AS enabled_count,
         count(*) FILTER (WHERE tgenabled = 'D') > 0 AS has_disabled_trigger,
         count(*) FILTER (WHERE tgenabled = 'A' AND starts_with(tgname, 'pgland_keyless')) = 2 AS reports_keyless
  FROM pg_trigger WHERE tgrelid = c.oid AND tgfoid = 'pgland.capture_row'::regproc) triggers
LEFT JOIN LATERAL (
  SELECT p.pubname, p.pubinsert AND p.pubtruncate AND (p.pubupdate AND p.pubdelete OR p.pubname = 'pgland_keyless')
           AND r.prqual IS NULL AND r.prattrs IS NULL AS is_complete
  FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
  WHERE r.prrelid = c.oid AND p.pubname IN ('pgland_keyed', 'pgland_keyless') LIMIT 1) publication ON true
WHERE c.relkind = 'r' AND pgland.is_user_schema(n.nspname);

-- Refers to pg_logical_emit_message by its OID, which disable_functions leaves to superusers.
CREATE OR REPLACE FUNCTION pgland.emit_keyless_message(table_oid oid, is_delete boolean) RETURNS pg_lsn LANGUAGE sql
RETURN pg_logical_emit_message(true, CASE WHEN is_delete THEN 'pgland.keyless_delete' ELSE 'pgland.keyless' END, table_oid::text);

-- The WHEN condition of a keyless table's triggers. Customers may lack the privilege to emit a message.
CREATE OR REPLACE FUNCTION pgland.report_keyless_write(table_oid oid, is_delete boolean) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  RETURN pgland.emit_keyless_message(table_oid, is_delete) IS NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland.create_trigger(target regclass, trigger_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE TRIGGER %1$I ' || CASE trigger_name
    WHEN 'pgland_write' THEN 'AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW WHEN (pgland.register_write())'
    -- It never fires. Its condition takes the ticket before the statement locks a row, which raises a hot row's
    -- throughput (journal/hot-row-capacity.md). The gate does not depend on it.
    WHEN 'pgland_update' THEN 'BEFORE UPDATE ON %2$s WHEN (pgland.register_write() IS NULL)'
    WHEN 'pgland_truncate' THEN 'BEFORE TRUNCATE ON %2$s WHEN (pgland.register_write())'
    WHEN 'pgland_keyless' THEN 'AFTER UPDATE ON %2$s FOR EACH ROW WHEN (pgland.report_keyless_write(OLD.tableoid, false))'
    WHEN 'pgland_keyless_delete' THEN 'AFTER DELETE ON %2$s FOR EACH ROW WHEN (pgland.report_keyless_write(OLD.tableoid, true))'
    END || ' EXECUTE FUNCTION pgland.capture_row(); ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER %1$I', trigger_name, target);
END $$;

-- Calls create_trigger for each of trigger_names. It creates none if ALTER TABLE rejects target, because a customer's transaction
-- has a pending trigger event or an open cursor on it. A keyless table's coverage is then 'none', as after DROP INDEX CONCURRENTLY.
CREATE OR REPLACE FUNCTION pgland.create_triggers_unless_in_use(target regclass, trigger_names name[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  PERFORM pgland.create_trigger(target, name) FROM unnest(trigger_names) name;
EXCEPTION WHEN object_in_use THEN
  IF pgland.is_runner() THEN
    RAISE;
  END IF;
END $$;

-- Returns the triggers of target that always fire and have a condition of create_trigger's.
CREATE OR REPLACE FUNCTION pgland.list_current_triggers(target oid) RETURNS name[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT tgname FROM pg_trigger t WHERE tgrelid = target AND tgenabled = 'A' AND EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = t.oid
      AND ARRAY[refobjid] <@ ARRAY[to_regproc('pgland.register_write'), to_regproc('pgland.report_keyless_write')]::oid[] OFFSET 0));

CREATE OR REPLACE FUNCTION pgland.list_expected_triggers(coverage text) RETURNS name[] LANGUAGE sql IMMUTABLE
RETURN '{pgland_write, pgland_update, pgland_truncate}'::name[] || CASE WHEN coverage = 'keyless' THEN '{pgland_keyless, pgland_keyless_delete}'::name[] END;

-- True if target is in pgland_keyed, and ALTER TABLE rejects it because a customer's transaction has
-- a pending trigger event or an open cursor on it. DROP INDEX removes the replica identity of such a table too.
CREATE OR REPLACE FUNCTION pgland.is_keyed_table_in_use(target regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  IF NOT pgland.is_runner() AND EXISTS (
    SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = target AND pubname = 'pgland_keyed')
  THEN
    EXECUTE format('ALTER TABLE ONLY %s RESET (pgland)', target);
  END IF;
  RETURN false;
EXCEPTION WHEN object_in_use THEN
  RETURN true;
END $$;

-- Makes target a member of publication_name, or of none if that is NULL, instead of
-- pgland's other publication. It writes the rows that ALTER PUBLICATION would. That
-- command locks the publication until the commit, so customers' transactions that
-- create tables would wait for each other, and could deadlock.
CREATE OR REPLACE FUNCTION pgland.set_publication(target regclass, publication_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  publication_oid oid;
BEGIN
  -- Either branch changes nothing, but locks the table and makes every session and change feed reload it.
  IF (CASE WHEN publication_name = 'pgland_keyless' THEN pgland.is_keyed_table_in_use(target) END) THEN
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', target);
    UPDATE pg_class SET reloptions = reloptions WHERE oid = target;
  ELSE
    EXECUTE format('ALTER TABLE ONLY %s RESET (pgland)', target);
  END IF;
  WITH removed AS (
    DELETE FROM pg_publication_rel r USING pg_publication p
    WHERE prrelid = target AND p.oid = prpubid AND pubname IN ('pgland_keyed', 'pgland_keyless') RETURNING r.oid)
  DELETE FROM pg_depend WHERE classid = 'pg_publication_rel'::regclass AND objid IN (TABLE removed);
  IF publication_name IS NOT NULL THEN
    -- pg_get_object_address takes a shared lock, which keeps the publication from being dropped.
    BEGIN
      publication_oid := objid FROM pg_get_object_address('publication', ARRAY[publication_name::text], '{}');
    EXCEPTION WHEN undefined_object THEN
      RETURN; -- pgland is being removed. The table's coverage stays 'none'.
    END;
    WITH added AS (
      INSERT INTO pg_publication_rel (oid, prpubid, prrelid)
      VALUES (pg_nextoid('pg_publication_rel', 'oid', 'pg_publication_rel_oid_index'), publication_oid, target) RETURNING oid, prpubid)
    INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
    SELECT 'pg_publication_rel'::regclass, added.oid, 0, refclassid, refobjid, 0, 'a'
    FROM added, LATERAL (VALUES ('pg_publication'::regclass, prpubid), ('pg_class', target::oid)) referenced (refclassid, refobjid);
  END IF;
END $$;

-- Gives a leaf table whatever it lacks. With adds_triggers false it only moves
-- the table out of a publication that would make its UPDATEs fail.
CREATE OR REPLACE FUNCTION pgland.enrol_table(target regclass, adds_triggers boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off SET client_min_messages = warning AS $$
DECLARE
  status pgland.enrolment := (SELECT e FROM pgland.enrolment e WHERE table_oid = target);
  expected_publication name := nullif('pgland_' || status.expected_coverage, 'pgland_none');
  missing_triggers name[];
BEGIN
  IF status.table_oid IS NULL THEN
    RETURN;
  END IF;
  -- A landing records the tables that it creates with its verdict.
  PERFORM pgland.record_schema_change(ARRAY[target::oid]) WHERE NOT pgland.is_runner();
  IF status.publication_name IS DISTINCT FROM expected_publication THEN
    PERFORM pgland.set_publication(target, expected_publication);
  END IF;
  IF adds_triggers THEN
    missing_triggers := ARRAY(
      SELECT name FROM unnest(pgland.list_expected_triggers(status.expected_coverage)) name WHERE name <> ALL (pgland.list_current_triggers(target)));
    -- The commit gate's triggers are never omitted.
    IF status.is_enrolled THEN
      PERFORM pgland.create_triggers_unless_in_use(target, missing_triggers);
    ELSE
      PERFORM pgland.create_trigger(target, name) FROM unnest(missing_triggers) name;
    END IF;
    IF status.expected_coverage <> 'keyless' AND status.publication_name = 'pgland_keyless' THEN
      EXECUTE format('DROP TRIGGER IF EXISTS pgland_keyless ON %1$s; DROP TRIGGER IF EXISTS pgland_keyless_delete ON %1$s', target);
    END IF;
  END IF;
END $$;

-- True for a partitioned table without pgland_update. A statement trigger fires only on the table that the statement names.
CREATE OR REPLACE FUNCTION pgland.lacks_update_trigger(target oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = target AND relkind = 'p' AND pgland.is_user_schema(nspname)
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'pgland_update')
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'));
END $$;
