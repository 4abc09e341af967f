-- What a shadow landing attaches to customers' tables, and the removal of its job.

-- Creates the log of a leaf table, and the function that start_log attaches. It
-- records the old and new values of logged_columns. Unless watched_columns is
-- NULL, it skips an update that changes none of them. If target has a copy,
-- logged_columns is its key, and the function also calls the mirror.
CREATE OR REPLACE FUNCTION pgland_shadow.create_log(job bigint, target regclass, logged_columns name[], watched_columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  proposal_role name := pgland_shadow.get_reading_role(job, target);
  log_name text := format('pgland_shadow.log_%s_%s', job, target::oid);
  is_equal text := 'pg_catalog.record_image_eq(ROW(%s), ROW(%s))';
  add_row text := 'INSERT INTO %s VALUES (pg_catalog.pg_current_xact_id()%s)';
  logged record;
  watched record;
BEGIN
  -- A base type runs no domain constraint as this function's owner.
  SELECT string_agg(format(', %I %s%s', attname, format_type(pg_basetype(atttypid), -1), pgland_shadow.format_collation(attcollation)), '') AS definitions,
         string_agg(format('OLD.%I', attname), ', ') AS old_list, string_agg(format('NEW.%I', attname), ', ') AS new_list,
         string_agg(format('coalesce(NEW.%1$I, OLD.%1$I)', attname), ', ') AS any_list
    INTO logged FROM (SELECT * FROM pg_attribute WHERE attrelid = target AND attname = ANY (logged_columns) ORDER BY array_position(logged_columns, attname)) a;
  SELECT string_agg(format('OLD.%I', attname), ', ') AS old_list, string_agg(format('NEW.%I', attname), ', ') AS new_list
    INTO watched FROM pg_attribute WHERE attrelid = target AND attname = ANY (watched_columns);
  -- A crash or a failover empties the log. The row for transaction 0 shows that none did.
  EXECUTE format($sql$
    CREATE UNLOGGED TABLE %1$s (pgland_transaction_id xid8%2$s) WITH (autovacuum_enabled = off);
    CREATE INDEX ON %1$s (pgland_transaction_id); INSERT INTO %1$s VALUES ('0')$sql$, log_name, logged.definitions);
  PERFORM pgland_shadow.set_privileges(log_name, 'SELECT', proposal_role);
  -- It runs in customers' transactions, so it has no SET clause and qualifies every name.
  EXECUTE format('CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS %L', log_name, format($body$
    BEGIN
      IF TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN
        %1$s
        %2$s;
        IF NOT %4$s THEN %3$s; END IF;
      ELSIF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN %3$s;
      ELSE %2$s;
      END IF;
      %5$s
      RETURN NULL;
    END$body$,
    CASE WHEN watched_columns IS NOT NULL THEN format('IF %s THEN RETURN NULL; END IF;', format(is_equal, watched.old_list, watched.new_list)) END,
    format(add_row, log_name, ', ' || logged.old_list), format(add_row, log_name, ', ' || logged.new_list),
    format(is_equal, logged.old_list, logged.new_list),
    (SELECT pgland_shadow.format_mirror_call(job, target, logged.any_list, format(is_equal, logged.old_list, logged.new_list))
     FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND live_oid = target)));
  EXECUTE format('REVOKE ALL ON FUNCTION %s() FROM PUBLIC', log_name);
  INSERT INTO pgland_shadow.relations VALUES (job, 'log', target, log_name::regclass, pg_relation_filenode(target));
END $$;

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

-- Takes a lock that blocks customers, or gives up before they have waited long.
-- The short deadlock_timeout loses every deadlock.
CREATE OR REPLACE FUNCTION pgland_shadow.lock_briefly(target regclass, lock_mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' SET deadlock_timeout = '2ms' AS $$
BEGIN
  PERFORM pgland_shadow.cancel_vacuum(target);
  PERFORM set_config('synchronous_commit', 'off', true), set_config('lock_timeout', '24ms', true), pgland.start_fence(30);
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
SELECT j.id AS job_id, t.tgrelid AS table_oid FROM pgland_shadow.jobs j JOIN pg_trigger t ON t.tgname = 'pgland_shadow_' || j.id
UNION
SELECT j.id, i.indrelid FROM pgland_shadow.jobs j, pg_index i JOIN pg_class c ON c.oid = i.indexrelid
WHERE c.relnamespace <> 'pgland_shadow'::regnamespace AND starts_with(c.relname, format('pgland_guard_%s_', j.id));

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
CREATE OR REPLACE FUNCTION pgland_shadow.detach_job(job bigint, target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  guard regclass;
  replaced regclass;
BEGIN
  SELECT c.oid, to_regclass(replace(c.relname, 'pgland_guard_', 'pgland_shadow.replaced_')) INTO guard, replaced
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid WHERE i.indrelid = target AND starts_with(c.relname, format('pgland_guard_%s_', job));
  PERFORM pgland_shadow.abandon_job(job);
  PERFORM pgland_shadow.lock_briefly(target, 'ACCESS EXCLUSIVE');
  EXECUTE format('DROP TRIGGER IF EXISTS pgland_shadow_%s ON %s', job, target);
  IF replaced IS NOT NULL THEN
    UPDATE pg_index SET (indrelid, indislive, indisready, indisvalid) = (replaced, false, false, false) WHERE indexrelid = guard;
    UPDATE pg_depend SET refobjid = replaced WHERE classid = 'pg_class'::regclass AND objid = guard AND refclassid = classid;
    UPDATE pg_class SET relnamespace = 'pgland_shadow'::regnamespace WHERE oid = guard;
    -- Makes every session reload the table's list of indexes.
    UPDATE pg_class SET relname = relname WHERE oid = target;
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
    SELECT format('DROP %s %s', CASE relkind WHEN 'r' THEN 'TABLE' ELSE 'SEQUENCE' END, oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'S') AND split_part(relname, '_', 2) = job::text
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
