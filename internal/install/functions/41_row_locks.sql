-- The row locks that a landing takes before it executes.

-- Locks the rows of target whose key_columns equal one of the keys, and returns
-- how many it found. key_values holds the values of one column after another. The
-- rows can belong to tables that only a SECURITY DEFINER trigger may write.
--
-- For the statement's first spin_time it polls all the rows instead of waiting for
-- each in turn. It then gets a row when its current holder ends, before any waiter
-- has woken up, however long the row's queue is. A real wait follows, so that
-- PostgreSQL can detect a deadlock and the watchdog can name the holder.
CREATE OR REPLACE FUNCTION pgland.lock_rows(secret text, target regclass, key_columns name[], key_values text[], lock_mode text, spin_time interval)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  key_count integer := cardinality(key_values) / cardinality(key_columns);
  keys text;
  condition text;
  row_count bigint;
  is_complete boolean;
BEGIN
  PERFORM pgland.require_secret(secret);
  IF lock_mode NOT IN ('UPDATE', 'NO KEY UPDATE', 'SHARE', 'KEY SHARE') THEN
    RAISE 'invalid lock_mode "%"', lock_mode;
  END IF;
  -- A cast to a domain would run its constraints as this function's owner. The
  -- equality operator of an extension's type is not on the search path.
  SELECT format('unnest(%s) keys (%s)', string_agg(format('$1[%s:%s]', (position - 1) * key_count + 1, position * key_count), ', '),
           string_agg('value' || position, ', ')),
         string_agg(format('locked_table.%I OPERATOR(%s.=) keys.value%s::%s', attname,
           coalesce(equality.schema_name, 'pg_catalog'), position, format_type(pg_basetype(atttypid), -1)), ' AND ')
    INTO keys, condition
    FROM unnest(key_columns) WITH ORDINALITY AS k (name, position)
    JOIN pg_attribute ON attrelid = target AND attname = k.name
    LEFT JOIN LATERAL (
      SELECT o.oprnamespace::regnamespace::text AS schema_name
      FROM pg_amop a JOIN pg_operator o ON o.oid = a.amopopr
      WHERE a.amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree') AND o.oprname = '='
        AND o.oprleft = pg_basetype(atttypid) AND o.oprright = o.oprleft LIMIT 1) equality ON true;
  -- The existing rows are counted only if a poll locks fewer than key_count.
  EXECUTE format($query$
    SELECT locked_count, is_complete FROM (SELECT generate_series(1, 2147483647)) polls (poll), LATERAL (
      SELECT count(*), count(*) >= $2 OR count(*) >= (SELECT count(*) FROM %1$s, LATERAL (SELECT FROM %2$s locked_table WHERE %3$s OFFSET 0) found)
      FROM %1$s, LATERAL (SELECT FROM %2$s locked_table WHERE %3$s AND polls.poll > 0 FOR %4$s SKIP LOCKED) locked
      OFFSET 0) polled (locked_count, is_complete)
    WHERE is_complete OR clock_timestamp() >= $3 LIMIT 1$query$,
    keys, target, condition, lock_mode) INTO row_count, is_complete USING key_values, key_count, statement_timestamp() + spin_time;
  IF NOT is_complete THEN
    EXECUTE format('SELECT count(*) FROM %s, LATERAL (SELECT FROM %s locked_table WHERE %s FOR %s) locked', keys, target, condition, lock_mode)
      INTO row_count USING key_values;
  END IF;
  RETURN row_count;
END $$;
