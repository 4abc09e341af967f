-- The event triggers that count schema changes and keep tables enrolled.

CREATE OR REPLACE FUNCTION pgland.count_schema_changes() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT coalesce(sum(change_count), 0) FROM pgland.schema_changes);

-- Every execution calls this, so none runs without pgland's own triggers. No event
-- reports that an event trigger was disabled.
CREATE OR REPLACE FUNCTION pgland.get_schema_version() RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT count(*) FROM pg_event_trigger WHERE evtfoid = 'pgland.handle_ddl_event'::regproc AND evtenabled = 'A') < 3
    OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.commit_tickets'::regclass AND tgenabled = 'A')
  THEN
    RAISE 'a trigger that detects schema changes or fences commits is disabled or missing: run `pgland doctor`' USING ERRCODE = 'PL002';
  END IF;
  RETURN pgland.count_schema_changes();
END $$;

CREATE OR REPLACE FUNCTION pgland.record_schema_change() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO pgland.schema_changes VALUES (1);
  PERFORM pg_logical_emit_message(true, 'pgland.schema', ''), pgland.register_write();
END $$;

-- Splits a command or a name at white space, punctuation and quotes.
CREATE OR REPLACE FUNCTION pgland.list_words(source text) RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN array_remove(string_to_array(translate(lower(source), E'\t\r\n;,."-/*', '          '), ' '), '');

-- DROP INDEX CONCURRENTLY commits the loss of a replica identity long before its
-- event trigger runs, and fails if an earlier trigger has written. UPDATE and DELETE
-- would fail meanwhile, because pgland publishes the table, so the command is refused.
CREATE OR REPLACE FUNCTION pgland.refuse_concurrent_identity_drop(command_text text) RETURNS void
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
CREATE OR REPLACE FUNCTION pgland.unpublish_before_alter(command_text text) RETURNS void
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
CREATE OR REPLACE FUNCTION pgland.require_current_catalog(target oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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
CREATE OR REPLACE FUNCTION pgland.enrol_locked_tables(candidates oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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

CREATE OR REPLACE FUNCTION pgland.handle_ddl_event() RETURNS event_trigger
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
      'CREATE VIEW', 'DROP VIEW', 'CREATE INDEX', 'DROP INDEX', 'CREATE TRIGGER', 'CREATE FUNCTION', 'DROP FUNCTION');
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

CREATE EVENT TRIGGER pgland_ddl_start ON ddl_command_start EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_ddl_end ON ddl_command_end EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_drop ON sql_drop EXECUTE FUNCTION pgland.handle_ddl_event();
ALTER EVENT TRIGGER pgland_ddl_start ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_ddl_end ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_drop ENABLE ALWAYS;
