-- A proposal's setval. disable_functions makes every call by name run replace_setval.
--
-- Invariants:
--
-- 1. A sequence never moves backward, because only nextval changes it.
-- 2. It moves with the verdict, unless the proposal can use it afterwards. It then moves
--    at once, by at most 1% of its remaining values, so that a refusal leaves only a gap.

-- Returns the value that precedes the next one of a sequence.
CREATE OR REPLACE FUNCTION pgland.get_sequence_position(definition pg_sequence, OUT last_position numeric)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  last_position := pg_sequence_last_value(definition.seqrelid); -- Its lock excludes ALTER SEQUENCE.
  IF last_position IS NULL THEN
    EXECUTE format('SELECT last_value::numeric - CASE WHEN is_called THEN 0 ELSE $1 END FROM %s', definition.seqrelid::regclass)
      INTO last_position USING definition.seqincrement;
  END IF;
END $$;

-- Moves target to last_position, plus the values that customers draw meanwhile, unless it is past that.
--
-- setval could undo a customer's nextval, and ALTER SEQUENCE would block it. This calls nextval with
-- the distance as its increment, which is set in a subtransaction that rolls back. The cache of 33
-- exceeds what the WAL has reserved, so the call is logged, and the bound ends that cache after one value.
CREATE OR REPLACE FUNCTION pgland.advance_sequence(target oid, last_position numeric) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = target);
  distance numeric := last_position - pgland.get_sequence_position(definition);
BEGIN
  IF distance * definition.seqincrement > 0 AND pg_sequence_last_value(target) IS NULL THEN
    PERFORM nextval(target); -- The first call adds no increment.
    distance := last_position - pg_sequence_last_value(target);
  END IF;
  IF distance * definition.seqincrement > 0 THEN
    UPDATE pg_sequence SET seqincrement = distance, seqcache = 33,
      seqmax = least(seqmax, last_position + abs(distance) - 1), seqmin = greatest(seqmin, last_position - abs(distance) + 1)
    WHERE seqrelid = target;
  ELSIF definition.seqcache = 1 THEN
    RETURN;
  END IF;
  -- The session first returns the values that it has cached.
  WHILE (last_position - nextval(target)) * definition.seqincrement > 0 LOOP
  END LOOP;
  RAISE SQLSTATE 'PL011';
EXCEPTION WHEN SQLSTATE 'PL011' THEN
  NULL;
WHEN sequence_generator_limit_exceeded THEN -- Customers have drawn values since the distance was computed.
  IF (last_position - pgland.get_sequence_position(definition)) * definition.seqincrement > 0 THEN
    PERFORM pgland.advance_sequence(target, last_position);
  END IF;
END $$;

-- Records that target is to reach last_position, and returns true if it is already past that.
CREATE OR REPLACE FUNCTION pgland.request_sequence_position(target regclass, last_position numeric) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER STRICT SET search_path = pg_catalog, pg_temp SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  execution pgland.executions := (SELECT e FROM pgland.executions e WHERE transaction_id = pg_current_xact_id());
  definition pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = target);
  step_count numeric;
  remaining_count numeric;
BEGIN
  IF execution.setval_mode IS NULL THEN
    PERFORM pgland.reject_call('setval');
  ELSIF NOT has_sequence_privilege(execution.role_name, target, 'UPDATE') THEN
    RAISE 'permission denied for sequence %', target USING ERRCODE = 'insufficient_privilege';
  ELSIF definition.seqcycle THEN
    PERFORM pgland.raise_violation(format('a proposal cannot call setval on %s, which cycles', target), 'Make that call outside the proposal.');
  END IF;
  step_count := (last_position - pgland.get_sequence_position(definition)) / definition.seqincrement;
  remaining_count := (CASE WHEN definition.seqincrement > 0 THEN definition.seqmax ELSE definition.seqmin END - last_position) / definition.seqincrement;
  PERFORM pgland.add_pending_object('advanced_sequence', target, last_position);
  IF execution.setval_mode = 'immediate' AND step_count * 99 > remaining_count THEN
    PERFORM pgland.raise_violation(format('setval would use over 1%% of the remaining values of %s, and a refusal could not undo that', target),
      'Put it after every statement that uses a sequence, and outside dynamic SQL. It then takes effect only with the verdict.');
  ELSIF execution.setval_mode = 'immediate' THEN
    PERFORM pgland.advance_sequence(target, last_position);
  END IF;
  RETURN step_count < 0;
END $$;

-- True if a sequence at last_position would repeat values. The column that owns it decides, if that has
-- any, because a branch's sequence is up to 32 values ahead of the primary's.
CREATE OR REPLACE FUNCTION pgland.is_sequence_restart(definition pg_sequence, last_position numeric) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last_key numeric;
  last_key_query text := (
    SELECT format('SELECT %s(%I) FROM %s', CASE WHEN definition.seqincrement > 0 THEN 'max' ELSE 'min' END, attname, attrelid::regclass)
    FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE classid = 'pg_class'::regclass AND objid = definition.seqrelid AND refclassid = 'pg_class'::regclass
      AND atttypid = ANY ('{int2, int4, int8, numeric}'::regtype[]) AND has_column_privilege(attrelid, attnum, 'SELECT'));
BEGIN
  IF last_key_query IS NOT NULL THEN
    EXECUTE last_key_query INTO last_key;
  END IF;
  RETURN (coalesce(last_key, definition.seqstart::numeric + definition.seqincrement) - last_position) * definition.seqincrement > 0;
END $$;

CREATE OR REPLACE FUNCTION pgland.replace_setval(target regclass, value bigint, is_called boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = target);
  last_position numeric := value::numeric - CASE WHEN is_called THEN 0 ELSE definition.seqincrement END;
BEGIN
  IF definition.seqrelid IS NULL THEN
    RAISE '% is not a sequence', target USING ERRCODE = 'wrong_object_type';
  ELSIF value NOT BETWEEN definition.seqmin AND definition.seqmax THEN
    RAISE 'setval: % is outside the range of sequence %, which is % to %', value, target, definition.seqmin, definition.seqmax USING ERRCODE = 'numeric_value_out_of_range';
  ELSIF pgland.request_sequence_position(target, last_position) AND pgland.is_rehearsal() AND pgland.is_sequence_restart(definition, last_position) THEN
    PERFORM pgland.raise_violation(format('setval would move %s backward to %s, so that it repeats values', target, value),
      'A proposal can only move a sequence forward. Restart it with your migration tool.');
  END IF;
  RETURN value;
END $$;
