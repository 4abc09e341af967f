-- The outbox.

-- Adds a proposal's effects for one destination, whose keys are distinct, and
-- returns how many of them an earlier proposal released with the same payload.
-- The arrays are those of an encryption.EffectColumns.
CREATE OR REPLACE FUNCTION pgland.insert_effects(
  secret text, proposal text, effect_destination text, keys text[], contents jsonb[], ordinal_offset integer DEFAULT 0)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  inserted_count bigint;
  conflicting_content text;
BEGIN
  PERFORM pgland.require_secret(secret);
  INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal)
    SELECT effect_destination, key, content, proposal, ordinal_offset + ordinal
    FROM unnest(keys, contents) WITH ORDINALITY AS new (key, content, ordinal)
    ON CONFLICT (destination, key_digest) DO NOTHING;
  GET DIAGNOSTICS inserted_count = ROW_COUNT;
  IF ordinal_offset + cardinality(keys) > 100 THEN
    INSERT INTO pgland.effect_backlogs VALUES (effect_destination, proposal) ON CONFLICT DO NOTHING;
  END IF;
  IF inserted_count < cardinality(keys) THEN
    SELECT content INTO conflicting_content FROM unnest(keys, contents) AS new (key, content)
      WHERE content -> 'digest' <> (SELECT e.content -> 'digest' FROM pgland.effects e WHERE e.destination = effect_destination AND e.key_digest = key)
      LIMIT 1;
    IF FOUND THEN
      RAISE 'idempotency key has another payload' USING ERRCODE = 'PL003', DETAIL = conflicting_content, TABLE = effect_destination;
    END IF;
  END IF;
  RETURN cardinality(keys) - inserted_count;
END $$;
