-- The commit barrier, which stops commits without waiting for their replication. See internal/engine/landing/barrier.go.
--
-- A customer locks the gate, and then calls pgland.pass_barrier. So each transaction that can commit while
-- the barrier is closed was already a holder of the gate. A holder that waits for the barrier can catch a
-- lock timeout and commit, so it fails the closing. That is rare, because customers also pass the barrier before the gate.

-- Returns once each such transaction has ended, or has flushed its commit or prepare record.
-- The caller's statement_timeout limits the wait.
CREATE OR REPLACE FUNCTION pgland.close_barrier(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '25ms' SET deadlock_timeout = '2ms'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  pending_pids integer[];
  has_waiter boolean;
  poll_count integer := 0;
BEGIN
  PERFORM pgland.require_secret(secret);
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
  LOCK TABLE pgland.barrier IN ACCESS EXCLUSIVE MODE;
  IF pgland.get_unarmed_writer_ids() IS NULL THEN
    RAISE 'the gate was not armed' USING ERRCODE = 'lock_not_available';
  END IF;
  LOOP
    SELECT coalesce(array_agg(pid), '{}'), bool_or(is_waiting) INTO pending_pids, has_waiter FROM (
      SELECT pid, bool_or(NOT granted AND relation = 'pgland.barrier'::regclass) AS is_waiting FROM pg_locks
      WHERE database = database_oid AND relation IN ('pgland.gate'::regclass, 'pgland.barrier'::regclass)
        AND pid <> pg_backend_pid() AND (pending_pids IS NULL OR pid = ANY (pending_pids))
      GROUP BY pid HAVING bool_or(granted AND relation = 'pgland.gate'::regclass)) holders;
    IF has_waiter THEN
      RAISE 'a holder of the gate waits for the barrier' USING ERRCODE = 'lock_not_available';
    END IF;
    PERFORM pg_stat_clear_snapshot();
    pending_pids := ARRAY(SELECT pid FROM unnest(pending_pids) pid WHERE pid NOT IN (SELECT a.pid FROM pg_stat_get_activity(NULL) a WHERE wait_event = 'SyncRep'));
    EXIT WHEN pending_pids = '{}';
    poll_count := poll_count + 1;
    -- The shortest sleep takes 1 ms. A poll can have real-time priority, and so take the CPU of a holder.
    PERFORM pg_sleep(0.0005) WHERE poll_count > 1;
  END LOOP;
END $$;

-- Returns the relations that prepared transactions and unarmed writers (11_arming.sql) have locked for writing. Their commits pass no barrier.
-- The OID 0 stands for a table of pgland's, whose write can record a change of any object.
CREATE OR REPLACE FUNCTION pgland.list_prepared_writes(secret text) RETURNS oid[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  -- These include a transaction whose PREPARE waits for a standby. Its locks still have a process.
  prepared_ids xid[] := ARRAY(SELECT transaction FROM pg_prepared_xact());
  unarmed_writes oid[] := ARRAY(SELECT table_oid FROM pgland.list_write_locks(pgland.get_unarmed_writer_ids()));
BEGIN
  PERFORM pgland.require_secret(secret);
  IF prepared_ids = '{}' THEN
    RETURN unarmed_writes;
  END IF;
  RETURN unarmed_writes || ARRAY(
    WITH locks AS MATERIALIZED (TABLE pg_locks)
    SELECT CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relnamespace = 'pgland'::regnamespace) THEN 0 ELSE relation END
    FROM locks
    WHERE virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE transactionid = ANY (prepared_ids) AND granted)
      AND locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND mode NOT IN ('AccessShareLock', 'RowShareLock') AND relation <> ALL ('{pgland.ticket_view, pgland.gate_tickets, pgland.deferred_tickets}'::regclass[]));
END $$;

-- Returns the virtual IDs of the transactions that have requested a lock for writing, among candidate_ids unless that
-- is NULL. Only these can still write under an earlier definition of the gate's functions, because a new lock reloads them.
CREATE OR REPLACE FUNCTION pgland.list_open_writers(candidate_ids text[], includes_prepared boolean) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT virtualtransaction FROM pg_locks
    WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock', 'SIReadLock')
      AND (candidate_ids IS NULL OR virtualtransaction = ANY (candidate_ids)) AND (pid IS NOT NULL OR includes_prepared)
      -- A vacuum has RowExclusiveLock on its indexes.
      AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'i'));
END $$;
