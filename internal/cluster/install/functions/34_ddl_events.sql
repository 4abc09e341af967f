-- The event triggers that count schema changes and keep each table in the right publication.

-- Returns the publication of pgland that has target now, whatever the transaction's snapshot shows.
CREATE OR REPLACE FUNCTION pgland.find_current_publication(target oid, OUT publication_name text, OUT membership_oid oid)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_name text[] := (SELECT object_names FROM pg_identify_object_as_address('pg_class'::regclass, target, 0) WHERE type = 'table');
BEGIN
  FOREACH publication_name IN ARRAY CASE WHEN table_name IS NULL THEN '{}' ELSE '{pgland_keyed, pgland_keyless}'::text[] END LOOP
    BEGIN
      membership_oid := objid FROM pg_get_object_address('publication relation', table_name, ARRAY[publication_name]);
      RETURN;
    EXCEPTION WHEN undefined_object THEN
      NULL;
    END;
  END LOOP;
  publication_name := NULL;
END $$;

-- Queries of the catalogs use the transaction's snapshot, but commands act on the current
-- schema. This returns true if the two differ for target, which needs REPEATABLE READ.
CREATE OR REPLACE FUNCTION pgland.has_outdated_catalog(target oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  identity_index oid;
BEGIN
  IF current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable')
    OR (pg_identify_object('pg_class'::regclass, target, 0)).type <> 'table'
  THEN
    RETURN false;
  END IF;
  -- The locks fail on rows that were changed since the snapshot. The condition finds added ones.
  BEGIN
    PERFORM FROM pg_class WHERE oid = target FOR SHARE;
    PERFORM FROM pg_index WHERE indrelid = target AND (indisprimary OR indisreplident) FOR SHARE;
  EXCEPTION WHEN serialization_failure THEN
    RETURN true;
  END;
  identity_index := pg_get_replica_identity_index(target);
  RETURN identity_index IS NOT NULL AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = identity_index)
    OR array_remove(ARRAY[(pgland.find_current_publication(target)).membership_oid], NULL) <> ARRAY(
      SELECT r.oid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
      WHERE prrelid = target AND pubname IN ('pgland_keyed', 'pgland_keyless'));
END $$;

-- enrol_table for a table that has_outdated_catalog, and that the transaction has locked
-- exclusively. It uses only commands. Unless the identity is provably usable, it treats
-- the table as keyless, which is always safe. A later command corrects that.
CREATE OR REPLACE FUNCTION pgland.enrol_outdated_table(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  identity_index oid := pg_get_replica_identity_index(target);
BEGIN
  -- The transaction that created an invisible index has checked its columns.
  IF (pgland.find_current_publication(target)).publication_name = 'pgland_keyed' AND (identity_index IS NULL OR EXISTS (
    SELECT FROM pg_index, unnest(indkey) column_number
    WHERE indexrelid = identity_index AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attnum = column_number AND attgenerated = '')))
  THEN
    EXECUTE format('ALTER PUBLICATION pgland_keyed DROP TABLE ONLY %1$s; ALTER PUBLICATION pgland_keyless ADD TABLE ONLY %1$s', target);
    PERFORM pgland.create_triggers_unless_in_use(target, '{pgland_keyless, pgland_keyless_delete}');
  END IF;
END $$;

-- Makes pgland's triggers fire always again, after the ENABLE TRIGGER ALL of a restore of data.
CREATE OR REPLACE FUNCTION pgland.enable_existing_triggers(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  trigger_name name;
BEGIN
  FOR trigger_name IN
    SELECT tgname FROM pg_trigger
    WHERE tgrelid = target AND tgenabled = 'O' AND tgfoid = 'pgland.capture_row'::regproc AND tgname = ANY (pgland.list_expected_triggers('keyless'))
  LOOP
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', target, trigger_name);
  END LOOP;
END $$;

-- Enrols new tables and follows changed replica identities, among candidates or, if
-- that is NULL, all tables. It touches only those that the transaction has locked, so
-- it waits for nobody.
CREATE OR REPLACE FUNCTION pgland.enrol_locked_tables(candidates oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_restoring boolean := pgland.is_restoring_dump();
  locked record;
BEGIN
  FOR locked IN
    SELECT relation, bool_or(mode <> 'ShareUpdateExclusiveLock') AS blocks_writers, bool_or(mode = 'AccessExclusiveLock') AS is_exclusive
    FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND (candidates IS NULL OR relation = ANY (candidates))
      AND mode IN ('ShareUpdateExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
    GROUP BY relation
  LOOP
    IF NOT pgland.has_outdated_catalog(locked.relation) THEN
      PERFORM pgland.enable_existing_triggers(locked.relation) WHERE is_restoring AND locked.blocks_writers;
      IF locked.is_exclusive AND NOT is_restoring AND pgland.lacks_update_trigger(locked.relation) THEN
        PERFORM pgland.create_triggers_unless_in_use(locked.relation, '{pgland_update}');
      END IF;
      PERFORM pgland.enrol_table(table_oid, locked.blocks_writers AND NOT has_disabled_trigger AND NOT is_restoring)
      FROM pgland.enrolment
      WHERE table_oid = locked.relation AND NOT (is_enrolled AND coverage = expected_coverage)
        AND (publication_name IS NOT NULL OR has_triggers
             -- The triggers of an extension's tables would become members of it.
             OR locked.is_exclusive AND NOT is_restoring AND NOT EXISTS (
               SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = table_oid AND deptype = 'e'));
    ELSIF locked.is_exclusive THEN
      PERFORM pgland.enrol_outdated_table(locked.relation);
    END IF;
  END LOOP;
END $$;

-- Takes target out of its publication before an ALTER TABLE. The end of the command
-- publishes it again, unless it has become unlogged.
CREATE OR REPLACE FUNCTION pgland.unpublish_table(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  publication_name text := (pgland.find_current_publication(target)).publication_name;
BEGIN
  IF publication_name IS NOT NULL AND pgland.has_outdated_catalog(target) THEN
    EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', publication_name, target);
  ELSIF publication_name IS NOT NULL THEN
    PERFORM pgland.set_publication(target, NULL);
  END IF;
END $$;

-- Precedes a CREATE TRIGGER that copies one of pgland's triggers to target. The end of the command creates them again.
CREATE OR REPLACE FUNCTION pgland.drop_triggers_before_copy(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  trigger_name name;
BEGIN
  IF pgland.is_restoring_dump() OR pgland.has_outdated_catalog(target) THEN
    RETURN;
  END IF;
  FOR trigger_name IN
    SELECT tgname FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pgland.capture_row'::regproc AND tgname = ANY (pgland.list_expected_triggers('keyless'))
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', trigger_name, target);
  END LOOP;
END $$;

-- DROP INDEX CONCURRENTLY fails if its transaction has written before it starts. Queueing a deferred event is no
-- write, so this trigger runs in the command's first commit, which is the one that removes the replica identity.
CREATE OR REPLACE FUNCTION pgland.unpublish_at_index_drop() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.set_publication(target, 'pgland_keyless'), pgland.record_schema_change(ARRAY[target])
  FROM unnest(nullif(current_setting('pgland.command_tables', true), '')::oid[]) target
  WHERE CASE WHEN (pgland.find_current_publication(target)).publication_name = 'pgland_keyed'
             THEN pg_get_replica_identity_index(target) IS NULL AND (SELECT relreplident = 'i' FROM pg_class WHERE oid = target) END;
  RETURN NULL;
END $$;

-- defer_gate_trigger defers it.
CREATE TRIGGER pgland_unpublish AFTER DELETE ON pgland.index_drop_tickets EXECUTE FUNCTION pgland.unpublish_at_index_drop();

-- Gives the change feed back one table of unpublish_at_index_drop whose command has ended.
-- That blocks the table's writers, so the caller commits asynchronously, in the same message.
CREATE OR REPLACE FUNCTION pgland.republish_requested_table() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '15ms' SET deadlock_timeout = '1ms' AS $$
DECLARE
  target regclass;
BEGIN
  IF session_user <> 'pgland' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  target := (
    SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'pgland_keyless' AND CASE WHEN relreplident = 'i' THEN (
      SELECT is_enrolled AND coverage = 'none' AND NOT has_disabled_trigger FROM pgland.enrolment WHERE table_oid = prrelid) END
    ORDER BY random() LIMIT 1);
  IF target IS NOT NULL THEN
    -- The first lock blocks no writer, and fails while the command runs.
    EXECUTE format('LOCK TABLE ONLY %1$s IN SHARE UPDATE EXCLUSIVE MODE; LOCK TABLE ONLY %1$s IN SHARE ROW EXCLUSIVE MODE', target);
    PERFORM pgland.enrol_table(target, true);
  END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  NULL; -- The next call tries again.
END $$;

CREATE OR REPLACE FUNCTION pgland.handle_ddl_event() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  is_enrolling boolean := current_setting('pgland.is_enrolling', true) IS NOT DISTINCT FROM 'on';
  command_tables oid[] := '{}';
  is_permanent boolean;
  objects oid[];
  routine_keywords constant text[] := '{FUNCTION, PROCEDURE, ROUTINE, EXTENSION}';
  context text;
BEGIN
  IF session_user = 'pgland' THEN
    RETURN; -- The service role's only DDL is for shadow tables, which affect no proposal.
  ELSIF NOT pgland.is_supported_version() THEN
    PERFORM pgland.handle_unsupported_event(TG_EVENT, TG_TAG);
    RETURN;
  ELSIF TG_TAG = 'REINDEX' AND current_setting('transaction_read_only')::boolean AND NOT pgland.is_runner() THEN
    RETURN; -- Nothing can be recorded. It changes no result, and a swap verifies its indexes itself.
  ELSIF TG_TAG IN ('ALTER TABLE', 'ALTER PUBLICATION', 'DROP INDEX', 'CREATE TRIGGER') AND NOT is_enrolling AND NOT pgland.is_runner() THEN
    IF starts_with(current_setting('pgland.command_tables', true), 'caller ') THEN
      GET DIAGNOSTICS context = PG_CONTEXT;
      PERFORM set_config('pgland.command_tables', CASE WHEN TG_EVENT <> 'ddl_command_start' OR TG_TAG = 'CREATE TRIGGER' THEN '{}'
        ELSE pgland.resolve_command_tables(TG_TAG, context, substr(current_setting('pgland.command_tables'), 8)::name[])::text END, true);
    END IF;
    command_tables := coalesce(nullif(current_setting('pgland.command_tables', true), ''), '{}');
  END IF;
  IF TG_EVENT = 'ddl_command_start' THEN
    IF TG_TAG IN ('ALTER TABLE', 'ALTER SCHEMA') AND NOT is_enrolling AND NOT pgland.is_runner() AND NOT current_setting('transaction_read_only')::boolean THEN
      -- Between the restore of a dump and its adoption, only its name identifies a policy's table.
      PERFORM pgland.record_policy_table_names() WHERE pgland.has_foreign_oids();
    END IF;
    IF TG_TAG = 'ALTER TABLE' AND current_setting('pgland.has_ticket', true) IS DISTINCT FROM 'on' AND NOT pgland.is_runner() THEN
      -- DETACH PARTITION CONCURRENTLY hides the partition with a commit that precedes ddl_command_end.
      PERFORM pgland.take_ticket() WHERE strpos(upper(current_query() COLLATE "C"), 'DETACH') > 0;
      PERFORM pgland_shadow.require_published_partitions(true) WHERE upper(current_query() COLLATE "C") LIKE '%DETACH%PARTITION%CONCURRENTLY%';
    END IF;
    IF TG_TAG IN ('CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW', 'CREATE INDEX', 'REINDEX') THEN
      -- The view's query or the index's expression may write, in a security-restricted operation that cannot take a ticket.
      PERFORM pgland.take_ticket();
    ELSIF TG_TAG = 'DROP OWNED' THEN
      PERFORM pgland.share_scratch_sequences();
    ELSIF TG_TAG IN ('GRANT', 'REVOKE') OR split_part(TG_TAG, ' ', 1) IN ('ALTER', 'DROP') AND split_part(TG_TAG, ' ', 2) = ANY (routine_keywords) THEN
      PERFORM pgland.share_scratch_sequences() WHERE TG_TAG IN ('GRANT', 'REVOKE');
      -- The context has more than one line if the command is nested, and so is not in current_query().
      GET DIAGNOSTICS context = PG_CONTEXT;
      PERFORM pgland.share_function_catalog() FROM unnest(routine_keywords) keyword
      WHERE strpos(context, E'\n') > 0 OR strpos(upper(current_query() COLLATE "C"), keyword) > 0 LIMIT 1;
    ELSIF TG_TAG IN ('CREATE FUNCTION', 'CREATE PROCEDURE') AND NOT pgland.is_runner() THEN
      PERFORM pgland.share_user_functions();
    ELSIF TG_TAG IN ('ALTER TYPE', 'ALTER DOMAIN') AND NOT pgland.is_runner() THEN
      PERFORM pgland_shadow.release_unused_types();
    ELSIF TG_TAG = 'DROP INDEX' AND command_tables <> '{}' THEN
      DELETE FROM pgland.index_drop_tickets WHERE false;
    ELSIF TG_TAG = 'CREATE TRIGGER' THEN
      PERFORM pgland.drop_triggers_before_copy(unnest(command_tables));
    ELSIF command_tables <> '{}' THEN
      PERFORM pgland.unpublish_table(unnest(command_tables));
    END IF;
    is_permanent := pgland.is_runner() AND TG_TAG NOT IN (
      'CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'DROP TABLE',
      'CREATE VIEW', 'DROP VIEW', 'CREATE INDEX', 'DROP INDEX', 'CREATE TRIGGER', 'CREATE FUNCTION', 'DROP FUNCTION',
      'CREATE PROCEDURE', 'DROP PROCEDURE', 'COMMENT', 'REFRESH MATERIALIZED VIEW');
  ELSIF TG_EVENT = 'sql_drop' THEN
    is_permanent := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary);
  ELSE
    -- A query of a system catalog would keep its lock until the customer's commit. A trigger has no schema_name.
    is_permanent := command_tables <> '{}' OR EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands()
      WHERE 'pg_temp' IS DISTINCT FROM CASE
        WHEN classid = 'pg_trigger'::regclass THEN (pg_identify_object_as_address(classid, objid, 0)).object_names[1] ELSE schema_name END);
  END IF;
  IF is_permanent AND (TG_EVENT, TG_TAG) IN (('ddl_command_end', 'ALTER TABLE'), ('sql_drop', 'DROP TABLE')) THEN
    PERFORM pgland_shadow.require_published_partitions(false);
  END IF;
  IF NOT is_permanent THEN
    RETURN;
  ELSIF pgland.is_runner() THEN
    IF (CASE TG_EVENT WHEN 'ddl_command_end' THEN pgland.accept_runner_command(TG_TAG) WHEN 'sql_drop' THEN pgland.accept_runner_drop() END) THEN
      RETURN;
    END IF;
    PERFORM pgland.raise_violation(format('a proposal cannot change the schema (%s)', TG_TAG), 'Change the schema with your migration tool.');
  END IF;
  PERFORM pgland.reject_key_share_ddl();
  PERFORM pgland_shadow.reject_mirror_ddl() WHERE TG_EVENT = 'ddl_command_end';
  objects := CASE WHEN TG_EVENT = 'sql_drop' THEN pgland.list_dropped_objects() ELSE pgland.list_altered_objects() END;
  PERFORM pgland.record_schema_change(objects);
  PERFORM pgland.end_affected_scans(TG_TAG) WHERE TG_EVENT = 'ddl_command_end';
  PERFORM pgland.expire_table_declarations(objects);
  PERFORM pgland.record_policy_table_names()
  WHERE TG_EVENT = 'ddl_command_end' AND (starts_with(TG_TAG, 'ALTER') OR TG_TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA'));
  IF TG_EVENT = 'sql_drop' THEN
    INSERT INTO pgland.column_drops
    SELECT DISTINCT address_names[1], address_names[2] FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table column' AND NOT is_temporary;
  END IF;
  IF is_enrolling THEN
    RETURN;
  ELSIF TG_TAG = 'ALTER PUBLICATION' THEN
    PERFORM pgland.enrol_locked_tables(NULL);
  ELSIF objects || command_tables <> '{}' AND TG_TAG NOT IN ('CREATE INDEX', 'CREATE SEQUENCE', 'ALTER SEQUENCE') THEN
    -- Examining every locked table would make a long migration take quadratic time.
    PERFORM pgland.enrol_locked_tables(objects || command_tables);
  END IF;
END $$;

CREATE EVENT TRIGGER pgland_ddl_start ON ddl_command_start EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_ddl_end ON ddl_command_end EXECUTE FUNCTION pgland.handle_ddl_event();
CREATE EVENT TRIGGER pgland_drop ON sql_drop EXECUTE FUNCTION pgland.handle_ddl_event();
ALTER EVENT TRIGGER pgland_ddl_start ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_ddl_end ENABLE ALWAYS;
ALTER EVENT TRIGGER pgland_drop ENABLE ALWAYS;
