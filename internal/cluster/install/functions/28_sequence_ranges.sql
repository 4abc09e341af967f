-- A plan can generate identifiers before it has the row locks that the file would hold. It then takes them
-- from a range ahead of the sequence, and claims that range as it commits. journal/lock-order.md has the options.
--
-- Invariants:
--
-- 1. A claim succeeds only if the sequence has returned no value of the range, and none above it.
-- 2. It follows the landing's last row lock, so each value is as if it were generated under all of them.
-- 3. The sequence does not move before the claim, so a failed attempt uses no value.
-- 4. The verdict restores the file of each redirected sequence, so no other session sees the redirection.
--
-- SQLSTATE PL021: the sequence has reached the range.

-- Returns each value at which the range partitions of a column that target fills are interrupted.
CREATE OR REPLACE FUNCTION pgland.list_partition_ends(target oid) RETURNS TABLE (end_value numeric, has_default boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN QUERY WITH RECURSIVE filled (root_oid, table_oid, column_name) AS (
    SELECT attrelid, attrelid, attname FROM (
      SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid WHERE refclassid = 'pg_class'::regclass AND refobjid = target
      UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND deptype = 'i') uses (table_oid, number)
      JOIN pg_attribute ON attrelid = table_oid AND attnum = number JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'p' AND NOT relispartition
    UNION SELECT root_oid, inhrelid, column_name FROM filled JOIN pg_inherits ON inhparent = table_oid JOIN pg_partitioned_table ON partrelid = inhrelid
  ), bounds AS MATERIALIZED (
    -- A bound is printed as FOR VALUES FROM ('1') TO ('9').
    SELECT root_oid, partdefid <> 0 AS has_default_partition, btrim(split_part(split_part(bound, '(', 2), ')', 1), '''') AS lower_bound,
      btrim(split_part(bound, '(', 3), ''')') AS upper_bound
    FROM filled JOIN pg_partitioned_table ON partrelid = table_oid AND partstrat = 'r' AND partnatts = 1
      JOIN pg_attribute ON attrelid = table_oid AND attnum = partattrs[0] AND attname = column_name
      JOIN pg_inherits ON inhparent = table_oid JOIN pg_class c ON c.oid = inhrelid, pg_get_expr(relpartbound, 0) bound)
  SELECT upper_bound::numeric, has_default_partition FROM bounds
  WHERE pg_input_is_valid(upper_bound, 'numeric') AND (root_oid, upper_bound) NOT IN (SELECT root_oid, lower_bound FROM bounds);
END $$;

-- Returns a position that target is unlikely to pass within duration, by a sample of its rate. The
-- distance is at most 1% of the values that remain for the sequence and for the columns that it fills.
-- has_conflicted is true once customers have reached an earlier range of the same landing.
-- The landing is expected to take expected_duration, and to use as many values as one element of value_counts says.
CREATE OR REPLACE FUNCTION pgland.predict_sequence_position(target oid, duration interval, has_conflicted boolean, expected_duration interval, value_counts bigint[]) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = target);
  earlier_position numeric := pgland.get_sequence_position(definition);
  seconds numeric := extract(epoch FROM duration);
  sample_seconds numeric := least(greatest(seconds / 400, 0.01), 0.3);
  max_value numeric := least(definition.seqmax, (
    SELECT min(CASE pg_basetype(atttypid) WHEN 'smallint'::regtype THEN 0x7fff WHEN 'integer'::regtype THEN 0x7fffffff
      WHEN 'numeric'::regtype THEN 10::numeric ^ (information_schema._pg_numeric_precision(atttypid, atttypmod) - information_schema._pg_numeric_scale(atttypid, atttypmod)) - 1 END)
    FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE refclassid = 'pg_class'::regclass AND refobjid = target));
  last_position numeric;
  observed_count numeric;
  step_count numeric;
  remaining_count numeric;
  expected_count numeric;
BEGIN
  PERFORM pg_sleep(sample_seconds);
  last_position := pgland.get_sequence_position(definition);
  -- The addend and the factor cover the sampling error.
  observed_count := 2 * (last_position - earlier_position) / definition.seqincrement * seconds / sample_seconds;
  step_count := observed_count + least(4 * seconds / sample_seconds, 1600);
  remaining_count := (max_value - last_position) / definition.seqincrement;
  -- A sample misses batch jobs, and the claims of other landings. That allowance is at most 0.1% of the used values
  -- a second, because partitions and formats are often sized for the sequence's current magnitude.
  step_count := greatest(step_count, least(1000 * seconds, (last_position - definition.seqmin) / definition.seqincrement / 1000 * seconds, remaining_count / 10000));
  -- A format can limit the number of digits, so only customers' own use may bring the sequence near a further digit.
  IF NOT has_conflicted THEN
    step_count := least(step_count, 2 * observed_count + (10::numeric ^ length(abs(last_position)::text) - last_position) / definition.seqincrement / 100);
  END IF;
  step_count := least(step_count, remaining_count / 100);
  -- The gap takes at most half of the values between plain SQL's last one and a further digit or the end of the partitions.
  -- If customers use that half meanwhile, they are about to pass the limit anyway, and only one that fails an insert still applies.
  IF step_count >= 1 THEN
    expected_count := (last_position - earlier_position) / definition.seqincrement * extract(epoch FROM expected_duration) / sample_seconds;
    step_count := least(step_count, (
      WITH ends AS MATERIALIZED (SELECT * FROM pgland.list_partition_ends(target))
      SELECT min(free_count / 2)
      FROM (SELECT last_position + value_count::numeric * definition.seqincrement FROM unnest(value_counts) value_count) plain (last_value),
        LATERAL (TABLE ends UNION ALL SELECT 10::numeric ^ length(abs(last_value)::text), true) limits (end_value, can_be_passed),
        LATERAL (SELECT (end_value - 1 - last_value) / definition.seqincrement) distance (free_count)
      WHERE free_count >= 0 AND NOT (can_be_passed AND (has_conflicted OR expected_count > free_count / 2))));
  END IF;
  RETURN last_position + floor(greatest(step_count, 0)) * definition.seqincrement;
END $$;

CREATE OR REPLACE FUNCTION pgland.raise_range_conflict(target oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE 'sequence % reached the identifiers that the landing had generated ahead of it', target::regclass USING ERRCODE = 'PL021';
END $$;

-- Moves the ascending sequence target from below first_value to at least last_value, in one atomic step.
--
-- As in advance_sequence, that is a call of nextval with another increment. Its bound makes it fail from first_value on.
CREATE OR REPLACE FUNCTION pgland.claim_sequence_range(target oid, first_value numeric, last_value numeric) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The first call of nextval adds no increment.
  distance numeric := last_value - coalesce(pg_sequence_last_value(target), nextval(target));
  claimed_value bigint;
BEGIN
  BEGIN
    DISCARD SEQUENCES;
    UPDATE pg_sequence SET seqincrement = distance, seqcache = 33, seqcycle = false, seqmax = least(seqmax, first_value - 1 + distance)
    WHERE seqrelid = target AND seqincrement > 0 AND distance > last_value - first_value;
    IF FOUND THEN
      claimed_value := nextval(target);
    END IF;
    RAISE SQLSTATE 'PL011';
  EXCEPTION WHEN SQLSTATE 'PL011' OR sequence_generator_limit_exceeded THEN
    NULL;
  END;
  IF (claimed_value >= last_value) IS NOT TRUE THEN
    PERFORM pgland.raise_range_conflict(target);
  END IF;
END $$;

-- Returns the sequences of every schema that have one of names, which are those of footprint.SessionUse.
-- It returns NULL if a name has no sequence, if one cannot be redirected, or if they would need over half of the slots.
CREATE OR REPLACE FUNCTION pgland.find_redirectable_sequences(names text[]) RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT array_agg(seqrelid ORDER BY seqrelid)
    FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, lower(btrim(split_part(relname, '.', -1), '" ')) name
    WHERE name = ANY (names) AND relpersistence <> 't'
    HAVING count(DISTINCT name) = cardinality(names) AND count(*) <= 8 AND bool_and(
      seqincrement > 0 AND NOT seqcycle AND relpersistence = 'p' AND NOT pgland.is_new_relation(seqrelid) AND NOT pgland.is_installed_object(relnamespace, relname)
      AND reltablespace = (SELECT reltablespace FROM pg_class WHERE oid = 'pgland.scratch_sequence_1'::regclass)));
END $$;

-- Precedes a customer's GRANT or REVOKE, which would fail with "tuple concurrently updated" if it
-- waited for the row of a redirected sequence or a swapped table instead. The watchdog limits this wait.
CREATE OR REPLACE FUNCTION pgland.share_scratch_sequences() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(1885826149, slot) FROM generate_series(0, 16) slot;
END $$;

-- Makes nextval on the sequences with names return values of a range until the verdict, which is expected within duration.
-- Each gets the file of a scratch sequence, so defaults, identity columns, stored code and currval run unchanged.
-- It returns the position that precedes each range. first_positions is that result of the landing's first attempt, or NULL.
-- The last two arguments are those of predict_sequence_position.
CREATE OR REPLACE FUNCTION pgland.redirect_sequences(
  secret text, names text[], duration interval, first_positions bigint[], expected_duration interval, value_counts bigint[]) RETURNS bigint[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  targets oid[];
  target oid;
  slot integer := 0;
  scratch regclass;
  positions bigint[] := '{}';
  has_conflicted boolean;
BEGIN
  PERFORM pgland.require_secret(secret);
  -- A proposal's code cannot be this statement, even if it has registered a secret.
  IF current_query() <> 'SELECT pgland.redirect_sequences($1, $2, $3, $4, $5, $6)' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  PERFORM pg_sequence_last_value(unnest(pgland.find_redirectable_sequences(names))); -- Its lock excludes ALTER SEQUENCE.
  targets := pgland.find_redirectable_sequences(names);
  IF targets IS NULL THEN
    RAISE 'the definition of one of the sequences % has changed since the rehearsal', names USING ERRCODE = 'PL002', HINT = 'Submit the proposal again.';
  END IF;
  FOREACH target IN ARRAY targets LOOP
    -- After isolate_sequences, no other session can draw a value.
    IF pgland.is_own_version((SELECT xmin FROM pg_sequence WHERE seqrelid = target)) THEN
      positions := positions || pg_sequence_last_value(target);
      CONTINUE;
    END IF;
    LOOP
      slot := slot + 1;
      scratch := to_regclass('pgland.scratch_sequence_' || slot);
      IF scratch IS NULL THEN
        RAISE 'other landings use all scratch sequences, or an open transaction has changed privileges' USING ERRCODE = 'lock_not_available';
      END IF;
      EXIT WHEN pg_try_advisory_xact_lock(1885826149, slot);
    END LOOP;
    -- The row lock waits for another landing that has redirected target.
    INSERT INTO pgland.pending_objects SELECT 'sequence_file', oid, relfilenode::bigint FROM pg_class WHERE oid = target FOR UPDATE;
    has_conflicted := (pg_sequence_last_value(target) > first_positions[cardinality(positions) + 1]) IS TRUE;
    positions := positions || setval(scratch, pgland.predict_sequence_position(target, duration, has_conflicted, expected_duration, value_counts));
    INSERT INTO pgland.pending_objects VALUES ('sequence_range', target, positions[cardinality(positions)]);
    UPDATE pg_class SET relfilenode = pg_relation_filenode(scratch) WHERE oid = target;
  END LOOP;
  RETURN positions;
END $$;

-- Ends the redirection of target, and claims the values after initial_position that were drawn.
CREATE OR REPLACE FUNCTION pgland.restore_sequence(target oid, initial_position numeric) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last_value bigint := pg_sequence_last_value(target);
BEGIN
  UPDATE pg_class SET relfilenode = (SELECT value FROM pgland.pending_objects WHERE kind = 'sequence_file' AND object_oid = target)::bigint::oid WHERE oid = target;
  IF last_value > initial_position THEN
    PERFORM pgland.claim_sequence_range(target, initial_position + 1, last_value);
  END IF;
END $$;
