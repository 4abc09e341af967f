-- The ranges of a job: see 28_sequence_ranges.sql. Its sessions draw from the sequence range_J_S instead of the sequence S.

-- Repairs draw further values, so the range ends with the partitions that plain SQL would reach, and if limits_digits, before a further digit.
CREATE OR REPLACE FUNCTION pgland_shadow.create_sequence_range(
  job bigint, secret text, target oid, duration interval, has_conflicted boolean, expected_duration interval, value_count bigint, limits_digits boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  definition pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = target);
  name text := format('pgland_shadow.range_%s_%s', job, target);
  plain_last_value numeric;
  max_value numeric;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  IF NOT has_sequence_privilege(pgland.get_proposal_role(), target, 'USAGE, UPDATE') THEN
    RAISE 'permission denied for sequence %', target::regclass USING ERRCODE = 'insufficient_privilege';
  ELSIF definition.seqincrement < 0 OR definition.seqcycle THEN
    RAISE 'the change cannot be staged key by key, because it uses sequence %, which descends or cycles, after it locks rows', target::regclass
      USING ERRCODE = 'PL002', HINT = 'Put the INSERT before every UPDATE and DELETE.';
  END IF;
  plain_last_value := pgland.get_sequence_position(definition) + value_count::numeric * definition.seqincrement;
  max_value := least(definition.seqmax, CASE WHEN limits_digits THEN 10::numeric ^ length(abs(plain_last_value)::text) - 1 END,
    (SELECT min(end_value) - 1 FROM pgland.list_partition_ends(target) WHERE NOT has_default AND end_value > plain_last_value));
  -- The claim itself takes the first value of a sequence that was never called.
  EXECUTE format('CREATE SEQUENCE %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s', name, definition.seqincrement, definition.seqmin, floor(max_value),
    least(pgland.predict_sequence_position(target, duration, has_conflicted, expected_duration, ARRAY[value_count])::numeric
      + definition.seqincrement * CASE WHEN pg_sequence_last_value(target) IS NULL THEN 2 ELSE 1 END, floor(max_value)));
  PERFORM pgland_shadow.set_privileges(name, 'USAGE', pgland.get_proposal_role());
END $$;

-- Fails if one of targets has reached its range. In the transaction that has swapped the job, it also claims the ranges.
CREATE OR REPLACE FUNCTION pgland_shadow.verify_sequence_ranges(job bigint, secret text, targets oid[], is_claim boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '5ms' SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  target oid;
  range_oid regclass;
  first_value bigint;
  last_value bigint;
BEGIN
  IF (is_claim AND (SELECT transaction_id FROM pgland_shadow.jobs WHERE id = job) = pg_current_xact_id_if_assigned()) IS NOT TRUE THEN
    PERFORM pgland_shadow.require_write_secret(job, secret);
  END IF;
  FOREACH target IN ARRAY targets LOOP
    range_oid := format('pgland_shadow.range_%s_%s', job, target);
    SELECT seqstart, pg_sequence_last_value(range_oid) INTO first_value, last_value FROM pg_sequence WHERE seqrelid = range_oid;
    CONTINUE WHEN last_value IS NULL;
    IF is_claim THEN
      PERFORM pgland.claim_sequence_range(target, first_value, last_value);
    ELSIF pg_sequence_last_value(target) >= first_value THEN
      PERFORM pgland.raise_range_conflict(target);
    END IF;
  END LOOP;
  -- A claim of no sequence always fails, and makes the plans for the fence.
  BEGIN
    PERFORM pgland.claim_sequence_range(NULL, NULL, NULL) WHERE NOT is_claim;
  EXCEPTION WHEN SQLSTATE 'PL021' THEN
    NULL;
  END;
END $$;
