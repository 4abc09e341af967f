-- The guard of a transaction that can block customers. See internal/engine/fence.
--
-- The transaction and its watchdog communicate through advisory locks:
--   watch_key               The transaction holds it until it ends.
--   -watch_key              The watchdog holds it from an interrupt until end_try asks for it.
--   (1885826146, end_time)  The transaction holds it while it can hold customers' locks.
--   (1885826159, pid)       The same. The watchdog can test it without reading the lock table.

-- The clock in milliseconds, reduced to fit an advisory lock's key.
CREATE OR REPLACE FUNCTION pgland.get_clock_milliseconds() RETURNS integer LANGUAGE sql
RETURN (pg_catalog.date_part('epoch', pg_catalog.clock_timestamp()) * 1000)::bigint % 1000000000;

-- Precedes a transaction's first lock on customers' data, and each fence. It returns when
-- no deadlock check is due during a fence. Its advisory lock tells the watchdog to
-- interrupt before a later check, and when the commit is expected.
CREATE OR REPLACE FUNCTION pgland.begin_locking(deadlock_timeout interval, expected_milliseconds integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR poll IN 1 .. 100 LOOP
    IF pgland.find_due_deadlock_check(deadlock_timeout, '50ms') IS NULL THEN
      PERFORM pg_advisory_xact_lock_shared(1885826146, pgland.get_clock_milliseconds() + expected_milliseconds),
        pg_advisory_xact_lock_shared(1885826159, pg_backend_pid());
      RETURN;
    END IF;
    PERFORM pg_sleep(0.002), pg_stat_clear_snapshot();
  END LOOP;
  RAISE 'customers'' lock waits kept reaching deadlock_timeout (%)', deadlock_timeout USING ERRCODE = 'lock_not_available';
END $$;

-- Precedes COMMIT, and returns the time. A synchronous commit would keep the locks
-- while it waits for standbys, and no timer could end that wait.
CREATE OR REPLACE FUNCTION pgland.finish_fence(watch_key bigint) RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(OPERATOR(pg_catalog.-) watch_key) THEN
    RAISE 'the watchdog interrupted the transaction' USING ERRCODE = 'query_canceled';
  END IF;
  SET LOCAL synchronous_commit = off;
  RETURN pg_catalog.clock_timestamp();
END $$;

-- Follows the rollback to a try's savepoint. The watchdog sends no further cancellation
-- for an interrupt once this has returned. is_blocking is true if a session still waits
-- for the transaction, or if a statement that waited has not ended within timeout_milliseconds.
CREATE OR REPLACE FUNCTION pgland.end_try(watch_key bigint, timeout_milliseconds integer, OUT was_interrupted boolean, OUT is_blocking boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  BEGIN
    was_interrupted := NOT pg_try_advisory_xact_lock_shared(-watch_key);
    PERFORM set_config('lock_timeout', timeout_milliseconds::text, true), pg_advisory_xact_lock_shared(-watch_key);
    RAISE SQLSTATE 'PL008'; -- This releases the lock.
  EXCEPTION WHEN SQLSTATE 'PL008' THEN
    is_blocking := (pgland.inspect_locks(pg_backend_pid(), watch_key)).waiter_pid IS NOT NULL;
  WHEN lock_not_available THEN
    is_blocking := true;
  END;
END $$;

-- Starts the fence's deadline. A timer that is already running ignores a new
-- value, so it is stopped first.
CREATE OR REPLACE FUNCTION pgland.start_fence(timeout_milliseconds integer) RETURNS timestamptz
LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL transaction_timeout = 0;
  RETURN CASE WHEN pg_catalog.set_config('transaction_timeout', timeout_milliseconds::pg_catalog.text, true) IS NOT NULL
              THEN pg_catalog.clock_timestamp() END;
END $$;

-- The two locking functions give up early, and detect a deadlock before a
-- customer does. The proposal's own code runs with neither timer, because it
-- could catch their errors and commit a result that depends on timing.
CREATE OR REPLACE FUNCTION pgland.close_armed_gate(secret text, OUT unarmed_writer_ids text[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  LOCK TABLE pgland.gate IN EXCLUSIVE MODE;
  unarmed_writer_ids := pgland.get_unarmed_writer_ids();
  IF unarmed_writer_ids IS NULL THEN
    RAISE 'the gate was not armed' USING ERRCODE = 'lock_not_available';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland.close_gate(secret text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.close_armed_gate(secret) <> '{}' THEN
    RAISE 'the gate was not armed for every open transaction' USING ERRCODE = 'lock_not_available';
  END IF;
END $$;

-- COMMIT writes the transaction's notifications while it holds every lock, and handles no signal meanwhile. No function lists
-- them. They are in the memory contexts of the transaction and its subtransactions, and have a hash table if there are 16 or more.
CREATE OR REPLACE FUNCTION pgland.limit_notifications(secret text, max_bytes integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  byte_count bigint;
BEGIN
  PERFORM pgland.require_secret(secret);
  SELECT sum(used_bytes) INTO byte_count FROM pg_get_backend_memory_contexts()
    WHERE name IN ('TopTransactionContext', 'CurTransactionContext', 'Pending Notifies') HAVING bool_or(name = 'Pending Notifies');
  IF byte_count > max_bytes THEN
    RAISE 'the notifications of the change take % bytes of memory, and the limit is %: PostgreSQL writes them during the commit, and customers would wait for that',
      byte_count, max_bytes USING ERRCODE = 'PL002', HINT = 'Divide the change into several proposals or a series, or give pg_notify a shorter payload, such as the key.';
  END IF;
END $$;
