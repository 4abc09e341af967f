-- Enrolment of tables, and the event triggers that follow schema changes.
--
-- Triggers and publications are per leaf table. A trigger on a partitioned table
-- would have to lock every partition at once, and a published partitioned table
-- makes UPDATE fail on each new partition that has no replica identity.

CREATE PUBLICATION pgland_keyed;
CREATE PUBLICATION pgland_keyless WITH (publish = 'insert, truncate');

CREATE FUNCTION pgland.is_user_schema(schema_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN NOT (pg_catalog.starts_with(schema_name, 'pg_') OR pg_catalog.starts_with(schema_name, 'pgland_shadow') OR schema_name IN ('information_schema', 'pgland'));

-- An index with a generated column does not count. The change feed omits that
-- column, and PostgreSQL 18 then rejects UPDATE and DELETE on a published table.
CREATE FUNCTION pgland.find_identity_index(target oid) RETURNS oid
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
CREATE VIEW pgland.enrolment AS
SELECT
  c.oid AS table_oid,
  format('%I.%I', n.nspname, c.relname) AS table_name,
  triggers.enabled_count = 2 AS is_enrolled,
  triggers.total_count > 0 AS has_triggers,
  triggers.has_disabled_trigger,
  CASE WHEN publication.pubname = 'pgland_keyed' THEN 'keyed'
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
         count(*) FILTER (WHERE tgenabled = 'A' AND tgname <> 'pgland_keyless') AS enabled_count,
         count(*) FILTER (WHERE tgenabled = 'D') > 0 AS has_disabled_trigger,
         count(*) FILTER (WHERE tgenabled = 'A' AND tgname = 'pgland_keyless') > 0 AS reports_keyless
  FROM pg_trigger WHERE tgrelid = c.oid AND tgfoid = 'pgland.capture_row'::regproc) triggers
LEFT JOIN LATERAL (
  SELECT p.pubname FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
  WHERE r.prrelid = c.oid AND p.pubname IN ('pgland_keyed', 'pgland_keyless') LIMIT 1) publication ON true
WHERE c.relkind = 'r' AND pgland.is_user_schema(n.nspname);
GRANT SELECT ON pgland.enrolment TO PUBLIC;

CREATE FUNCTION pgland.create_trigger(target regclass, trigger_name name, events text, condition text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = trigger_name) THEN
    EXECUTE format('CREATE TRIGGER %I %s ON %s %s EXECUTE FUNCTION pgland.capture_row()', trigger_name, events, target, condition);
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = trigger_name AND tgenabled <> 'A') THEN
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', target, trigger_name);
  END IF;
END $$;

-- Makes target a member of publication_name, or of none if that is NULL, instead of
-- pgland's other publication. It writes the rows that ALTER PUBLICATION would. That
-- command locks the publication until the commit, so customers' transactions that
-- create tables would wait for each other, and could deadlock.
CREATE FUNCTION pgland.set_publication(target regclass, publication_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET pgland.is_enrolling = on AS $$
BEGIN
  -- This changes nothing, but locks the table and makes every session and change feed reload it.
  EXECUTE format('ALTER TABLE ONLY %s RESET (pgland)', target);
  WITH removed AS (
    DELETE FROM pg_publication_rel r USING pg_publication p
    WHERE prrelid = target AND p.oid = prpubid AND pubname IN ('pgland_keyed', 'pgland_keyless') RETURNING r.oid)
  DELETE FROM pg_depend WHERE classid = 'pg_publication_rel'::regclass AND objid IN (TABLE removed);
  IF publication_name IS NOT NULL THEN
    -- pg_get_object_address takes a shared lock, which keeps the publication from being dropped.
    WITH added AS (
      INSERT INTO pg_publication_rel (oid, prpubid, prrelid)
      SELECT pg_nextoid('pg_publication_rel', 'oid', 'pg_publication_rel_oid_index'), objid, target
      FROM pg_get_object_address('publication', ARRAY[publication_name::text], '{}') RETURNING oid, prpubid)
    INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
    SELECT 'pg_publication_rel'::regclass, added.oid, 0, refclassid, refobjid, 0, 'a'
    FROM added, LATERAL (VALUES ('pg_publication'::regclass, prpubid), ('pg_class', target::oid)) referenced (refclassid, refobjid);
  END IF;
END $$;

-- Gives a leaf table whatever it lacks. With adds_triggers false it only moves
-- the table out of a publication that would make its UPDATEs fail.
CREATE FUNCTION pgland.enrol_table(target regclass, adds_triggers boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET pgland.is_enrolling = on SET client_min_messages = warning AS $$
DECLARE
  status pgland.enrolment := (SELECT e FROM pgland.enrolment e WHERE table_oid = target);
  expected_publication name := nullif('pgland_' || status.expected_coverage, 'pgland_none');
BEGIN
  IF status.table_oid IS NULL THEN
    RETURN;
  END IF;
  IF status.publication_name IS DISTINCT FROM expected_publication THEN
    PERFORM pgland.set_publication(target, expected_publication);
  END IF;
  IF adds_triggers THEN
    PERFORM pgland.create_trigger(target, 'pgland_write', 'AFTER INSERT OR UPDATE OR DELETE', 'FOR EACH ROW WHEN (pgland.register_write())');
    PERFORM pgland.create_trigger(target, 'pgland_truncate', 'BEFORE TRUNCATE', 'WHEN (pgland.is_runner())');
    IF status.expected_coverage = 'keyless' THEN
      PERFORM pgland.create_trigger(target, 'pgland_keyless', 'AFTER UPDATE OR DELETE',
        $sql$FOR EACH ROW WHEN (pg_logical_emit_message(true, 'pgland.keyless', OLD.tableoid::text) IS NULL)$sql$);
    ELSIF status.publication_name = 'pgland_keyless' THEN
      EXECUTE format('DROP TRIGGER IF EXISTS pgland_keyless ON %s', target);
    END IF;
  END IF;
END $$;

-- Each schema change adds a row, so that two of them never wait for each other.
-- The leader merges rows and keeps their sum.
CREATE TABLE pgland.schema_changes (change_count bigint NOT NULL);

CREATE FUNCTION pgland.count_schema_changes() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT coalesce(sum(change_count), 0) FROM pgland.schema_changes);

-- Every execution calls this, so none runs without pgland's own triggers. No event
-- reports that an event trigger was disabled.
CREATE FUNCTION pgland.get_schema_version() RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT count(*) FROM pg_event_trigger WHERE evtfoid = 'pgland.handle_ddl_event'::regproc AND evtenabled = 'A') < 3
    OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.commit_tickets'::regclass AND tgenabled = 'A')
  THEN
    RAISE 'a trigger that detects schema changes or fences commits is disabled or missing: run `pgland doctor`' USING ERRCODE = 'PL002';
  END IF;
  RETURN pgland.count_schema_changes();
END $$;

CREATE FUNCTION pgland.record_schema_change() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO pgland.schema_changes VALUES (1);
  PERFORM pg_logical_emit_message(true, 'pgland.schema', ''), pgland.register_write();
END $$;

-- Splits a command or a name at white space, punctuation and quotes.
CREATE FUNCTION pgland.list_words(source text) RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN array_remove(string_to_array(translate(lower(source), E'\t\r\n;,."-/*', '          '), ' '), '');

-- DROP INDEX CONCURRENTLY commits the loss of a replica identity long before its
-- event trigger runs, and fails if an earlier trigger has written. UPDATE and DELETE
-- would fail meanwhile, because pgland publishes the table, so the command is refused.
CREATE FUNCTION pgland.refuse_concurrent_identity_drop(command_text text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text := concat(' ', array_to_string(pgland.list_words(command_text), ' '), ' ');
  identity pg_index;
BEGIN
  SELECT i.* INTO identity
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid,
      LATERAL (SELECT * FROM pgland.enrolment WHERE table_oid = i.indrelid OFFSET 0) e
    WHERE strpos(command, ' concurrently ') > 0 AND i.indisreplident AND e.publication_name = 'pgland_keyed'
      AND strpos(command, concat(' ', array_to_string(pgland.list_words(c.relname), ' '), ' ')) > 0;
  IF FOUND THEN
    RAISE 'cannot drop index % concurrently, because it is the replica identity of table %, which pgland publishes',
      identity.indexrelid::regclass, identity.indrelid::regclass
      USING ERRCODE = 'object_in_use', DETAIL = 'UPDATE and DELETE on the table would fail until the command ends.',
            HINT = format('Run ALTER TABLE %s REPLICA IDENTITY DEFAULT first, or omit CONCURRENTLY.', identity.indrelid::regclass);
  END IF;
END $$;

-- PostgreSQL refuses SET UNLOGGED, and SET EXPRESSION of a virtual column, on a published
-- table, and tells an event trigger nothing about a command that has not run. So the tables
-- that command_text seems to name for those leave the publication. A wrong guess is
-- harmless, because the end of the same command publishes each logged table again.
CREATE FUNCTION pgland.unpublish_before_alter(command_text text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  words text[] := pgland.list_words(command_text);
  unlogged_names text[] := ARRAY(SELECT words[position - 2] FROM unnest(array_positions(words, 'unlogged')) position WHERE words[position - 1] = 'set');
BEGIN
  PERFORM pgland.set_publication(table_oid, NULL)
  FROM (
    SELECT DISTINCT leaf
    FROM pg_class c, pgland.list_words(relname) name, unnest(CASE
      WHEN name[cardinality(name)] = ANY (unlogged_names) THEN ARRAY[c.oid]
      WHEN words @> (name || '{set, expression}')
        AND ('generated' = ANY (words) OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v'))
        THEN pgland.list_descendants(c.oid) END) leaf
    WHERE relkind IN ('r', 'p') AND pg_has_role(session_user, relowner, 'MEMBER')) named,
    LATERAL (SELECT * FROM pgland.enrolment WHERE table_oid = leaf OFFSET 0) e
  WHERE publication_name IS NOT NULL AND has_triggers;
END $$;

-- Queries of the catalogs use the transaction's snapshot, but commands act on the current
-- schema. In REPEATABLE READ the two can differ, and target could be left in a
-- publication that makes its UPDATEs fail. This raises a serialization failure instead.
CREATE FUNCTION pgland.require_current_catalog(target oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_name text[] := (SELECT object_names FROM pg_identify_object_as_address('pg_class'::regclass, target, 0) WHERE type = 'table');
  publication_name text;
  membership oid;
  identity_index oid;
BEGIN
  FOREACH publication_name IN ARRAY CASE WHEN table_name IS NULL THEN '{}' ELSE '{pgland_keyed, pgland_keyless}'::text[] END LOOP
    BEGIN
      membership := objid FROM pg_get_object_address('publication relation', table_name, ARRAY[publication_name]);
    EXCEPTION WHEN undefined_object THEN
      NULL;
    END;
  END LOOP;
  IF membership IS NULL THEN
    RETURN;
  END IF;
  -- The locks fail on rows that were changed since the snapshot. The condition finds added ones.
  PERFORM FROM pg_class WHERE oid = target FOR SHARE;
  PERFORM FROM pg_index WHERE indrelid = target AND (indisprimary OR indisreplident) FOR SHARE;
  identity_index := pg_get_replica_identity_index(target);
  IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE oid = membership)
    OR identity_index IS NOT NULL AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = identity_index)
  THEN
    RAISE 'could not serialize access due to a concurrent schema change of table %', target::regclass USING ERRCODE = 'serialization_failure',
      HINT = 'The transaction might succeed if retried.';
  END IF;
END $$;

-- Enrols new tables and follows changed replica identities, among candidates or, if
-- that is NULL, all tables. It touches only those that the transaction has locked, so
-- it waits for nobody.
CREATE FUNCTION pgland.enrol_locked_tables(candidates oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- pg_dump's scripts set both, and create pgland's triggers themselves.
  is_restoring boolean := NOT (current_setting('row_security')::boolean OR current_setting('check_function_bodies')::boolean);
BEGIN
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    PERFORM pgland.require_current_catalog(relation) FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock' AND (candidates IS NULL OR relation = ANY (candidates));
  END IF;
  PERFORM pgland.enrol_table(l.relation, l.blocks_writers AND NOT e.has_disabled_trigger AND NOT is_restoring)
  FROM (SELECT relation, bool_or(mode <> 'ShareUpdateExclusiveLock') AS blocks_writers, bool_or(mode = 'AccessExclusiveLock') AS is_exclusive
        FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND (candidates IS NULL OR relation = ANY (candidates))
          AND mode IN ('ShareUpdateExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
        GROUP BY relation) l,
       LATERAL (SELECT * FROM pgland.enrolment WHERE table_oid = l.relation OFFSET 0) e
  WHERE NOT (e.is_enrolled AND e.coverage = e.expected_coverage)
    AND (e.publication_name IS NOT NULL OR e.has_triggers
         -- The triggers of an extension's tables would become members of it.
         OR l.is_exclusive AND NOT is_restoring AND NOT EXISTS (
           SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = l.relation AND deptype = 'e'));
END $$;

CREATE FUNCTION pgland.handle_ddl_event() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_permanent boolean;
  command_text text;
  may_need_unpublishing boolean := false;
  candidates oid[];
BEGIN
  IF TG_TAG = 'ALTER TABLE' AND NOT pgland.is_runner() AND current_setting('pgland.is_enrolling', true) IS DISTINCT FROM 'on' THEN
    GET DIAGNOSTICS command_text = PG_CONTEXT;
    command_text := lower(concat(current_query(), ' ', command_text));
    may_need_unpublishing := command_text LIKE ANY ('{%unlogged%, %expression%}');
  END IF;
  IF session_user = 'pgland' THEN
    RETURN; -- The service role's only DDL is for shadow tables, which affect no proposal.
  ELSIF TG_EVENT = 'ddl_command_start' THEN
    IF TG_TAG IN ('CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW') THEN
      -- The view's query may write, in a security-restricted operation that cannot take a ticket.
      PERFORM pgland.register_write();
    ELSIF TG_TAG = 'DROP INDEX' AND NOT pgland.is_runner() THEN
      PERFORM pgland.refuse_concurrent_identity_drop(current_query());
    ELSIF may_need_unpublishing THEN
      PERFORM pgland.unpublish_before_alter(command_text);
    END IF;
    is_permanent := pgland.is_runner() AND TG_TAG NOT IN (
      'CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'DROP TABLE',
      'CREATE VIEW', 'DROP VIEW', 'CREATE INDEX', 'DROP INDEX', 'CREATE TRIGGER');
  ELSIF TG_EVENT = 'sql_drop' THEN
    is_permanent := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary);
  ELSE
    is_permanent := may_need_unpublishing OR EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands()
      WHERE schema_name IS DISTINCT FROM 'pg_temp' AND NOT (classid = 'pg_trigger'::regclass AND EXISTS (
        SELECT FROM pg_trigger t JOIN pg_class c ON c.oid = t.tgrelid WHERE t.oid = objid AND c.relpersistence = 't')));
  END IF;
  IF NOT is_permanent THEN
    RETURN;
  ELSIF pgland.is_runner() THEN
    RAISE 'a proposal cannot change the schema (%)', TG_TAG USING ERRCODE = 'PL002';
  END IF;
  PERFORM pgland.record_schema_change();
  IF current_setting('pgland.is_enrolling', true) = 'on' THEN
    RETURN;
  ELSIF TG_EVENT = 'sql_drop' OR TG_TAG = 'ALTER PUBLICATION' OR may_need_unpublishing THEN
    PERFORM pgland.enrol_locked_tables(NULL);
  ELSE
    -- Examining every locked table would make a long migration take quadratic time.
    candidates := ARRAY(
      SELECT unnest(pgland.list_descendants(coalesce(
        (SELECT tgrelid FROM pg_trigger WHERE oid = objid AND classid = 'pg_trigger'::regclass),
        (SELECT indrelid FROM pg_index WHERE indexrelid = objid), objid)))
      FROM pg_event_trigger_ddl_commands() WHERE classid IN ('pg_class'::regclass, 'pg_trigger'::regclass) AND TG_TAG <> 'COMMENT');
    PERFORM pgland.enrol_locked_tables(candidates) WHERE candidates <> '{}';
  END IF;
END $$;
REVOKE ALL ON FUNCTION pgland.handle_ddl_event FROM PUBLIC;

CREATE EVENT TRIGGER pgland_ddl_start ON ddl_command_start EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_ddl_end ON ddl_command_end EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_drop ON sql_drop EXECUTE FUNCTION pgland.handle_ddl_event();
ALTER EVENT TRIGGER pgland_ddl_start ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_ddl_end ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_drop ENABLE ALWAYS;
