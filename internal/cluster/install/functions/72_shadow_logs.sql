-- What a shadow landing attaches to customers' tables, and the removal of its job.

-- Creates the log of a root table, with the columns logged_columns.
CREATE OR REPLACE FUNCTION pgland_shadow.create_log(job bigint, target regclass, logged_columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  proposal_role name := pgland_shadow.get_reading_role(job, target);
  log_name text := format('pgland_shadow.log_%s_%s', job, target::oid);
  -- A base type runs no domain constraint as this function's owner.
  definitions text := (
    SELECT string_agg(format(', %I %s%s', attname, format_type(pg_basetype(atttypid), -1), pgland_shadow.format_collation(attcollation)),
                      '' ORDER BY array_position(logged_columns, attname))
    FROM pg_attribute WHERE attrelid = target AND attname = ANY (logged_columns));
BEGIN
  PERFORM pgland_shadow.record_partitions(job, target);
  -- A crash or a failover empties the log. The row for transaction 0 shows that none did.
  EXECUTE format($sql$
    CREATE UNLOGGED TABLE %1$s (pgland_transaction_id xid8, pgland_changed boolean[]%2$s) WITH (autovacuum_enabled = off);
    CREATE INDEX ON %1$s (pgland_transaction_id); INSERT INTO %1$s VALUES ('0')$sql$, log_name, definitions);
  -- The insert that fills the first page creates the file of the free space map, while it holds the extension lock
  -- for which every other writer then waits. These rows do that before the log has a writer.
  EXECUTE format($sql$
    INSERT INTO %1$s SELECT '1' FROM generate_series(1, current_setting('block_size')::int / 32);
    DELETE FROM %1$s WHERE pgland_transaction_id = '1'$sql$, log_name);
  PERFORM pgland_shadow.set_privileges(log_name, 'SELECT', proposal_role), pgland.disable_untrusted_statistics(log_name);
END $$;

-- Returns format(template, name) for each of column_names, as a list.
CREATE OR REPLACE FUNCTION pgland_shadow.format_columns(template text, column_names name[]) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT string_agg(format(template, column_name), ', ' ORDER BY position) FROM unnest(column_names) WITH ORDINALITY listed (column_name, position));

-- True if the log exists, and target has column_names with the types type_oids. It reads the
-- catalog's present state, whatever the snapshot is. It is IMMUTABLE so that a session evaluates
-- it when it plans the call, and again only after a change of a relation among the arguments.
CREATE OR REPLACE FUNCTION pgland_shadow.can_log(target regclass, log regclass, column_names name[], type_oids oid[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  current_oids oid[];
  column_name name;
  type_expressions text;
BEGIN
  -- Every writer runs this at once, under a row lock, so it does not plan format_columns.
  FOREACH column_name IN ARRAY column_names LOOP
    type_expressions := concat_ws(', ', type_expressions, format('pg_typeof((r).%I)', column_name));
  END LOOP;
  EXECUTE format('SELECT ARRAY[%s]::oid[] FROM (SELECT NULL::%s) t (r)', type_expressions, target) INTO current_oids;
  RETURN current_oids = type_oids AND pg_relation_filenode(log) IS NOT NULL;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
  RETURN false;
END $$;

-- Creates the function that attach_job attaches to the leaf table target. It records the old
-- and new values of logged_columns, and which of watched_columns an update has changed. Unless
-- has_all_updates is true, it skips one that changes none. If target has a copy and key_columns is not NULL,
-- it also calls the mirror with those. Otherwise it skips the updates of the rows that add_hot_rows has found.
-- After a migration has changed one of these columns, it only records that the log has a gap.
CREATE OR REPLACE FUNCTION pgland_shadow.create_log_function(
  job bigint, target regclass, logged_columns name[], watched_columns name[], has_all_updates boolean, key_columns name[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  root oid := coalesce(pg_partition_root(target), target);
  log regclass;
  function_name text := format('pgland_shadow.log_%s_%s', job, target::oid);
  used_columns name[] := logged_columns || watched_columns;
  add_row text := 'INSERT INTO %s VALUES (pg_catalog.pg_current_xact_id(), %s%s)';
  changes text := format($sql$CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN ARRAY[%s]::boolean[] END$sql$,
    pgland_shadow.format_columns('NOT pg_catalog.record_image_eq(ROW(OLD.%1$I), ROW(NEW.%1$I))', watched_columns));
BEGIN
  PERFORM pgland_shadow.get_reading_role(job, target);
  -- A paused leader must not remove the call of its successor's mirror.
  IF (SELECT strpos(prosrc, 'pgland_shadow.admit_write(') FROM pg_proc WHERE oid = to_regproc(function_name)) > 0 THEN
    RETURN;
  END IF;
  log := format('pgland_shadow.log_%s_%s', job, root);
  changes := CASE WHEN watched_columns = '{}' THEN 'NULL' ELSE changes END;
  -- It runs in customers' transactions, so it has no SET clause and qualifies every name.
  EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS %L', function_name, format($body$
    BEGIN
      -- A session plans the inner condition, and so evaluates it, once.
      IF pg_catalog.pg_current_xact_id()::pg_catalog.text OPERATOR(pg_catalog.~~) '%%00' THEN
        IF pgland_shadow.warm_guard(%10$s) THEN NULL; END IF;
      END IF;
      -- The guard is always false. It also rejects an old snapshot's write to a table that is only logged.
      IF pgland_shadow.guard_%10$s(%6$L::pg_catalog.regclass, false) OR NOT pgland_shadow.can_log(%6$L::pg_catalog.regclass, %7$L::pg_catalog.regclass, %8$L, %9$L) THEN
        -- In a dump that the table's owner has restored, this function is that role's, which cannot record the gap.
        IF TG_RELID OPERATOR(pg_catalog.=) %6$L::pg_catalog.oid OR pg_catalog.pg_has_role(10::pg_catalog.oid, 'USAGE') THEN
          INSERT INTO pgland_shadow.mirror_failures VALUES (%10$s, 0, 'the columns of a table changed');
        END IF;
        RETURN NULL;
      %11$s
      ELSIF TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN
        %1$s
        %2$s;
        IF NOT %4$s THEN %3$s; END IF;
      ELSIF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN %3$s; %12$s
      ELSE %2$s; %13$s
      END IF;
      %5$s
      RETURN NEW;
    END$body$,
    CASE WHEN NOT has_all_updates THEN format('IF %s THEN RETURN NULL; END IF;', pgland_shadow.format_is_unchanged(watched_columns)) END,
    format(add_row, log, changes, ', ' || pgland_shadow.format_columns('OLD.%I', logged_columns) || pgland_shadow.format_logged_difference(log, format(
      $sql$CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'DELETE' OR NOT %s THEN -1 END$sql$, pgland_shadow.format_is_unchanged(logged_columns)))),
    format(add_row, log, changes, ', ' || pgland_shadow.format_columns('NEW.%I', logged_columns) || pgland_shadow.format_logged_difference(log, '1')),
    pgland_shadow.format_is_unchanged(logged_columns),
    (SELECT pgland_shadow.format_mirror_call(
       job, root, pgland_shadow.format_columns('coalesce(NEW.%1$I, OLD.%1$I)', key_columns), pgland_shadow.format_is_unchanged(key_columns))
     FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND live_oid = target AND key_columns IS NOT NULL),
    target::oid, log::oid, used_columns,
    ARRAY(SELECT (SELECT atttypid FROM pg_attribute WHERE attrelid = target AND attname = used) FROM unnest(used_columns) used), job,
    CASE WHEN key_columns IS NULL THEN 'ELSIF ' || pgland_shadow.format_is_hot_update(log, watched_columns) || ' THEN RETURN NEW;' END,
    pgland_shadow.format_live_count(job, target, root, 1), pgland_shadow.format_live_count(job, target, root, -1)));
  EXECUTE format('REVOKE ALL ON FUNCTION %s() FROM PUBLIC', function_name);
  INSERT INTO pgland_shadow.relations VALUES (job, 'log', target, log, pg_relation_filenode(target)) ON CONFLICT DO NOTHING;
END $$;

-- No snapshot sees this transaction ID, so every repair includes the log's entries that have it.
CREATE OR REPLACE FUNCTION pgland_shadow.get_hot_row_id() RETURNS xid8 LANGUAGE sql IMMUTABLE RETURN '8000000000000000000'::xid8;

-- Gives such an entry to each row of the root table target that 16 transactions among the last 256
-- entries wrote, up to 8 rows in all. It returns true if it added one. Logging each of those
-- updates would take place under the row's lock, and so lower the rate that the row can sustain.
CREATE OR REPLACE FUNCTION pgland_shadow.add_hot_rows(job bigint, target regclass) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  log regclass := format('pgland_shadow.log_%s_%s', job, target::oid);
  column_list text;
  added_count integer;
BEGIN
  PERFORM pgland_shadow.require_service();
  -- Equal values of these types are identical, and their JSON text depends on no setting.
  SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) INTO column_list FROM pg_attribute WHERE attrelid = log AND attnum > 2 AND attname <> 'pgland_difference'
    HAVING bool_and(atttypid = ANY ('{int2, int4, int8, uuid, text, varchar, bool, date, timestamp, timestamptz}'::regtype[]));
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  EXECUTE format($sql$
    INSERT INTO %1$s SELECT $1, '{}', * FROM (
      SELECT %2$s FROM (SELECT * FROM %1$s WHERE pgland_transaction_id < $1 ORDER BY pgland_transaction_id DESC LIMIT 256) newest
      GROUP BY %2$s HAVING count(DISTINCT pgland_transaction_id) >= 16
      EXCEPT SELECT %2$s FROM %1$s WHERE pgland_transaction_id = $1) hot
    LIMIT 8 - (SELECT count(*) FROM %1$s WHERE pgland_transaction_id = $1)$sql$, log, column_list) USING pgland_shadow.get_hot_row_id();
  GET DIAGNOSTICS added_count = ROW_COUNT;
  RETURN added_count > 0;
END $$;

-- Returns the condition that a trigger's OLD and NEW both match an entry of add_hot_rows, and have
-- the same watched_columns. It is NULL if log has no such entry.
CREATE OR REPLACE FUNCTION pgland_shadow.format_is_hot_update(log regclass, watched_columns name[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  condition text;
BEGIN
  EXECUTE format($sql$
    SELECT string_agg((
      SELECT string_agg(format(CASE WHEN value IS NULL THEN '%%s.%%I IS NULL' ELSE '%%s.%%I OPERATOR(pg_catalog.=) %%L%%s' END,
                               version, attname, value, CASE WHEN attcollation <> 0 THEN ' COLLATE pg_catalog."C"' END), ' AND ')
      FROM pg_attribute JOIN jsonb_each_text(to_jsonb(entry.*)) ON key = attname, unnest('{OLD, NEW}'::text[]) version
      WHERE attrelid = $1 AND attnum > 2 AND attname <> 'pgland_difference'), ' OR ')
    FROM %s entry WHERE pgland_transaction_id = pgland_shadow.get_hot_row_id()$sql$, log) INTO condition USING log;
  RETURN '(' || condition || ')' || CASE WHEN watched_columns = '{}' THEN '' ELSE ' AND ' || pgland_shadow.format_is_unchanged(watched_columns) END;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.format_is_unchanged(column_names name[]) RETURNS text LANGUAGE sql STABLE
RETURN format('pg_catalog.record_image_eq(ROW(%s), ROW(%s))',
              pgland_shadow.format_columns('OLD.%I', column_names), pgland_shadow.format_columns('NEW.%I', column_names));

-- Cancels an ordinary autovacuum of target, for which it waits without blocking anyone.
-- It keeps no lock: if a session holds one on a table and waits for another, a customer
-- who does the same on that table gets a deadlock error at once.
CREATE OR REPLACE FUNCTION pgland_shadow.cancel_vacuum(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' SET deadlock_timeout = '2ms' AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  RAISE SQLSTATE 'PL008'; -- This releases the lock.
EXCEPTION WHEN SQLSTATE 'PL008' THEN
  NULL;
END $$;

-- Makes sessions reload the triggers and the guard of target. Its lock excludes only a schema change or a swap.
CREATE OR REPLACE FUNCTION pgland_shadow.begin_attachment_change(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10ms' AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', target);
  PERFORM pgland.invalidate_table(target, -102);
END $$;

-- Returns the names of a job's triggers on a live table: that of the log, and that of the guard.
CREATE OR REPLACE FUNCTION pgland_shadow.list_trigger_names(job bigint) RETURNS name[] LANGUAGE sql STABLE
RETURN ARRAY[format('pgland_shadow_%s', job), format('pgland_shadow_%s_guard', job)]::name[];

-- Gives the logged tables their triggers, and the swapped ones their guards. CREATE TRIGGER would block
-- writers, so each object is created on a table of the job's and then moved. See attachments.go.
CREATE OR REPLACE FUNCTION pgland_shadow.attach_job(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  gate regclass := 'pgland_shadow.gate_' || job;
  targets oid[] := ARRAY(SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'log');
  target oid;
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.hold_job(job);
  FOREACH target IN ARRAY targets LOOP
    EXECUTE format('CREATE TRIGGER log_%2$s AFTER INSERT OR UPDATE OR DELETE ON %3$s FOR EACH ROW EXECUTE FUNCTION pgland_shadow.log_%1$s_%2$s()', job, target, gate);
  END LOOP;
  PERFORM pgland_shadow.create_guard(job, live_oid, gate) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table';
  FOREACH target IN ARRAY targets LOOP
    PERFORM pgland_shadow.begin_attachment_change(target), pgland_shadow.move_guard(format('guard_%s_%s', job, target), target);
    WITH moved AS (
      -- pg_dump omits a trigger that is internal or has a parent. An internal one fails the owner's DISABLE TRIGGER ALL,
      -- and detaching a partition drops one with a parent.
      UPDATE pg_trigger SET (tgrelid, tgname, tgenabled, tgisinternal, tgparentid) = (target, new_name, 'A', is_partition, CASE WHEN is_partition THEN 0 ELSE oid END)
      FROM (SELECT relispartition FROM pg_class WHERE oid = target) live (is_partition), unnest(ARRAY['log_' || target, 'guard_' || target]::name[], pgland_shadow.list_trigger_names(job)) renamed (old_name, new_name)
      WHERE tgrelid = gate AND tgname = old_name RETURNING oid)
    UPDATE pg_depend SET refobjid = target WHERE classid = 'pg_trigger'::regclass AND objid = ANY (ARRAY(TABLE moved)) AND refclassid = 'pg_class'::regclass;
    UPDATE pg_class SET relhastriggers = true WHERE oid = target AND NOT relhastriggers;
  END LOOP;
  PERFORM pgland_shadow.update_export_wrapper();
END $$;

-- Objects are found by name, which also works in a restored dump.
CREATE OR REPLACE VIEW pgland_shadow.attachments AS
SELECT j.id AS job_id, t.tgrelid AS table_oid FROM pgland_shadow.jobs j JOIN pg_trigger t ON t.tgname = ANY (pgland_shadow.list_trigger_names(j.id))
UNION
SELECT j.id, stxrelid FROM pgland_shadow.jobs j JOIN pg_statistic_ext ON stxnamespace = 'pgland_shadow'::regnamespace AND split_part(stxname, '_', 2) = j.id::text
  AND stxrelid <> to_regclass('pgland_shadow.gate_' || j.id);

-- Makes a job that has not swapped unable to. It returns false for one that has.
-- A swap in progress holds the row.
CREATE OR REPLACE FUNCTION pgland_shadow.abandon_job(job bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  PERFORM setval(state, 0) FROM to_regclass('pgland_shadow.state_' || job) state WHERE pg_sequence_last_value(state) > 0;
  UPDATE pgland_shadow.jobs SET secret_hash = '' WHERE id = job AND transaction_id IS NULL;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  -- A swap that was rolled back has left the mirror running.
  PERFORM setval(state, 0) FROM to_regclass('pgland_shadow.state_' || job) state WHERE pg_sequence_last_value(state) < 0;
  RETURN true;
END $$;

-- Removes a job's triggers and guards from the live tables. Only pg_dump reads triggers,
-- and the lock on the barrier shows that no dump is running.
CREATE OR REPLACE FUNCTION pgland_shadow.detach_job(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target oid;
BEGIN
  PERFORM pgland_shadow.abandon_job(job);
  EXECUTE coalesce('LOCK TABLE ' || to_regclass('pgland_shadow.barrier_' || job) || ' NOWAIT', '');
  FOR target IN SELECT table_oid FROM pgland_shadow.attachments WHERE job_id = job LOOP
    PERFORM pgland_shadow.begin_attachment_change(target), pgland_shadow.detach_guard(job, target);
    WITH removed AS (DELETE FROM pg_trigger WHERE tgrelid = target AND tgname = ANY (pgland_shadow.list_trigger_names(job)) RETURNING oid)
    DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = ANY (ARRAY(TABLE removed));
  END LOOP;
  PERFORM pgland_shadow.update_export_wrapper();
END $$;

-- Drops the remaining objects of a job that has no attachments. It locks no
-- live table against readers or writers, so the time to unlink large files delays nobody.
-- A job whose swapped rows are not rewritten yet keeps its row and its queues.
CREATE OR REPLACE FUNCTION pgland_shadow.drop_job(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $$
DECLARE
  statement text;
  is_abandoned boolean := pgland_shadow.abandon_job(job);
  is_rewriting boolean := NOT is_abandoned AND EXISTS (SELECT FROM pgland_shadow.rewrites WHERE job_id = job);
BEGIN
  FOR statement IN
    SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc
    WHERE pronamespace = 'pgland_shadow'::regnamespace AND split_part(proname, '_', 2) = job::text
    UNION ALL
    SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE nspname = 'pgland_shadow_' || job
    UNION ALL
    SELECT format('DROP %s %s', CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'p', 'S') AND NOT relispartition AND split_part(relname, '_', 2) = job::text
      AND NOT (is_rewriting AND starts_with(relname, 'written_'))
  LOOP
    EXECUTE statement;
  END LOOP;
  -- A job of an earlier release leaves a TOAST table with another name. Without the lock, a customer's
  -- DROP TABLE could meet the new name, and fail with "tuple concurrently updated".
  FOR statement IN
    SELECT format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', oid::regclass) FROM pgland_shadow.relations JOIN pg_class ON oid = live_oid
    WHERE job_id = job AND kind = 'table' AND reltoastrelid <> 0
  LOOP
    EXECUTE statement;
  END LOOP;
  UPDATE pg_class c SET relname = renamed.new_name
  FROM (SELECT toast.oid, toast.new_name FROM pgland_shadow.relations r JOIN pg_class live ON live.oid = r.live_oid,
          LATERAL (SELECT live.reltoastrelid AS oid, format('pg_toast_%s', live.oid) AS new_name
                   UNION ALL SELECT indexrelid, format('pg_toast_%s_index', live.oid) FROM pg_index WHERE indrelid = live.reltoastrelid) toast
        WHERE r.job_id = job AND r.kind = 'table'
          -- The swap or the cleanup of another job restores the name.
          AND NOT EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id <> job AND kind = 'table' AND live_oid = r.live_oid)) renamed
  WHERE c.oid = renamed.oid AND c.relname <> renamed.new_name
    AND NOT EXISTS (SELECT FROM pg_class WHERE relname = renamed.new_name::name AND relnamespace = c.relnamespace);
  DELETE FROM pgland_shadow.mirrors WHERE job_id = job;
  DELETE FROM pgland_shadow.mirror_failures WHERE job_id = job;
  DELETE FROM pgland_shadow.relations WHERE job_id = job;
  DELETE FROM pgland_shadow.jobs WHERE id = job AND NOT is_rewriting;
  -- A customer's DROP TABLE removes the attachments without detach_job.
  PERFORM pgland_shadow.update_export_wrapper(), pgland_shadow.update_dump_filters();
  IF pgland_shadow.find_starting_dump() IS NOT NULL THEN
    RAISE 'a pg_dump may have listed the tables of job %, and has yet to lock them', job USING ERRCODE = 'lock_not_available';
  END IF;
END $$;
