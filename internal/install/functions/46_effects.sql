-- The outbox.

-- Adds a proposal's effects for one destination, whose keys are distinct, and
-- returns how many of them an earlier proposal released with the same payload.
CREATE OR REPLACE FUNCTION pgland.insert_effects(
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
