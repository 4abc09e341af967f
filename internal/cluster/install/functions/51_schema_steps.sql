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

-- Counts other transactions' schema changes that can affect one of tables.
CREATE OR REPLACE FUNCTION pgland.count_other_changes(secret text, tables oid[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_schema_secret(secret);
  RETURN (SELECT coalesce(sum(change_count), 0) FROM pgland.object_changes
          WHERE cardinality(tables) > 0 AND object_oid = ANY (tables || 0::oid)
            AND CASE WHEN pg_current_xact_id_if_assigned() IS NULL THEN true ELSE NOT pgland.is_own_version(xmin) END);
END $$;

-- Follows the statements of a fence, which have waited for their locks without holding any.
CREATE OR REPLACE FUNCTION pgland.require_other_change_count(secret text, tables oid[], expected_count bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.count_other_changes(secret, tables) <> expected_count THEN
    RAISE 'another session has changed the schema while the step waited for its locks' USING ERRCODE = 'serialization_failure';
  END IF;
END $$;

-- Makes the index target unique without a scan. The rehearsal has proven that the unique index source, with source_definition,
-- rejects every row that target would. A concurrent build of a unique index would fail upserts: see unique_builds.go.
CREATE OR REPLACE FUNCTION pgland.make_index_unique(target regclass, source regclass, source_definition text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_oid regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = target);
BEGIN
  -- The application's code cannot be this statement.
  IF (starts_with(current_setting('backtrace_functions'), 'pgland_schema_') AND starts_with(current_query(), 'SELECT pgland.make_index_unique(')
      AND (SELECT pgland.is_step_marker(relname) AND pg_has_role(coalesce(nullif(current_setting('role'), 'none'), session_user), relowner, 'USAGE')
           FROM pg_class WHERE oid = target)) IS NOT TRUE
  THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  -- An upsert in progress would enforce target without using it as an arbiter. A reader's plan is right with either definition.
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE ROW EXCLUSIVE MODE', table_oid);
  UPDATE pg_index SET indisunique = true WHERE indexrelid = target AND indisvalid AND pgland.is_enforced_index(source, table_oid, source_definition);
  IF NOT FOUND THEN
    RAISE 'the index % or % was changed during the step', source, target USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  PERFORM pgland.invalidate_table(table_oid, -103);
END $$;

-- True if source is a valid and immediate unique index of target_table, and has definition.
CREATE OR REPLACE FUNCTION pgland.is_enforced_index(source regclass, target_table regclass, definition text) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN EXISTS (
  SELECT FROM pg_index WHERE indexrelid = source AND indrelid = target_table AND indisunique AND indimmediate AND indisvalid AND pg_get_indexdef(indexrelid) = definition);

-- Makes a rollback of this transaction restore each sequence in positions, whose keys are names and whose values are results
-- of pg_sequence_last_value. It skips one that has another position: customers use that one, and would wait for its lock.
CREATE OR REPLACE FUNCTION pgland.isolate_sequences(positions jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  target regclass;
  expected_value bigint;
BEGIN
  -- A proposal's code cannot be this statement.
  IF current_query() <> 'SELECT pgland.isolate_sequences($1)' OR pgland.get_proposal_role() IS NULL THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  FOR target, expected_value IN
    SELECT oid, value::bigint FROM jsonb_each_text(positions) JOIN pg_class ON oid = to_regclass(key)
    WHERE relkind = 'S' AND pg_has_role(pgland.get_proposal_role(), relowner, 'USAGE') ORDER BY oid
  LOOP
    IF pg_sequence_last_value(target) IS NOT DISTINCT FROM expected_value THEN
      -- This gives the sequence a new file with the same state.
      EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', target, (SELECT seqincrement FROM pg_sequence WHERE seqrelid = target));
      PERFORM set_config('pgland.has_isolated_sequences', 'on', true);
    END IF;
  END LOOP;
END $$;

-- Precedes the commit. nextval logs a position that is 32 values ahead, at which a branch or a promoted standby would continue.
CREATE OR REPLACE FUNCTION pgland.log_isolated_sequences() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval(seqrelid, pg_sequence_last_value(seqrelid)) FROM pg_sequence WHERE xmin = pg_current_xact_id()::xid;
END $$;
