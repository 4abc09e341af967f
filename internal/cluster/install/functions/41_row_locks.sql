-- Row locks for a fence. A lookup can run the table's code, so it runs as the proposal's role, or as
-- the owner of a table that only a SECURITY DEFINER trigger may write. row_groups is an array of objects:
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
  -- jsonb_to_record calls the type's input function, where a cast could be any user's. The base type on both
  -- sides leaves no choice of operator. The equality operator of an extension's type is not on the search path.
  SELECT format('jsonb_array_elements(%L) keys (key)', keys),
         format('FROM %s locked_table WHERE %s', (row_group ->> 'table')::oid::regclass,
           string_agg(format('locked_table.%1$I::%4$s OPERATOR(%2$s.=) ' || CASE WHEN pg_basetype(atttypid)::oid < 16384 THEN '(keys.key ->> %3$s)::%4$s'
             ELSE $sql$(SELECT value FROM jsonb_to_record(jsonb_build_object('value', keys.key ->> %3$s)) parsed (value %4$s))$sql$ END
             -- Without constants, the planner would lock and plan every partition. The OR keeps them out of the index condition.
             || CASE WHEN partition_key.key_values IS NULL THEN ''
                ELSE ' AND (locked_table.%1$I::%4$s OPERATOR(%2$s.=) ANY (%5$L::%4$s[]) OR locked_table.%1$I::%4$s OPERATOR(%2$s.=) %6$L::%4$s)' END,
             attname, coalesce(equality.schema_name, 'pg_catalog'), position - 1, format_type(pg_basetype(atttypid), -1),
             partition_key.key_values, partition_key.key_values[1]), ' AND '))
    INTO key_source, lookup
    FROM jsonb_array_elements_text(row_group -> 'columns') WITH ORDINALITY AS k (name, position)
    JOIN pg_attribute ON attrelid = (row_group ->> 'table')::oid AND attname = k.name::name
    LEFT JOIN LATERAL (
      SELECT o.oprnamespace::regnamespace::text AS schema_name
      FROM pg_amop a JOIN pg_operator o ON o.oid = a.amopopr
      WHERE a.amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree') AND o.oprname = '='
        AND o.oprleft = pg_basetype(atttypid) AND o.oprright = o.oprleft LIMIT 1) equality ON true
    LEFT JOIN LATERAL (
      SELECT ARRAY(SELECT key ->> (position - 1)::integer FROM jsonb_array_elements(keys) key) AS key_values
      FROM pg_partitioned_table, pg_type t WHERE partrelid = attrelid AND t.oid = pg_basetype(atttypid) AND typarray <> 0 LIMIT 1) partition_key ON true;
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
--
-- If spin_time is NULL, it waits for each row in turn, without a timeout.
CREATE OR REPLACE FUNCTION pgland.lock_permitted_rows(row_groups jsonb, spin_time interval) RETURNS bigint[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '25ms' SET plan_cache_mode = force_generic_plan SET jit = off AS $$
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
  FOR row_group IN SELECT jsonb_array_elements(row_groups) LOOP
    parts := pgland.format_row_lookup(row_group, row_group -> 'keys');
    IF spin_time IS NULL THEN
      SET LOCAL lock_timeout = 0;
      EXECUTE format('SELECT count(*) FROM %s, LATERAL (SELECT %s FOR %s) locked', parts.key_source, parts.lookup, row_group ->> 'mode') INTO row_count;
      row_counts := row_counts || row_count;
      CONTINUE;
    END IF;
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
  RETURN pgland.lock_permitted_rows(row_groups, spin_time);
END $$;

-- Returns, without locking anything, when every transaction that holds a row of row_groups
-- has passed the gate, or after timeout. Such a transaction takes no further lock, so
-- lock_rows cannot deadlock with it, in whatever order customers lock rows.
CREATE OR REPLACE FUNCTION pgland.wait_for_permitted_rows(row_groups jsonb, timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  lookups text;
  lockers xid[];
BEGIN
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

-- True if the role can look up and lock every row of row_group. The key's text is parsed as that role, which for the
-- table's owner must not run the constraints of a domain that is nested in the key's type.
CREATE OR REPLACE FUNCTION pgland.can_lock_rows(role_oid oid, row_group jsonb, is_owner boolean) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  target oid := row_group ->> 'table';
BEGIN
  RETURN pgland.can_role_read_table(role_oid, target) AND has_any_column_privilege(role_oid, target, 'UPDATE') AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = target AND atttypid >= 16384 AND row_group -> 'columns' ? attname AND EXISTS (
      SELECT FROM pg_type WHERE oid = pg_basetype(atttypid)
        AND (NOT has_schema_privilege(role_oid, typnamespace, 'USAGE') OR is_owner AND NOT pgland.is_trusted_type(oid))));
END $$;

CREATE OR REPLACE FUNCTION pgland.can_lock_all_rows(row_groups jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM jsonb_array_elements(row_groups) row_group WHERE NOT pgland.can_lock_rows(to_regrole(quote_ident(current_user)), row_group, false));
END $$;

-- Calls lock_permitted_rows, or wait_for_permitted_rows if is_wait, for each run of row_groups with the same owner. If even
-- the owner cannot lock a group, as under FORCE ROW LEVEL SECURITY, its count is 0. The caller then closes the gate instead.
CREATE OR REPLACE FUNCTION pgland.lock_rows_as_owners(secret text, row_groups jsonb, duration interval, is_wait boolean) RETURNS bigint[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  run record;
  row_counts bigint[] := '{}';
BEGIN
  PERFORM pgland.require_secret(secret);
  FOR run IN
    SELECT owner_oid, jsonb_agg(row_group ORDER BY position) AS groups FROM (
      SELECT *, position - row_number() OVER (PARTITION BY owner_oid ORDER BY position) AS run_number FROM (
        SELECT *, (SELECT relowner FROM pg_class WHERE oid = (row_group ->> 'table')::oid AND pgland.can_lock_rows(relowner, row_group, true)) AS owner_oid
        FROM jsonb_array_elements(row_groups) WITH ORDINALITY listed (row_group, position)) owned) numbered
    GROUP BY owner_oid, run_number ORDER BY min(position)
  LOOP
    IF run.owner_oid IS NULL THEN
      row_counts := row_counts || array_fill(0::bigint, ARRAY[jsonb_array_length(run.groups)]);
    ELSIF is_wait THEN
      PERFORM pgland.execute_as(run.owner_oid, format('SELECT pgland.wait_for_permitted_rows(%L, %L)', run.groups, duration));
    ELSE
      row_counts := row_counts || pgland.execute_as(run.owner_oid, format('SELECT pgland.lock_permitted_rows(%L, %L)', run.groups, duration))::bigint[];
    END IF;
  END LOOP;
  RETURN row_counts;
END $$;

-- Only a superuser can set deadlock_timeout. NULL restores the runner's.
CREATE OR REPLACE FUNCTION pgland.set_deadlock_detection(secret text, is_enabled boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.require_secret(secret), set_config('deadlock_timeout', CASE WHEN is_enabled THEN '2ms' END, true);
END $$;

CREATE OR REPLACE FUNCTION pgland.lock_rows(secret text, row_groups jsonb, spin_time interval, OUT row_counts bigint[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.set_deadlock_detection(secret, true);
  row_counts := CASE WHEN pgland.can_lock_all_rows(row_groups) THEN pgland.lock_permitted_rows(row_groups, spin_time)
                     ELSE pgland.lock_rows_as_owners(secret, row_groups, spin_time, false) END;
  PERFORM pgland.set_deadlock_detection(secret, false);
END $$;

CREATE OR REPLACE FUNCTION pgland.wait_for_committing_holders(secret text, row_groups jsonb, timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.can_lock_all_rows(row_groups) THEN
    PERFORM pgland.wait_for_permitted_rows(row_groups, timeout);
  ELSE
    PERFORM pgland.lock_rows_as_owners(secret, row_groups, timeout, true);
  END IF;
END $$;
