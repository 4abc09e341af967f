-- The changes of an execution that are not rows of enrolled tables: new tables, refreshed
-- materialized views and advanced sequences. Each has a row in pgland.pending_objects until
-- the verdict. journal/object-changes.md has the options.

-- Lets the execution create tables with table_names. sequence_mode is a analyzer.SetvalMode. It writes one row.
CREATE OR REPLACE FUNCTION pgland.allow_object_changes(secret text, table_names name[], sequence_mode text, is_on_branch boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  UPDATE pgland.executions SET created_table_names = table_names, setval_mode = nullif(sequence_mode, ''), is_rehearsal = is_on_branch
  WHERE transaction_id = pg_current_xact_id();
END $$;

CREATE OR REPLACE FUNCTION pgland.is_rehearsal() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pgland.executions WHERE transaction_id = pg_current_xact_id() AND is_rehearsal);
END $$;

-- True if the current transaction created target. ALTER TABLE never writes the row of the column ctid.
CREATE OR REPLACE FUNCTION pgland.is_new_relation(target oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pgland.is_own_version((SELECT xmin FROM pg_attribute WHERE attrelid = target AND attnum = -1)) IS TRUE;
END $$;

CREATE OR REPLACE FUNCTION pgland.add_pending_object(object_kind text, target oid, object_value numeric) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('pgland.statement_index', true) = '-1' THEN
    PERFORM pgland.raise_violation(format('a check or an effect query cannot change %s', target::regclass), 'Move that into the change section.');
  END IF;
  DELETE FROM pgland.pending_objects WHERE object_oid = target;
  INSERT INTO pgland.pending_objects VALUES (object_kind, target, object_value);
END $$;

-- In a runner's ddl_command_end, records a command on permanent objects. Returns false if no proposal may run it.
CREATE OR REPLACE FUNCTION pgland.accept_runner_command(tag text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target pg_class;
BEGIN
  IF tag NOT IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'CREATE INDEX', 'COMMENT', 'REFRESH MATERIALIZED VIEW') THEN
    RETURN false;
  END IF;
  FOR target IN
    SELECT c.* FROM (
      SELECT DISTINCT CASE WHEN classid = 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = objid), objid) END AS oid
      FROM pg_event_trigger_ddl_commands()
      -- LIKE also copies statistics objects and the comments of constraints.
      WHERE classid = 'pg_class'::regclass OR tag <> 'CREATE TABLE') objects
    LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = objects.oid OFFSET 0) c ON true
  LOOP
    IF tag = 'REFRESH MATERIALIZED VIEW' THEN
      PERFORM pgland.accept_refresh(target);
    ELSIF NOT pgland.is_new_relation(target.oid) THEN
      RETURN false;
    ELSIF target.relkind <> 'S' AND NOT pgland.accept_created_table(target) THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- accept_runner_command for sql_drop. A proposal may drop the tables that it has created, and their columns.
CREATE OR REPLACE FUNCTION pgland.accept_runner_drop() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (
    SELECT classid, objid FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary
    EXCEPT SELECT 'pg_class'::regclass, object_oid FROM pgland.pending_objects WHERE kind = 'created_table')
  THEN
    RETURN false;
  END IF;
  DELETE FROM pgland.pending_objects WHERE object_oid IN (SELECT objid FROM pg_event_trigger_dropped_objects() WHERE classid = 'pg_class'::regclass AND objsubid = 0);
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pgland.accept_refresh(target pg_class) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = target.oid AND mode = 'AccessExclusiveLock') THEN
    PERFORM pgland.raise_violation(format('a proposal cannot refresh %s without CONCURRENTLY, because that blocks its readers', target.oid::regclass),
      'Use REFRESH MATERIALIZED VIEW CONCURRENTLY, which needs a unique index on the view.');
  END IF;
  PERFORM pgland.add_pending_object('refreshed_view', target.oid, target.relfilenode::bigint);
END $$;

-- Enrols a new table at once, because that would take too long inside the fence. Its triggers
-- stay disabled until the verdict: like a temporary table, it is visible to no other session.
CREATE OR REPLACE FUNCTION pgland.accept_created_table(target pg_class) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  IF target.relkind <> 'r'
    OR NOT EXISTS (SELECT FROM pgland.executions WHERE transaction_id = pg_current_xact_id() AND target.relname = ANY (created_table_names))
    OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target.oid)
    OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = target.oid AND contype = 'f')
  THEN
    RETURN false;
  END IF;
  PERFORM pgland.add_pending_object('created_table', target.oid, NULL), pgland.enrol_table(target.oid, true);
  EXECUTE format('ALTER TABLE %s DISABLE TRIGGER USER', target.oid::regclass);
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pgland.list_pending_objects() RETURNS TABLE (kind text, object_oid oid, value numeric)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY TABLE pgland.pending_objects;
END $$;

-- True if an accepted command explains why the transaction has written the catalog row of target.
CREATE OR REPLACE FUNCTION pgland.is_accepted_relation(target oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pgland.list_pending_objects() WHERE object_oid = target AND (kind = 'created_table' OR value = pg_relation_filenode(target)::bigint));
END $$;

-- Returns a model.ObjectChange for each pending object. It runs as the proposal's role,
-- because planning a query can call functions of the table's owner.
CREATE OR REPLACE FUNCTION pgland.describe_pending_objects(counts_rows boolean) RETURNS TABLE (object_kind text, object_name text, row_count bigint, next_value text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  FOR object_kind, object_name, next_value IN
    SELECT kind, (SELECT pgland.format_table_name(nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = object_oid),
           value + (SELECT seqincrement FROM pg_sequence WHERE seqrelid = object_oid)
    FROM pgland.list_pending_objects() WHERE kind NOT IN ('sequence_file', 'sequence_range', 'skipped_trigger') ORDER BY 1, 2
  LOOP
    row_count := NULL;
    IF counts_rows AND object_kind = 'created_table' THEN
      EXECUTE 'SELECT count(*) FROM ' || object_name INTO row_count;
    END IF;
    RETURN NEXT;
  END LOOP;
END $$;

-- Returns the write statistics and the size of each table that this transaction has created, with those of its descendants.
CREATE OR REPLACE FUNCTION pgland.list_created_table_statistics()
RETURNS TABLE (table_name text, unqualified_name text, inserted_count bigint, deleted_count bigint, byte_count bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY
    WITH RECURSIVE members (root_oid, member_oid) AS (
      SELECT object_oid, object_oid FROM pgland.list_pending_objects() WHERE kind = 'created_table'
      UNION SELECT root_oid, inhrelid FROM members JOIN pg_inherits ON inhparent = member_oid)
    SELECT (SELECT pgland.format_table_name(nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root_oid),
           (SELECT relname::text FROM pg_class WHERE oid = root_oid),
           sum(pg_stat_get_xact_tuples_inserted(member_oid))::bigint, sum(pg_stat_get_xact_tuples_deleted(member_oid))::bigint, sum(pg_relation_size(member_oid))::bigint
    FROM members WHERE EXISTS (SELECT FROM pg_class WHERE oid = root_oid) GROUP BY root_oid;
END $$;

-- Completes the pending changes. The caller is the verdict's function, after enable_functions.
CREATE OR REPLACE FUNCTION pgland.apply_pending_objects() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  pending pgland.pending_objects;
BEGIN
  IF current_setting('pgland.has_isolated_sequences', true) = 'on' THEN
    PERFORM pgland.log_isolated_sequences();
  END IF;
  FOR pending IN TABLE pgland.pending_objects LOOP
    IF pending.kind = 'advanced_sequence' THEN
      PERFORM pgland.advance_sequence(pending.object_oid, pending.value);
    ELSIF pending.kind = 'sequence_range' THEN
      PERFORM pgland.restore_sequence(pending.object_oid, pending.value);
    ELSIF pending.kind = 'skipped_trigger' THEN
      PERFORM pgland.restore_trigger(pending.object_oid, pending.value::integer);
    ELSIF pending.kind <> 'sequence_file' THEN
      PERFORM pgland.record_schema_change(ARRAY[pending.object_oid]);
    END IF;
    IF pending.kind = 'created_table' THEN
      UPDATE pg_trigger SET tgenabled = 'A' WHERE tgrelid = pending.object_oid AND NOT tgisinternal;
      PERFORM pgland.invalidate_table(pending.object_oid, -100);
    END IF;
  END LOOP;
  IF FOUND THEN
    DELETE FROM pgland.pending_objects;
  END IF;
END $$;
