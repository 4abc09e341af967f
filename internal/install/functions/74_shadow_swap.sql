-- What a runner session uses to stage rows and to swap the shadow tables, and
-- what protects transactions whose snapshot is older than the swap.

-- The next two functions are a workspace's own triggers. They run as the caller.
CREATE OR REPLACE FUNCTION pgland_shadow.execute_argument() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE TG_ARGV[0];
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.record_source_row() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  setting text := set_config('pgland.source_row', textin(record_out(OLD)), true);
BEGIN
  RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.decline_change(message text, hint text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE '%', message USING ERRCODE = 'PL002', HINT = hint;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.verify_job(job bigint, secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  IF (SELECT schema_version <> pgland.get_object_version(object_oids) FROM pgland_shadow.jobs WHERE id = job) THEN
    RAISE 'the definition of an object that it uses changed' USING ERRCODE = 'PL004';
  END IF;
END $$;

-- The condition of a guard index. It is always false, so the index stays empty.
-- A backend evaluates it when it first plans or writes the table after the swap,
-- and again after each error. Being IMMUTABLE, it reads with the caller's snapshot.
--
-- The mirror makes the rows right for an older snapshot. But such a transaction
-- would not see the verdict, and its predicate locks are on the old files.
CREATE OR REPLACE FUNCTION pgland_shadow.reject_old_snapshot(job bigint) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted')
     OR NOT EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND transaction_id IS NULL) THEN
    RETURN false;
  END IF;
  RAISE 'could not serialize access due to a concurrent pgland landing' USING ERRCODE = 'serialization_failure',
    DETAIL = 'The table was replaced after this snapshot was taken.', HINT = 'The transaction might succeed if retried.';
END $$;

-- Takes the locks that block no customer, and keeps cleanup away. lock_mode is that of the
-- fence. Only if there are several roots are they locked, in the weakest mode that
-- conflicts with it: see lock_queue.go and cancel_vacuum.
CREATE OR REPLACE FUNCTION pgland_shadow.reserve_tables(job bigint, secret text, lock_mode text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' SET deadlock_timeout = '2ms' AS $$
DECLARE
  roots regclass[] := pgland_shadow.list_roots(job, lock_mode);
  statement text;
BEGIN
  PERFORM FROM pgland_shadow.jobs WHERE id = job FOR NO KEY UPDATE;
  PERFORM pgland_shadow.verify_job(job, secret);
  PERFORM pgland_shadow.cancel_vacuum(live_oid) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table';
  FOR statement IN
    SELECT format('LOCK TABLE ONLY %s IN %s MODE', root, CASE lock_mode WHEN 'ACCESS EXCLUSIVE' THEN 'ACCESS SHARE' ELSE 'ROW EXCLUSIVE' END)
    FROM unnest(roots) root WHERE cardinality(roots) > 1
    UNION ALL
    SELECT format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', live_oid::regclass)
    FROM pgland_shadow.relations WHERE job_id = job GROUP BY live_oid HAVING bool_and(kind = 'log')
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.list_roots(job bigint, lock_mode text) RETURNS regclass[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF lock_mode NOT IN ('ACCESS SHARE', 'SHARE ROW EXCLUSIVE', 'ACCESS EXCLUSIVE') THEN
    RAISE 'invalid lock_mode "%"', lock_mode;
  END IF;
  RETURN ARRAY(SELECT DISTINCT coalesce(pg_partition_root(live_oid), live_oid::regclass) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table');
END $$;

-- Makes new transactions wait for a swapped root table, for at most 22 ms. See lock_queue.go.
CREATE OR REPLACE FUNCTION pgland_shadow.request_lock(job bigint, target regclass, lock_mode text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '22ms' AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  IF target = ANY (pgland_shadow.list_roots(job, lock_mode)) THEN
    PERFORM pgland.announce_guard(pg_backend_pid(), interval '36 ms');
    EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', target, lock_mode);
    RAISE lock_not_available; -- This releases the lock.
  END IF;
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $$;

-- Locks the tables that will be swapped, and their copies. A statement on a
-- partitioned table locks the root first, so with the root's lock those of the
-- leaves are free. The mirror locks a copy last. The barrier's lock shows
-- other sessions, also on standbys, that the others have been granted.
CREATE OR REPLACE FUNCTION pgland_shadow.lock_tables(job bigint, secret text, lock_mode text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '22ms' SET deadlock_timeout = '1ms' AS $$
DECLARE
  roots regclass[] := pgland_shadow.list_roots(job, lock_mode);
  root regclass;
  deadline timestamptz := clock_timestamp() + interval '19 ms';
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  EXECUTE format('LOCK TABLE pgland_shadow.gate_%s IN %s MODE', job, lock_mode);
  IF cardinality(roots) > 1 THEN
    PERFORM set_config('lock_timeout', '2ms', true);
  END IF;
  -- Each new request repeats the deadlock check, and a failure releases the other roots.
  LOOP
    BEGIN
      FOREACH root IN ARRAY roots LOOP
        EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', root, lock_mode);
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF clock_timestamp() > deadline THEN
        RAISE;
      END IF;
      roots := root || array_remove(roots, root);
    END;
  END LOOP;
  EXECUTE (SELECT format('LOCK TABLE %s, %s, pgland_shadow.barrier_%s IN %s MODE',
                         string_agg(live_oid::regclass::text, ', '), string_agg(own_oid::regclass::text, ', '), job, lock_mode)
           FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table');
  PERFORM set_config('pgland.locked_at', extract(epoch FROM clock_timestamp())::text, true);
END $$;

-- Exchanges the files of each live table and index with those of its copy. Every
-- object keeps its OID, so whatever refers to it is unaffected. The caller has
-- called lock_tables, repaired the copies and inserted the verdict. A dry run
-- executes the same statements for no row, which plans them.
CREATE OR REPLACE FUNCTION pgland_shadow.swap_tables(job bigint, secret text, staged_at timestamptz, is_dry_run boolean)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET lock_timeout = '5ms' AS $$
DECLARE
  swapped_job bigint := CASE WHEN NOT is_dry_run THEN job END;
  log regclass;
  problem text;
BEGIN
  PERFORM pgland_shadow.verify_job(job, secret);
  FOR log IN SELECT DISTINCT own_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'log' LOOP
    EXECUTE format($sql$SELECT 'the database restarted' WHERE NOT EXISTS (SELECT FROM %s WHERE pgland_transaction_id = '0')$sql$, log) INTO problem;
    EXIT WHEN problem IS NOT NULL;
  END LOOP;
  problem := coalesce(problem, pgland_shadow.find_foreign_slot(),
    (SELECT cause FROM pgland_shadow.mirror_failures WHERE job_id = job AND start_id = 0 LIMIT 1),
    (SELECT format('table %s was truncated or rewritten', live_oid::regclass) FROM pgland_shadow.relations
     WHERE job_id = job AND kind = 'log' AND pg_relation_filenode(live_oid) IS DISTINCT FROM live_filenode LIMIT 1), (
    -- A CREATE INDEX CONCURRENTLY that fails leaves an index but fires no event trigger.
    SELECT format('index %s was created', c.oid::regclass)
    FROM pgland_shadow.relations r JOIN pg_index i ON i.indrelid = r.live_oid JOIN pg_class c ON c.oid = i.indexrelid
    WHERE r.job_id = job AND r.kind = 'table' AND i.indisready AND NOT starts_with(c.relname, 'pgland_guard_')
      AND NOT EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id = job AND kind = 'index' AND live_oid = c.oid) LIMIT 1));
  IF problem IS NOT NULL THEN
    RAISE '%', problem USING ERRCODE = 'PL004';
  END IF;

  -- The new name of the copy makes a pg_dump with an older snapshot fail to lock it.
  UPDATE pg_class c
    SET (relfilenode, reltablespace, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible) =
          (other.relfilenode, other.reltablespace, other.reltoastrelid, other.relfrozenxid, other.relminmxid,
           other.relpages, other.reltuples, other.relallvisible),
        relname = CASE WHEN c.oid = r.own_oid AND r.kind = 'table' THEN format('replaced_%s_%s', job, r.live_oid)::name ELSE c.relname END
    FROM pgland_shadow.relations r, LATERAL (VALUES (r.live_oid, r.own_oid), (r.own_oid, r.live_oid)) pair (own, other), pg_class other
    WHERE r.job_id = swapped_job AND r.kind IN ('table', 'index') AND c.oid = pair.own AND other.oid = pair.other;
  UPDATE pg_depend d SET refobjid = c.oid
    FROM pgland_shadow.relations r, LATERAL (VALUES (r.live_oid), (r.own_oid)) pair (own), pg_class c
    WHERE r.job_id = swapped_job AND r.kind = 'table' AND c.oid = pair.own
      AND d.classid = 'pg_class'::regclass AND d.objid = c.reltoastrelid AND d.deptype = 'i';

  -- CREATE INDEX would scan the table, so the guard is moved to it instead.
  WITH guards AS (SELECT live_oid, own_oid FROM pgland_shadow.relations WHERE job_id = swapped_job AND kind = 'guard'),
    moved_index AS (UPDATE pg_index SET (indrelid, indislive, indisready, indisvalid) = (live_oid, true, true, true) FROM guards WHERE indexrelid = own_oid),
    moved_dependency AS (
      UPDATE pg_depend SET refobjid = live_oid FROM guards WHERE classid = 'pg_class'::regclass AND objid = own_oid AND refclassid = classid)
  UPDATE pg_class c SET relnamespace = live.relnamespace FROM guards, pg_class live WHERE c.oid = own_oid AND live.oid = live_oid;

  -- No row change is in the log, so the change feed is told that any row may differ.
  PERFORM pg_logical_emit_message(true, 'pgland.keyless', live_oid::text)
    FROM pgland_shadow.relations WHERE job_id = swapped_job AND kind = 'table';
  WITH swapped AS (UPDATE pgland_shadow.jobs SET transaction_id = pg_current_xact_id() WHERE id = swapped_job RETURNING proposal_id)
  UPDATE pgland.verdicts v SET executed_at = coalesce(staged_at, executed_at) FROM swapped WHERE v.proposal_id = swapped.proposal_id;
  EXECUTE format('INSERT INTO pgland_shadow.barrier_%s SELECT WHERE $1', job) USING NOT is_dry_run;
  IF NOT is_dry_run THEN
    PERFORM pgland_shadow.require_mirror(job), setval(format('pgland_shadow.state_%s', job), 0);
  END IF;
END $$;

-- Removes effects that this landing inserted before its last repair.
CREATE OR REPLACE FUNCTION pgland_shadow.delete_effects(job bigint, secret text, destinations text[], keys text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  DELETE FROM pgland.effects e USING unnest(destinations, keys) AS removed (destination, key)
    WHERE e.destination = removed.destination AND e.key_digest = removed.key
      AND e.proposal_id = (SELECT proposal_id FROM pgland_shadow.jobs WHERE id = job);
END $$;
