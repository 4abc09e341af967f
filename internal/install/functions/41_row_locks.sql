-- Row locks for a fence. The rows can belong to tables that only a SECURITY DEFINER
-- trigger may write. row_groups is an array of objects:
--   table    the table's OID
--   columns  the names of its key columns
--   keys     an array of the text of those columns for each row
--   mode     the lock's strength, as it is written after FOR

-- Returns a FROM item that has the rows of keys, and a FROM clause with the row of one key.
CREATE OR REPLACE FUNCTION pgland.format_row_lookup(row_group jsonb, keys jsonb, OUT key_source text, OUT lookup text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF row_group ->> 'mode' NOT IN ('UPDATE', 'NO KEY UPDATE', 'SHARE', 'KEY SHARE') THEN
    RAISE 'invalid lock mode "%"', row_group ->> 'mode';
  END IF;
  -- A cast to a domain would run its constraints as the caller's owner. The
  -- equality operator of an extension's type is not on the search path.
  SELECT format('jsonb_array_elements(%L) keys (key)', keys),
         format('FROM %s locked_table WHERE %s', (row_group ->> 'table')::oid::regclass,
           string_agg(format('locked_table.%I OPERATOR(%s.=) (keys.key ->> %s)::%s', attname,
             coalesce(equality.schema_name, 'pg_catalog'), position - 1, format_type(pg_basetype(atttypid), -1)), ' AND '))
    INTO key_source, lookup
    FROM jsonb_array_elements_text(row_group -> 'columns') WITH ORDINALITY AS k (name, position)
    JOIN pg_attribute ON attrelid = (row_group ->> 'table')::oid AND attname = k.name::name
    LEFT JOIN LATERAL (
      SELECT o.oprnamespace::regnamespace::text AS schema_name
      FROM pg_amop a JOIN pg_operator o ON o.oid = a.amopopr
      WHERE a.amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree') AND o.oprname = '='
        AND o.oprleft = pg_basetype(atttypid) AND o.oprright = o.oprleft LIMIT 1) equality ON true;
END $$;

-- Tells the node agent that polling starts or ends: see pgland.list_guarded_transactions.
CREATE OR REPLACE FUNCTION pgland.toggle_spin_marker() RETURNS boolean LANGUAGE sql
RETURN pg_catalog.pg_try_advisory_xact_lock_shared(1885826150, pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())::integer);

-- Returns the transactions that can hold a row whose xmax is locker. SQL cannot tell whether
-- that is a transaction or a multixact, so it is read as both.
CREATE OR REPLACE FUNCTION pgland.list_row_holders(locker xid) RETURNS SETOF xid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN NEXT locker;
  IF mxid_age(locker) BETWEEN 1 AND (SELECT mxid_age(datminmxid) FROM pg_database WHERE datname = current_database()) THEN
    RETURN QUERY SELECT xid FROM pg_get_multixact_members(locker) WHERE mode <> 'keysh';
  END IF;
END $$;

-- Locks the rows of row_groups, and returns how many of each group exist.
--
-- It takes the free rows in order, and then polls all the others at once for spin_time. It
-- gets a row when its holder ends, before any waiter has woken up, however long the row's
-- queue is. A real wait follows, so that the watchdog can name the holder. If
-- wait_for_committing_holders has timed out, it polls one row after another instead. That
-- takes longer, but cannot deadlock with customers that lock in the same order.
--
-- Polling is no wait in the lock table, so the advisory locks (1885826151, transaction ID) name
-- the holders for the watchdog, which ends a deadlock with one of them at once.
CREATE OR REPLACE FUNCTION pgland.lock_rows(secret text, row_groups jsonb, spin_time interval) RETURNS bigint[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  row_group jsonb;
  parts record;
  row_count bigint;
  row_counts bigint[] := '{}';
  held_keys jsonb;
  held_count bigint := 0;
  polls text[];
  waits text[];
  is_complete boolean;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOR row_group IN SELECT jsonb_array_elements(row_groups) LOOP
    parts := pgland.format_row_lookup(row_group, row_group -> 'keys');
    IF current_setting('pgland.locks_in_order', true) = 'true' THEN
      PERFORM pgland.toggle_spin_marker();
      EXECUTE format($query$
        SELECT count(*) FROM %1$s, LATERAL (
          SELECT FROM (SELECT generate_series(1, 2147483647)) polls (poll)
          WHERE EXISTS (SELECT %2$s AND polls.poll > 0 FOR %3$s SKIP LOCKED) OR clock_timestamp() >= $1 OR NOT EXISTS (SELECT %2$s OFFSET 0)
          LIMIT 1) polled$query$, parts.key_source, parts.lookup, row_group ->> 'mode') USING statement_timestamp() + spin_time;
      PERFORM pgland.toggle_spin_marker();
    END IF;
    EXECUTE format($query$
      SELECT count(*), jsonb_agg(key) FILTER (WHERE is_locked IS NULL)
      FROM %1$s LEFT JOIN LATERAL (SELECT true %2$s FOR %3$s SKIP LOCKED) locked (is_locked) ON true
      WHERE is_locked OR (
        SELECT count(pg_try_advisory_xact_lock_shared(1885826151, holder::text::oid::integer)) > 0
        FROM (SELECT xmax %2$s OFFSET 0) found (locker), pgland.list_row_holders(locker) holder)$query$,
      parts.key_source, parts.lookup, row_group ->> 'mode') INTO row_count, held_keys;
    row_counts := row_counts || row_count;
    CONTINUE WHEN held_keys IS NULL;
    held_count := held_count + jsonb_array_length(held_keys);
    parts := pgland.format_row_lookup(row_group, held_keys);
    polls := polls || format('(SELECT count(*) FROM %s, LATERAL (SELECT %s AND polls.poll > 0 FOR %s SKIP LOCKED) locked)',
      parts.key_source, parts.lookup, row_group ->> 'mode');
    waits := waits || format('(SELECT count(*) FROM %s, LATERAL (SELECT %s FOR %s) locked)', parts.key_source, parts.lookup, row_group ->> 'mode');
  END LOOP;
  IF held_count = 0 THEN
    RETURN row_counts;
  END IF;
  PERFORM pgland.toggle_spin_marker();
  EXECUTE format($query$
    SELECT is_complete FROM (SELECT generate_series(1, 2147483647)) polls (poll), LATERAL (SELECT %s >= $1 OFFSET 0) polled (is_complete)
    WHERE is_complete OR clock_timestamp() >= $2 LIMIT 1$query$, array_to_string(polls, ' + '))
    INTO is_complete USING held_count, statement_timestamp() + spin_time;
  PERFORM pgland.toggle_spin_marker();
  IF is_complete THEN
    RETURN row_counts;
  END IF;
  EXECUTE 'SELECT ' || array_to_string(waits, ' + ');
  -- A holder can have deleted its row.
  RETURN pgland.lock_rows(secret, row_groups, spin_time);
END $$;

-- Returns, without locking anything, when every transaction that holds a row of row_groups
-- has passed the gate, or after timeout. Such a transaction takes no further lock, so
-- lock_rows cannot deadlock with it, in whatever order customers lock rows.
CREATE OR REPLACE FUNCTION pgland.wait_for_committing_holders(secret text, row_groups jsonb, timeout interval) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  lookups text;
  lockers xid[];
BEGIN
  PERFORM pgland.require_secret(secret);
  SELECT string_agg(format('SELECT locker FROM %s, LATERAL (SELECT xmax %s OFFSET 0) found (locker) WHERE locker <> 0', key_source, lookup), ' UNION ALL ')
    INTO lookups FROM jsonb_array_elements(row_groups) row_group, pgland.format_row_lookup(row_group, row_group -> 'keys');
  WHILE clock_timestamp() BETWEEN statement_timestamp() AND statement_timestamp() + timeout LOOP
    EXECUTE format('SELECT ARRAY(%s)', lookups) INTO lockers;
    lockers := ARRAY(SELECT pgland.list_row_holders(locker) FROM unnest(lockers) locker);
    IF NOT EXISTS (
      SELECT FROM pg_locks WHERE pid <> pg_backend_pid() GROUP BY pid
      HAVING bool_or(transactionid = ANY (lockers) AND mode = 'ExclusiveLock') AND bool_or(relation = 'pgland.gate'::regclass) IS NOT TRUE)
    THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  PERFORM set_config('pgland.locks_in_order', 'true', true);
END $$;
