-- The schema steps of a migration. The package engine/migration has the invariants.

CREATE OR REPLACE FUNCTION pgland.format_schema_session_mark(secret text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN 'pgland_schema_' || encode(sha256(textsend(secret)), 'hex');

-- Makes a runner's session an ordinary one of the proposal's role, whose schema changes are allowed and
-- counted, and whose new tables are enrolled. A proposal's code cannot call it: its transaction has an ID.
CREATE OR REPLACE FUNCTION pgland.begin_schema_session(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (pgland.is_runner() AND pg_current_xact_id_if_assigned() IS NULL AND current_query() = 'SELECT pgland.begin_schema_session($1)') IS NOT TRUE THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  PERFORM pgland.get_schema_version(), set_config('backtrace_functions', pgland.format_schema_session_mark(secret), false);
  -- end_schema_guard counts calls. A waiter's deadlock check cancels an autovacuum, and makes the step lose a deadlock.
  PERFORM set_config('track_functions', 'all', false), set_config('deadlock_timeout', '500ms', false);
END $$;

CREATE OR REPLACE FUNCTION pgland.require_schema_secret(secret text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('backtrace_functions') IS DISTINCT FROM pgland.format_schema_session_mark(secret) THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

-- Precedes the fence in each earlier transaction of a step. It locks the row that a freeze waits for: see 50_holds.sql.
CREATE OR REPLACE FUNCTION pgland.prepare_schema_build(secret text, proposal text, token bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  PERFORM FROM pgland.proposals WHERE id = proposal AND lease_token = token AND state IN ('sealing', 'landing') FOR NO KEY UPDATE;
  IF NOT FOUND THEN
    RAISE 'lease % on proposal % is no longer held', token, proposal USING ERRCODE = 'PL001';
  END IF;
  IF (SELECT hold IS NOT NULL FROM pgland.find_hold(proposal, clock_timestamp())) THEN
    RAISE 'the policy does not allow proposal % to land now', proposal USING ERRCODE = 'PL006';
  END IF;
END $$;

-- Precedes the fence in the last transaction of a schema step.
CREATE OR REPLACE FUNCTION pgland.prepare_schema_verdict(secret text, proposal text, token bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  UPDATE pgland.proposals SET state = 'landed', progress = '', lease_owner = NULL, version = version + 1
    WHERE id = proposal AND lease_token = token AND state IN ('sealing', 'landing') AND strategy = 'schema';
  IF NOT FOUND THEN
    RAISE 'lease % on proposal % is no longer held', token, proposal USING ERRCODE = 'PL001';
  END IF;
  DELETE FROM pgland.schema_cleanups WHERE proposal_id = proposal;
END $$;

-- Ends that fence.
CREATE OR REPLACE FUNCTION pgland.insert_schema_verdict(secret text, proposal text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  INSERT INTO pgland.verdicts (proposal_id, state, result, executed_at, transaction_id, fence_milliseconds)
    VALUES (proposal, 'landed', '{"tables": [], "checks": [], "effects": []}', now(), pg_current_xact_id(),
            (date_part('epoch', clock_timestamp()) - current_setting('pgland.fence_started_at')::float8) * 1000);
END $$;
