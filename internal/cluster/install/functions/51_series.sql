-- Proposals that land after another one, and the parts of a series. The package series has the invariants.

-- Starts the landings that are no longer blocked, and refuses those whose predecessor is refused.
CREATE OR REPLACE FUNCTION pgland.advance_successors(landing_timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  successor record;
BEGIN
  FOR successor IN
    SELECT p.id, p.after_id, v.state AS predecessor_state FROM pgland.proposals p LEFT JOIN pgland.verdicts v ON v.proposal_id = p.after_id AND v.confirmed
    WHERE coalesce(p.after_id, p.series_id) IS NOT NULL AND p.state IN ('queued', 'rehearsing', 'rehearsed')
      AND CASE WHEN v.state = 'refused' THEN true
               WHEN p.state = 'rehearsed' AND p.land_requested_by IS NOT NULL AND p.held_since IS NULL AND pgland.is_unblocked(p.after_id, p.series_id)
               THEN pgland.get_approval(p.id) ->> 'state' <> 'pending' END
    FOR NO KEY UPDATE OF p SKIP LOCKED
  LOOP
    IF successor.predecessor_state IS DISTINCT FROM 'refused' THEN
      PERFORM pgland.start_landing(successor.id, landing_timeout);
    ELSE
      PERFORM pgland.refuse_successor(successor.id, successor.after_id);
    END IF;
  END LOOP;
END $$;

-- The caller has locked the row of the open proposal.
CREATE OR REPLACE FUNCTION pgland.refuse_successor(proposal text, predecessor text) RETURNS void LANGUAGE sql
BEGIN ATOMIC
  UPDATE pgland.proposals SET state = 'refused', progress = '', lease_owner = NULL, version = version + 1 WHERE id = proposal;
  INSERT INTO pgland.verdicts (proposal_id, state, refusal) VALUES (proposal, 'refused', jsonb_build_object(
    'reason', 'predecessor_refused', 'message', format('it depends on proposal %s, which was refused', predecessor),
    'hint', format('`pgland show %s` has the cause.', predecessor)));
END;

-- A part that is in its fence holds its row's lock, so it has committed or is refused when the series' verdict is.
CREATE OR REPLACE FUNCTION pgland.refuse_open_parts() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.refuse_successor(id, NEW.id) FROM unnest(ARRAY(
    SELECT id FROM pgland.proposals WHERE series_id = NEW.id AND state NOT IN ('landed', 'refused') ORDER BY id FOR NO KEY UPDATE)) id;
  RETURN NULL;
END $$;

CREATE TRIGGER refuse_open_parts AFTER UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN (NEW.state = 'refused' AND NEW.strategy = 'series') EXECUTE FUNCTION pgland.refuse_open_parts();

-- Follows the refusal of a series in its transaction, after which no part can commit. It also counts a landing that is not confirmed.
CREATE OR REPLACE FUNCTION pgland.require_landed_part_count(series text, expected_count integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.proposals WHERE series_id = series AND state = 'landed' AND part_number > expected_count) THEN
    RAISE 'more than % parts of series % have landed', expected_count, series USING ERRCODE = 'PL001';
  END IF;
END $$;

-- An effect counts only in the part that releases its key.
CREATE OR REPLACE FUNCTION pgland.add_series_counts() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  series text := (SELECT series_id FROM pgland.proposals WHERE id = NEW.proposal_id);
BEGIN
  IF series IS NOT NULL THEN
    INSERT INTO pgland.series_counts
      SELECT series, counts.target, counts.kind, counts.count - coalesce((
        SELECT (summary -> 'reused_count')::bigint FROM jsonb_path_query(NEW.result, '$.effects[*]') summary
        WHERE counts.kind = 'effects' AND summary ->> 'destination' = counts.target), 0)
      FROM pgland.list_result_counts(NEW.result) counts
      ON CONFLICT (series_id, target, kind) DO UPDATE SET count = series_counts.count + excluded.count;
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER add_series_counts AFTER UPDATE OF confirmed ON pgland.verdicts FOR EACH ROW
  WHEN (NEW.confirmed AND NOT OLD.confirmed AND NEW.state = 'landed') EXECUTE FUNCTION pgland.add_series_counts();

-- The number of the last part of a series whose landing is confirmed, or 0.
CREATE OR REPLACE FUNCTION pgland.count_landed_parts(series text) RETURNS integer LANGUAGE sql STABLE
RETURN coalesce((SELECT part_number FROM pgland.proposals WHERE series_id = series AND state = 'landed'
                   AND (SELECT confirmed FROM pgland.verdicts WHERE proposal_id = id) ORDER BY part_number DESC LIMIT 1), 0);

CREATE OR REPLACE FUNCTION pgland.get_landed_range(series text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT encrypted_range FROM pgland.proposals WHERE series_id = series AND state = 'landed' AND NOT is_migration AND part_number = (SELECT pgland.count_landed_parts(series)));

-- The result is a model.Series.
CREATE OR REPLACE FUNCTION pgland.describe_series(series text) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object('landed_part_count', pgland.count_landed_parts(series),
  'reverted_part_count', (
    SELECT count(*) FROM pgland.proposals part JOIN pgland.proposals undo ON undo.reverts_id = part.id JOIN pgland.verdicts ON proposal_id = undo.id
    WHERE part.series_id = series AND undo.state = 'landed' AND confirmed),
  'refused_part_number', (
    SELECT max(part.part_number) FROM pgland.proposals whole JOIN pgland.proposals part ON part.series_id = whole.id JOIN pgland.verdicts ON proposal_id = part.id
    WHERE whole.id = series AND whole.state = 'refused' AND part.state = 'refused' AND confirmed AND part.part_number > pgland.count_landed_parts(series)),
  'is_migration', (SELECT is_migration FROM pgland.proposals WHERE id = series), 'landed', jsonb_build_object(
  'tables', ARRAY(SELECT jsonb_build_object('table', target) || jsonb_object_agg(kind, count)
                  FROM pgland.series_counts WHERE series_id = series AND kind <> 'effects' GROUP BY target ORDER BY target),
  'effects', ARRAY(SELECT jsonb_build_object('destination', target, 'count', count)
                   FROM pgland.series_counts WHERE series_id = series AND kind = 'effects' ORDER BY target),
  'checks', '[]'::jsonb));

-- Tells a runner whether its branch includes a proposal's landing.
CREATE OR REPLACE FUNCTION pgland.has_landed(proposal text) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = proposal AND state = 'landed');

-- Lets the execution of a predecessor commit on a branch, without a verdict.
CREATE OR REPLACE FUNCTION pgland.end_branch_execution(secret text) RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
BEGIN ATOMIC
  SELECT pgland.require_secret(secret);
  SELECT pgland.enable_functions();
  SELECT pgland.apply_pending_objects();
END;
