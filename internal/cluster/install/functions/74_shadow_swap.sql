-- What a runner session uses to stage rows and to swap the shadow tables.

-- A workspace's own trigger. It runs as the caller.
CREATE OR REPLACE FUNCTION pgland_shadow.execute_argument() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE TG_ARGV[0];
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.decline_change(message text, hint text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE '%', message USING ERRCODE = 'PL002', HINT = hint;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.verify_job(job bigint, secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_write_secret(job, secret);
  IF (SELECT schema_version <> pgland.get_object_version(object_oids) FROM pgland_shadow.jobs WHERE id = job) THEN
    RAISE 'the definition of an object that it uses changed' USING ERRCODE = 'PL004';
  END IF;
END $$;

-- Takes the locks that block no customer, and keeps cleanup away. lock_mode is that of the
-- fence. Unless awaited_root is NULL, the other roots are locked in the weakest mode that
-- conflicts with it: see fence.LockQueue and lock_tables.
CREATE OR REPLACE FUNCTION pgland_shadow.reserve_tables(job bigint, secret text, lock_mode text, awaited_root oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' SET deadlock_timeout = '2ms' AS $$
DECLARE
  roots regclass[] := pgland_shadow.list_roots(job, lock_mode);
  statement text;
BEGIN
  PERFORM FROM pgland_shadow.jobs WHERE id = job FOR NO KEY UPDATE;
  PERFORM pgland_shadow.require_secret(job, secret), pgland_shadow.verify_job(job, secret);
  PERFORM pgland_shadow.cancel_vacuum(live_oid) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table';
  PERFORM pgland_shadow.cancel_vacuum(polled) FROM pgland_shadow.list_polled_tables(job) polled;
  FOR statement IN
    SELECT format('LOCK TABLE ONLY %s IN %s MODE', root, CASE lock_mode WHEN 'ACCESS EXCLUSIVE' THEN 'ACCESS SHARE' ELSE 'ROW EXCLUSIVE' END)
    FROM unnest(roots) root WHERE root <> awaited_root
    UNION ALL
    SELECT format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', live_oid::regclass)
    FROM pgland_shadow.relations WHERE job_id = job GROUP BY live_oid HAVING bool_and(kind = 'log')
  LOOP
    EXECUTE statement;
  END LOOP;
  -- This makes the plan for the fence.
  PERFORM pgland_shadow.wait_for_lock_queue(roots, awaited_root, lock_mode, '0') WHERE awaited_root IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.list_roots(job bigint, lock_mode text) RETURNS regclass[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF lock_mode NOT IN ('ACCESS SHARE', 'SHARE ROW EXCLUSIVE', 'ACCESS EXCLUSIVE') THEN
    RAISE 'invalid lock_mode "%"', lock_mode;
  END IF;
  RETURN ARRAY(SELECT DISTINCT coalesce(pg_partition_root(live_oid), live_oid::regclass) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table')
    || (SELECT polled_oids::regclass[] FROM pgland_shadow.jobs WHERE id = job);
END $$;

-- Makes new transactions wait for a swapped root table, for at most 22 ms. See fence.LockQueue.
CREATE OR REPLACE FUNCTION pgland_shadow.request_lock(job bigint, target regclass, lock_mode text, check_milliseconds integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '22ms' SET deadlock_timeout = '1s' AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  IF target = ANY (pgland_shadow.list_roots(job, lock_mode)) THEN
    PERFORM pgland.announce_guard(pg_backend_pid(), interval '36 ms'), set_config('deadlock_timeout', check_milliseconds::text, true);
    EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', target, lock_mode);
    RAISE lock_not_available; -- This releases the lock.
  END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  NULL;
END $$;

-- Precedes the request for awaited_root. It waits for up to timeout until request_lock has queued, and each holder of another of roots
-- holds awaited_root too. Such a holder would otherwise wait behind the fence, and keep its table.
--
-- It returns false if too many holders of awaited_root are queued for another root. A deadlock check moves those ahead while it blocks
-- every lock request on the server, in a time that grows with the cube of their number: up to 8 ms for 20, and 260 ms for 60.
CREATE OR REPLACE FUNCTION pgland_shadow.wait_for_lock_queue(roots oid[], awaited_root oid, lock_mode text, timeout interval) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  max_queued_count constant integer := 20;
  deadline timestamptz := clock_timestamp() + timeout;
  requested_mode text := replace(initcap(lock_mode), ' ', '') || 'Lock';
  queued_count bigint;
  is_ready boolean;
BEGIN
  LOOP
    SELECT count(*) FILTER (WHERE holds_awaited AND is_queued), bool_or(is_request) AND NOT bool_or(holds_other AND NOT holds_awaited) INTO queued_count, is_ready
      FROM (SELECT bool_or(granted AND relation = awaited_root) AS holds_awaited, bool_or(granted AND relation <> awaited_root) AS holds_other,
              bool_or(NOT granted) AS is_queued, bool_or(NOT granted AND mode = requested_mode) AS is_request
            FROM pg_lock_status() WHERE locktype = 'relation' AND relation = ANY (roots) AND mode <> 'SIReadLock' AND pid <> pg_backend_pid() GROUP BY pid) sessions;
    EXIT WHEN is_ready OR queued_count > max_queued_count / 3 OR clock_timestamp() >= deadline;
  END LOOP;
  RETURN queued_count <= max_queued_count;
END $$;

-- Keeps GRANT and REVOKE out until the commit. They take no lock on a table, and fail with "tuple concurrently updated" if
-- they wait for its row in pg_class. See pgland.share_scratch_sequences.
CREATE OR REPLACE FUNCTION pgland_shadow.lock_privileges() RETURNS void LANGUAGE sql RETURN pg_advisory_xact_lock(1885826149, 0);

-- Locks the tables that will be swapped, their copies and the polled tables. A statement on a
-- partitioned table locks the root first, so with the root's lock those of the
-- leaves are free. The copies come first, before any customer waits, unless a mirror locks them last,
-- or is_repairing says that the job's workers hold the roots and write the copies: see locking_round.go.
--
-- It never waits for a table that it holds, because a customer who then upgrades a lock on that table gets a
-- deadlock error at once. So if reserve_tables had awaited_root, it waits only for that one.
CREATE OR REPLACE FUNCTION pgland_shadow.lock_tables(job bigint, secret text, lock_mode text, awaited_root oid, is_repairing boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '22ms' SET deadlock_timeout = '1ms' AS $$
DECLARE
  roots regclass[] := pgland_shadow.list_roots(job, lock_mode);
  root regclass;
  deadline timestamptz := clock_timestamp() + interval '19 ms';
  leaves text;
  copies text;
  polled_tables text := (SELECT string_agg(polled::text, ', ') FROM pgland_shadow.list_polled_tables(job) polled);
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  PERFORM pgland_shadow.lock_privileges() WHERE lock_mode = 'ACCESS EXCLUSIVE';
  SELECT string_agg(live_oid::regclass::text, ', '), string_agg(own_oid::regclass::text, ', ') INTO leaves, copies
    FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table';
  IF is_repairing OR (SELECT mirror_start_id FROM pgland_shadow.jobs WHERE id = job) IS NOT NULL THEN
    leaves := leaves || ', ' || copies;
    copies := NULL;
  END IF;
  EXECUTE format('LOCK TABLE %s IN %s MODE', concat_ws(', ', 'pgland_shadow.gate_' || job, copies), lock_mode);
  IF awaited_root = ANY (roots) THEN
    roots := awaited_root::regclass || array_remove(roots, awaited_root::regclass);
  END IF;
  -- A failure releases the roots.
  LOOP
    BEGIN
      IF awaited_root IS NOT NULL AND NOT pgland_shadow.wait_for_lock_queue(roots, awaited_root, lock_mode, '3 ms') THEN
        deadline := '-infinity';
        RAISE 'too many transactions hold one table and wait for another' USING ERRCODE = 'lock_not_available';
      END IF;
      FOREACH root IN ARRAY roots LOOP
        -- The last holder releases its locks one by one, and the grant of awaited_root can take its CPU meanwhile.
        FOR remaining_count IN REVERSE CASE WHEN root <> awaited_root THEN 2 ELSE 0 END .. 0 LOOP
          BEGIN
            EXECUTE format('LOCK TABLE ONLY %s IN %s MODE %s', root, lock_mode, CASE WHEN root <> awaited_root THEN 'NOWAIT' END);
            EXIT;
          EXCEPTION WHEN lock_not_available THEN
            IF remaining_count = 0 OR NOT is_repairing THEN
              RAISE;
            END IF;
            PERFORM pg_sleep(0.001);
          END;
        END LOOP;
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF awaited_root IS NULL OR clock_timestamp() > deadline THEN
        RAISE;
      END IF;
      PERFORM set_config('lock_timeout', greatest(ceil(extract(milliseconds FROM deadline - clock_timestamp())), 2)::text, true), pg_sleep(0.001);
    END;
  END LOOP;
  EXECUTE format('LOCK TABLE %s IN %s MODE', concat_ws(', ', leaves, polled_tables), lock_mode);
END $$;

-- Names each TOAST table and its index after the table that gets it in the swap, which pg_upgrade and
-- a rewrite of the table need. The unique index of pg_class requires the intermediate names.
CREATE OR REPLACE FUNCTION pgland_shadow.exchange_toast_names(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation_oids oid[];
  new_names name[];
BEGIN
  SELECT array_agg(toast.oid), array_agg(toast.name) INTO relation_oids, new_names
    FROM pgland_shadow.relations r, LATERAL (VALUES (r.live_oid, r.own_oid), (r.own_oid, r.live_oid)) pair (own, other), pg_class c, pg_index,
      LATERAL (VALUES (indrelid, 'pg_toast_' || pair.other), (indexrelid, 'pg_toast_' || pair.other || '_index')) toast (oid, name)
    WHERE r.job_id = job AND r.kind = 'table' AND c.oid = pair.own AND indrelid = c.reltoastrelid AND indisvalid;
  UPDATE pg_class SET relname = 'pg_toast_replaced_' || oid WHERE oid = ANY (relation_oids);
  -- If the job of an earlier release still has a name, drop_job assigns it.
  UPDATE pg_class c SET relname = renamed.name FROM unnest(relation_oids, new_names) renamed (oid, name)
    WHERE c.oid = renamed.oid AND NOT EXISTS (SELECT FROM pg_class WHERE relname = renamed.name AND relnamespace = c.relnamespace);
END $$;

-- Does the part of a swap that invalidates no cached plan, and so can precede the locks.
-- The duplicate row fails a commit that swap_tables has not preceded.
CREATE OR REPLACE FUNCTION pgland_shadow.begin_swap(job bigint, secret text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET lock_timeout = '5ms' AS $$
DECLARE
  moved_count bigint;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret), pgland_shadow.verify_copies(job);
  EXECUTE format('INSERT INTO pgland_shadow.gate_%s VALUES (true), (true)', job);
  UPDATE pg_depend d SET refobjid = pair.other
    FROM pgland_shadow.relations r, LATERAL (VALUES (r.live_oid, r.own_oid), (r.own_oid, r.live_oid)) pair (own, other), pg_class c
    WHERE r.job_id = job AND r.kind = 'table' AND c.oid = pair.own
      AND d.classid = 'pg_class'::regclass AND d.objid = c.reltoastrelid AND d.deptype = 'i';
  GET DIAGNOSTICS moved_count = ROW_COUNT;
  IF moved_count <> (SELECT count(*) FROM pgland_shadow.relations JOIN pg_class c ON c.oid IN (live_oid, own_oid) WHERE job_id = job AND kind = 'table' AND reltoastrelid <> 0) THEN
    RAISE 'a TOAST table was replaced' USING ERRCODE = 'PL004';
  END IF;
  PERFORM pgland_shadow.exchange_toast_names(job);
  -- swap_tables gives the gate's index this name. pg_upgrade fails unless an index has the name of its constraint.
  UPDATE pg_constraint SET conname = format('swapped_%s', job) WHERE conrelid = format('pgland_shadow.gate_%s', job)::regclass AND contype = 'u';
  -- No row change is in the log, so the change feed is told that any row may differ.
  PERFORM pg_logical_emit_message(true, 'pgland.keyless', live_oid::text) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table';
END $$;

-- Exchanges the files of each live table and index with those of its copy. Every object keeps
-- its OID, so whatever refers to it is unaffected. If job is NULL, it only plans its statements.
CREATE OR REPLACE FUNCTION pgland_shadow.exchange_files(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  exchanged_count bigint;
BEGIN
  PERFORM pgland_shadow.activate_markers(job);
  -- The new name of the copy makes a pg_dump with an older snapshot fail to lock it.
  UPDATE pg_class c
    SET (relfilenode, reltablespace, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible) =
          (other.relfilenode, other.reltablespace, other.reltoastrelid, other.relfrozenxid, other.relminmxid,
           other.relpages, other.reltuples, other.relallvisible),
        relnatts = greatest(c.relnatts, other.relnatts),
        relname = CASE WHEN c.oid = r.own_oid AND r.kind = 'table' THEN format('replaced_%s_%s', job, r.live_oid)::name ELSE c.relname END
    FROM pgland_shadow.relations r, LATERAL (VALUES (r.live_oid, r.own_oid), (r.own_oid, r.live_oid)) pair (own, other), pg_class other
    WHERE r.job_id = job AND r.kind IN ('table', 'index') AND c.oid = pair.own AND other.oid = pair.other;
  GET DIAGNOSTICS exchanged_count = ROW_COUNT;
  IF exchanged_count <> (SELECT 2 * count(*) FROM pgland_shadow.relations WHERE job_id = job AND kind IN ('table', 'index')) THEN
    RAISE 'a table or an index was dropped or replaced' USING ERRCODE = 'PL004';
  END IF;
END $$;

-- Follows begin_swap, whose duplicate row fails a commit without swap_tables, and precedes lock_tables. See early_exchange.go.
-- The row locks keep another transaction from replacing a live file until this one ends.
CREATE OR REPLACE FUNCTION pgland_shadow.exchange_files_early(job bigint, secret text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET lock_timeout = '5ms' AS $$
DECLARE
  has_begun boolean;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  EXECUTE format('SELECT count(*) > 1 FROM pgland_shadow.gate_%s', job) INTO has_begun;
  IF NOT has_begun OR pgland_shadow.has_exchanged_files(job) THEN
    RAISE 'exchange_files_early must follow begin_swap, and precede any other exchange';
  END IF;
  PERFORM pgland_shadow.lock_privileges();
  PERFORM FROM pg_class WHERE oid = ANY (ARRAY(SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind IN ('table', 'index'))) FOR NO KEY UPDATE;
  PERFORM pgland_shadow.exchange_files(job);
END $$;

-- Completes a swap, and exchanges the files unless exchange_files_early has. The caller has
-- called begin_swap and lock_tables, repaired the copies and inserted the verdict. A dry run
-- executes the same statements for no row, which plans them.
CREATE OR REPLACE FUNCTION pgland_shadow.swap_tables(job bigint, secret text, staged_at timestamptz, is_dry_run boolean)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET lock_timeout = '5ms' AS $$
DECLARE
  swapped_job bigint := CASE WHEN NOT is_dry_run THEN job END;
  log regclass;
  problem text;
  has_begun boolean;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret), pgland_shadow.verify_job(job, secret);
  FOR log IN SELECT DISTINCT own_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'log' LOOP
    EXECUTE format($sql$SELECT 'the database restarted' WHERE NOT EXISTS (SELECT FROM %s WHERE pgland_transaction_id = '0')$sql$, log) INTO problem;
    EXIT WHEN problem IS NOT NULL;
  END LOOP;
  problem := coalesce(problem, pgland_shadow.find_foreign_slot(),
    (SELECT cause FROM pgland_shadow.mirror_failures WHERE job_id = job AND start_id = 0 LIMIT 1), pgland_shadow.find_live_difference(job));
  IF problem IS NOT NULL THEN
    RAISE '%', problem USING ERRCODE = 'PL004';
  END IF;

  PERFORM pgland_shadow.exchange_files(swapped_job) WHERE NOT pgland_shadow.has_exchanged_files(job);
  -- This name activates the guard. A customer's DROP TYPE can remove a copy, but not this index.
  UPDATE pg_class SET relname = format('swapped_%s', job) WHERE oid = (SELECT indexrelid FROM pg_index WHERE indrelid = to_regclass('pgland_shadow.gate_' || swapped_job));
  IF NOT FOUND AND NOT is_dry_run THEN
    RAISE 'the index of the gate was dropped' USING ERRCODE = 'PL004';
  END IF;
  WITH swapped AS (UPDATE pgland_shadow.jobs SET transaction_id = pg_current_xact_id() WHERE id = swapped_job RETURNING proposal_id)
  UPDATE pgland.verdicts v SET executed_at = coalesce(staged_at, executed_at) FROM swapped WHERE v.proposal_id = swapped.proposal_id;
  EXECUTE format('WITH begun AS (DELETE FROM pgland_shadow.gate_%1$s WHERE $1 RETURNING 1) INSERT INTO pgland_shadow.barrier_%1$s SELECT FROM begun RETURNING true', job)
    INTO has_begun USING NOT is_dry_run;
  IF has_begun IS NULL AND NOT is_dry_run THEN
    RAISE 'swap_tables must follow begin_swap';
  END IF;
END $$;

-- Follows swap_tables, directly before COMMIT, because what it observes can change.
-- In any other transaction, such as a dry run, it changes nothing.
CREATE OR REPLACE FUNCTION pgland_shadow.finish_swap(yield_keywords text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET lock_timeout = '5ms' AS $$
DECLARE
  job bigint := (SELECT id FROM pgland_shadow.jobs WHERE transaction_id = pg_current_xact_id());
  problem text;
BEGIN
  IF NOT pgland.is_runner() THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  problem := coalesce(pgland_shadow.find_starting_dump(),
    pgland_shadow.find_predicate_lock_holder(ARRAY(SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table'), '0'));
  IF problem IS NOT NULL AND job IS NOT NULL THEN
    RAISE '%', problem USING ERRCODE = 'lock_not_available';
  END IF;
  PERFORM pgland_shadow.yield_to_commands(yield_keywords);
  PERFORM pgland_shadow.require_mirror(job), setval(format('pgland_shadow.state_%s', job), -start_id) FROM pgland_shadow.mirrors WHERE job_id = job;
  -- After reject_mirrored_snapshots, the state can still be negative from a swap that was rolled back.
  IF NOT FOUND THEN
    PERFORM setval(state, 0) FROM to_regclass('pgland_shadow.state_' || job) state WHERE pg_sequence_last_value(state) < 0;
  END IF;
END $$;

-- Disables triggers, or restores their states. The caller does both in one transaction, so no other session sees them disabled.
CREATE OR REPLACE FUNCTION pgland_shadow.switch_triggers(triggers pg_trigger[], is_enabled boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pg_trigger t SET tgenabled = CASE WHEN is_enabled THEN earlier.tgenabled ELSE 'D' END FROM unnest(triggers) earlier WHERE t.oid = earlier.oid;
  PERFORM pgland.invalidate_table(tgrelid, -101) FROM unnest(triggers) GROUP BY tgrelid;
END $$;

-- Deletes the rows at locations in table_oids, which this transaction has inserted into root, and calls inserter, which
-- runs as the job's role. The workspace has fired root's triggers and checked its foreign keys, so they are disabled
-- meanwhile, which no other session sees. A foreign key to a table that is not swapped must still lock its rows.
CREATE OR REPLACE FUNCTION pgland_shadow.write_in_place(job bigint, secret text, root regclass, inserter regprocedure, table_oids oid[], locations tid[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
DECLARE
  tree oid[] := ARRAY(SELECT relid::oid FROM pg_partition_tree(root) UNION SELECT root::oid);
  disabled pg_trigger[];
  leaf regclass;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  IF NOT EXISTS (SELECT FROM pg_proc p, pgland_shadow.jobs j WHERE p.oid = inserter AND j.id = job AND prosecdef AND pg_get_userbyid(proowner) = role_name) THEN
    RAISE 'function % does not run as the role of job %', inserter, job USING ERRCODE = 'insufficient_privilege';
  END IF;
  EXECUTE format('LOCK TABLE %s IN ROW EXCLUSIVE MODE', root);
  -- Logical decoding has the insert of such a row, and a consumer need not get or apply its deletion.
  IF table_oids IS NOT NULL AND pgland_shadow.is_published(root) THEN
    RAISE 'customers changed the sources of rows that it had inserted into the published table %', root USING ERRCODE = 'PL002';
  END IF;
  disabled := ARRAY(SELECT t FROM pg_trigger t WHERE tgrelid = ANY (tree) AND tgenabled <> 'D' AND (tgname = 'pgland_write' OR NOT starts_with(tgname, 'pgland_'))
    AND (tgfoid <> '"RI_FKey_check_ins"'::regproc OR coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) = ANY (pgland_shadow.list_roots(job, 'ACCESS SHARE'))));
  PERFORM pgland_shadow.switch_triggers(disabled, false);
  FOR leaf IN SELECT DISTINCT unnest(table_oids) LOOP
    -- The role may lack the privilege to delete, and the planner can run the owner's code.
    IF leaf <> ALL (tree) OR pgland_shadow.execute_as_owner(leaf, format(
      'WITH deleted AS (DELETE FROM ONLY %%1$s WHERE ctid = ANY (%L::tid[]) RETURNING xmin) SELECT bool_and(pgland.is_own_version(xmin)) FROM deleted',
      ARRAY(SELECT location FROM unnest(table_oids, locations) removed (table_oid, location) WHERE table_oid = leaf)), 'SELECT')::boolean IS NOT TRUE
    THEN
      RAISE 'this transaction has not inserted the rows to delete from %', leaf USING ERRCODE = 'insufficient_privilege';
    END IF;
  END LOOP;
  EXECUTE format('SELECT %s', inserter);
  PERFORM pgland.require_system_search_path();
  PERFORM pgland_shadow.switch_triggers(disabled, true);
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
