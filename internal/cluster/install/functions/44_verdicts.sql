-- The verdict that a landing writes in its own transaction.

-- Does the part of the verdict's work that can precede the fence. It checks the
-- lease and the pause, and writes one row.
CREATE OR REPLACE FUNCTION pgland.prepare_landed_verdict(secret text, proposal text, token bigint, used_strategy text)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  UPDATE pgland.proposals
    SET state = 'landed', strategy = used_strategy, progress = '', lease_owner = NULL, version = version + 1
    WHERE id = proposal AND lease_token = token AND state IN ('sealing', 'landing');
  IF NOT FOUND THEN
    RAISE 'lease % on proposal % is no longer held', token, proposal USING ERRCODE = 'PL001';
  END IF;
  -- A pause first updates the same row, so it is either visible now or waits for this transaction.
  IF EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = proposal) THEN
    RAISE 'proposal % is paused', proposal USING ERRCODE = 'PL005';
  END IF;
END $$;

-- Follows prepare_landed_verdict in the same transaction. reused_counts has an
-- increment for each element of the result's effects.
CREATE OR REPLACE FUNCTION pgland.insert_landed_verdict(
  secret text, proposal text, landed_result jsonb, last_attempts jsonb, fence_started_at timestamptz, reused_counts bigint[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  path text[];
BEGIN
  PERFORM pgland.require_secret(secret);
  IF 0 < ANY (reused_counts) THEN
    FOR position IN 1 .. cardinality(reused_counts) LOOP
      path := ARRAY['effects', (position - 1)::text, 'reused_count'];
      landed_result := jsonb_set(landed_result, path, to_jsonb(coalesce((landed_result #> path)::bigint, 0) + reused_counts[position]));
    END LOOP;
  END IF;
  PERFORM pgland.verify_untracked_state(), pgland.enable_functions();
  PERFORM pgland.apply_pending_objects();
  -- A landing that did not close the gate passes it like any other writer.
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
  PERFORM pgland.pass_barrier();
  INSERT INTO pgland.verdicts (proposal_id, state, result, executed_at, transaction_id, fence_milliseconds, attempts)
    VALUES (proposal, 'landed', landed_result, now(), pg_current_xact_id(),
            date_part('epoch', clock_timestamp() - fence_started_at) * 1000, last_attempts);
END $$;

-- Captured rows are not encrypted, and a member of pg_read_all_data could read them after the commit.
CREATE OR REPLACE FUNCTION pgland.delete_captured_rows(secret text, leaves oid[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  DELETE FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND leaf_oid = ANY (leaves);
END $$;
