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
  -- A crash or a failover empties the log. The row for transaction 0 shows that none did.
  EXECUTE format($sql$
    CREATE UNLOGGED TABLE %1$s (pgland_transaction_id xid8%2$s) WITH (autovacuum_enabled = off);
    CREATE INDEX ON %1$s (pgland_transaction_id); INSERT INTO %1$s VALUES ('0')$sql$, log_name, definitions);
  PERFORM pgland_shadow.set_privileges(log_name, 'SELECT', proposal_role);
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
BEGIN
  EXECUTE format('SELECT ARRAY[%s]::oid[] FROM (SELECT NULL::%s) t (r)', pgland_shadow.format_columns('pg_typeof((r).%I)', column_names), target)
    INTO current_oids;
  RETURN current_oids = type_oids AND pg_relation_filenode(log) IS NOT NULL;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
  RETURN false;
END $$;

-- Creates the function that start_log attaches to the leaf table target. It records the old
-- and new values of logged_columns. Unless watched_columns is NULL, it skips an update that
-- changes none of them. If target has a copy, it also calls the mirror with key_columns.
-- After a migration has changed one of these columns, it only records that the log has a gap.
CREATE OR REPLACE FUNCTION pgland_shadow.create_log_function(job bigint, target regclass, logged_columns name[], watched_columns name[], key_columns name[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  root oid := coalesce(pg_partition_root(target), target);
  log regclass;
  function_name text := format('pgland_shadow.log_%s_%s', job, target::oid);
  used_columns name[] := logged_columns || watched_columns;
  add_row text := 'INSERT INTO %s VALUES (pg_catalog.pg_current_xact_id()%s)';
BEGIN
  PERFORM pgland_shadow.get_reading_role(job, target);
  log := format('pgland_shadow.log_%s_%s', job, root);
  -- It runs in customers' transactions, so it has no SET clause and qualifies every name.
  EXECUTE format('CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS %L', function_name, format($body$
    BEGIN
      IF NOT pgland_shadow.can_log(%6$L::pg_catalog.regclass, %7$L::pg_catalog.regclass, %8$L, %9$L) THEN
        INSERT INTO pgland_shadow.mirror_failures VALUES (%10$s, 0, 'the columns of a table changed');
        RETURN NULL;
      ELSIF TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN
        %1$s
        %2$s;
        IF NOT %4$s THEN %3$s; END IF;
      ELSIF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN %3$s;
      ELSE %2$s;
      END IF;
      %5$s
      RETURN NULL;
    END$body$,
    CASE WHEN watched_columns IS NOT NULL THEN format('IF %s THEN RETURN NULL; END IF;', pgland_shadow.format_is_unchanged(watched_columns)) END,
    format(add_row, log, ', ' || pgland_shadow.format_columns('OLD.%I', logged_columns)),
    format(add_row, log, ', ' || pgland_shadow.format_columns('NEW.%I', logged_columns)),
    pgland_shadow.format_is_unchanged(logged_columns),
    (SELECT pgland_shadow.format_mirror_call(
       job, root, pgland_shadow.format_columns('coalesce(NEW.%1$I, OLD.%1$I)', key_columns), pgland_shadow.format_is_unchanged(key_columns))
     FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND live_oid = target),
    target::oid, log::oid, used_columns,
    ARRAY(SELECT (SELECT atttypid FROM pg_attribute WHERE attrelid = target AND attname = used) FROM unnest(used_columns) used), job));
  EXECUTE format('REVOKE ALL ON FUNCTION %s() FROM PUBLIC', function_name);
  INSERT INTO pgland_shadow.relations VALUES (job, 'log', target, log, pg_relation_filenode(target));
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

-- Precedes the fence in which start_log or detach_job runs.
CREATE OR REPLACE FUNCTION pgland_shadow.interrupt_vacuum(target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.cancel_vacuum(target);
END $$;

-- Takes a lock that blocks customers, or gives up before they have waited long.
-- The short deadlock_timeout loses every deadlock. The caller is in a fence.
CREATE OR REPLACE FUNCTION pgland_shadow.lock_briefly(target regclass, lock_mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET deadlock_timeout = '2ms' AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', target, lock_mode);
END $$;

-- Every transaction that writes target and commits after this one is logged.
CREATE OR REPLACE FUNCTION pgland_shadow.start_log(job bigint, target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.get_reading_role(job, target), pgland_shadow.lock_briefly(target, 'SHARE ROW EXCLUSIVE');
  EXECUTE format('CREATE TRIGGER pgland_shadow_%1$s AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW EXECUTE FUNCTION pgland_shadow.log_%1$s_%3$s();
                  ALTER TABLE %2$s ENABLE ALWAYS TRIGGER pgland_shadow_%1$s', job, target, target::oid);
END $$;

-- Objects are found by name, which also works in a restored dump.
CREATE OR REPLACE VIEW pgland_shadow.attachments AS
SELECT job_id, table_oid, bool_or(is_guard) AS has_guard FROM (
  SELECT j.id, t.tgrelid, false FROM pgland_shadow.jobs j JOIN pg_trigger t ON t.tgname = 'pgland_shadow_' || j.id
  UNION
  SELECT j.id, i.indrelid, true FROM pgland_shadow.jobs j, pg_index i JOIN pg_class c ON c.oid = i.indexrelid
  WHERE c.relnamespace <> 'pgland_shadow'::regnamespace AND starts_with(c.relname, format('pgland_guard_%s_', j.id))
) attached (job_id, table_oid, is_guard) GROUP BY job_id, table_oid;

-- Makes a job that has not swapped unable to. It returns false for one that has.
-- A swap in progress holds the row.
CREATE OR REPLACE FUNCTION pgland_shadow.abandon_job(job bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  PERFORM setval(to_regclass(format('pgland_shadow.state_%s', job)), 0);
  UPDATE pgland_shadow.jobs SET secret_hash = '' WHERE id = job AND transaction_id IS NULL;
  RETURN FOUND;
END $$;

-- Removes a job's trigger and guard from a live table. A commit that deletes a file
-- waits for the disk with its locks held, whatever synchronous_commit is. So the guard
-- moves back to the replaced table, unless a restore has left that out.
--
-- DROP TRIGGER would wait for the table's readers, although only pg_dump reads triggers. So the
-- trigger's rows are deleted instead, and the lock on the barrier shows that no dump is running.
CREATE OR REPLACE FUNCTION pgland_shadow.detach_job(job bigint, target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  guard regclass;
  replaced regclass;
BEGIN
  SELECT c.oid, to_regclass(replace(c.relname, 'pgland_guard_', 'pgland_shadow.replaced_')) INTO guard, replaced
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid WHERE i.indrelid = target AND starts_with(c.relname, format('pgland_guard_%s_', job));
  PERFORM pgland_shadow.abandon_job(job);
  PERFORM pgland_shadow.lock_briefly(barrier, 'ACCESS EXCLUSIVE') FROM to_regclass('pgland_shadow.barrier_' || job) barrier WHERE barrier IS NOT NULL;
  PERFORM pgland_shadow.lock_briefly(target, CASE WHEN guard IS NULL THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END);
  WITH removed AS (DELETE FROM pg_trigger WHERE tgrelid = target AND tgname = ('pgland_shadow_' || job)::name RETURNING oid)
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = (TABLE removed);
  -- Makes every session reload the table's triggers and indexes.
  UPDATE pg_class SET relname = relname WHERE oid = target;
  IF replaced IS NOT NULL THEN
    UPDATE pg_index SET (indrelid, indislive, indisready, indisvalid) = (replaced, false, false, false) WHERE indexrelid = guard;
    UPDATE pg_depend SET refobjid = replaced WHERE classid = 'pg_class'::regclass AND objid = guard AND refclassid = classid;
    UPDATE pg_class SET relnamespace = 'pgland_shadow'::regnamespace WHERE oid = guard;
  ELSIF guard IS NOT NULL THEN
    EXECUTE format('DROP INDEX %s', guard);
  END IF;
END $$;

-- Drops the remaining objects of a job that has no attachments. It locks no
-- live table, so the time to unlink large files delays nobody.
CREATE OR REPLACE FUNCTION pgland_shadow.drop_job(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' AS $$
DECLARE
  statement text;
BEGIN
  PERFORM pgland_shadow.abandon_job(job);
  FOR statement IN
    SELECT format('DROP FUNCTION %s', oid::regprocedure) FROM pg_proc
    WHERE pronamespace = 'pgland_shadow'::regnamespace AND split_part(proname, '_', 2) = job::text
    UNION ALL
    SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE nspname = 'pgland_shadow_' || job
    UNION ALL
    SELECT format('DROP %s %s', CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'p', 'S') AND NOT relispartition AND split_part(relname, '_', 2) = job::text
  LOOP
    EXECUTE statement;
  END LOOP;
  -- A TOAST table that changed sides is still named after the shadow table.
  UPDATE pg_class c SET relname = renamed.new_name
  FROM (SELECT toast.oid, toast.new_name FROM pgland_shadow.relations r JOIN pg_class live ON live.oid = r.live_oid,
          LATERAL (SELECT live.reltoastrelid AS oid, format('pg_toast_%s', live.oid) AS new_name
                   UNION ALL SELECT indexrelid, format('pg_toast_%s_index', live.oid) FROM pg_index WHERE indrelid = live.reltoastrelid) toast
        WHERE r.job_id = job AND r.kind = 'table') renamed
  WHERE c.oid = renamed.oid AND c.relname <> renamed.new_name
    AND NOT EXISTS (SELECT FROM pg_class WHERE relname = renamed.new_name::name AND relnamespace = c.relnamespace);
  DELETE FROM pgland_shadow.mirrors WHERE job_id = job;
  DELETE FROM pgland_shadow.mirror_failures WHERE job_id = job;
  DELETE FROM pgland_shadow.jobs WHERE id = job;
END $$;
