-- The outbox.

CREATE TABLE pgland.effects (
  destination text COLLATE "C" NOT NULL,
  idempotency_key text COLLATE "C" NOT NULL,
  payload jsonb NOT NULL,
  proposal_id text NOT NULL,
  sequence_number bigint GENERATED ALWAYS AS IDENTITY UNIQUE,
  -- The position among the proposal's effects for this destination. First
  -- attempts are made in this order, so a small proposal overtakes a large one.
  ordinal integer NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now(),

  -- 'submitting' is an email whose final dot may have been sent.
  state text NOT NULL DEFAULT 'pending' CHECK (state IN ('pending', 'submitting', 'delivered', 'in_doubt', 'failed')),
  -- '-infinity' before the first attempt. During an attempt, the end of its lease.
  next_attempt_at timestamptz NOT NULL DEFAULT '-infinity',
  -- The fencing token. It is random, because a failover can roll back a counter.
  claim_token uuid,
  attempt_count integer NOT NULL DEFAULT 0,
  last_error text NOT NULL DEFAULT '',
  delivered_at timestamptz,
  resolved_by text NOT NULL DEFAULT '',
  PRIMARY KEY (destination, idempotency_key)
) WITH (autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 10000, vacuum_truncate = off);
CREATE INDEX ON pgland.effects (proposal_id, sequence_number);
CREATE INDEX ON pgland.effects (destination, next_attempt_at, ordinal) WHERE state = 'pending';
CREATE INDEX ON pgland.effects (state, sequence_number) WHERE state IN ('submitting', 'in_doubt', 'failed');
-- The expression keeps the planner from using another index for this order.
CREATE INDEX ON pgland.effects (proposal_id, destination, (ordinal - 100)) WHERE state = 'pending' AND next_attempt_at = '-infinity' AND ordinal > 100;

-- The proposals with effects beyond the first 100 that await their first attempt.
-- Those are claimed through this table, so that no claim has to skip the effects of
-- a large landing that is not yet committed or confirmed.
CREATE TABLE pgland.effect_backlogs (
  destination text COLLATE "C",
  proposal_id text,
  PRIMARY KEY (destination, proposal_id)
) WITH (vacuum_truncate = off);

-- Adds a proposal's effects for one destination, whose keys are distinct, and
-- returns how many of them an earlier proposal released with the same payload.
CREATE FUNCTION pgland.insert_effects(
  secret text, proposal text, effect_destination text, keys text[], payloads jsonb[], ordinal_offset integer DEFAULT 0)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  inserted_count bigint;
  conflicting_key text;
BEGIN
  PERFORM pgland.require_secret(secret);
  INSERT INTO pgland.effects (destination, idempotency_key, payload, proposal_id, ordinal)
    SELECT effect_destination, key, payload, proposal, ordinal_offset + ordinal
    FROM unnest(keys, payloads) WITH ORDINALITY AS new (key, payload, ordinal)
    ON CONFLICT DO NOTHING;
  GET DIAGNOSTICS inserted_count = ROW_COUNT;
  IF ordinal_offset + cardinality(keys) > 100 THEN
    INSERT INTO pgland.effect_backlogs VALUES (effect_destination, proposal) ON CONFLICT DO NOTHING;
  END IF;
  IF inserted_count < cardinality(keys) THEN
    SELECT key INTO conflicting_key FROM unnest(keys, payloads) AS new (key, payload)
      WHERE payload <> (SELECT e.payload FROM pgland.effects e WHERE e.destination = effect_destination AND e.idempotency_key = key)
      LIMIT 1;
    IF FOUND THEN
      RAISE 'idempotency key has another payload' USING ERRCODE = 'PL003', DETAIL = conflicting_key, TABLE = effect_destination;
    END IF;
  END IF;
  RETURN cardinality(keys) - inserted_count;
END $$;
