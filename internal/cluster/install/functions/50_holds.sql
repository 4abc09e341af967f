-- A hold keeps an approved proposal from landing: the freeze, its requested time, the windows of its tables, or an
-- unattended restart since its request. A started series or migration is also held while it does not meet a requirement.
--
-- Invariants:
--
-- 1. A proposal enters the state landed only if it has no hold and no unmet requirement, as
--    read after its row was locked. Its verdict's decided_at precedes the start of its next hold.
--    Only the verdict of a series is exempt, because its parts write all of its changes.
-- 2. A landing keeps that lock until it commits. So once a freeze has committed, and the
--    row of each started landing was then locked once, no landing commits without an override.
-- 3. A held proposal waits in the state rehearsed, and a started one returns to it. A started
--    series stays in the state landing while its parts wait. None of their deadlines run.
-- 4. A shadow landing starts early enough to be staged at the end of its hold, which is then
--    its staged_for. It commits no earlier, and is suspended if its hold ends at another time.
--
-- Invariant 1 needs only the triggers. recheck_landings provides progress.

-- The periods in which a window is open, from the day before moment to 15 days after it.
CREATE OR REPLACE FUNCTION pgland.list_open_periods(schedule pgland.landing_windows, moment timestamptz) RETURNS tstzmultirange
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  today date := moment AT TIME ZONE schedule.time_zone;
BEGIN
  -- An hour that daylight saving time skips can move opens_at past closes_at.
  RETURN (
    SELECT range_agg(tstzrange(opens_at, greatest(opens_at, closes_at)))
    FROM generate_series(-1, 15) day_offset,
      timezone(schedule.time_zone, today + day_offset + schedule.start_time) opens_at,
      timezone(schedule.time_zone, today + day_offset + (schedule.end_time <= schedule.start_time)::int + schedule.end_time) closes_at
    WHERE to_char((today + day_offset)::timestamp, 'dy') = ANY (schedule.days));
END $$;

-- Returns the periods near moment in which each table that the proposal may write has an open window, and the
-- names of those tables' windows. Both are NULL if there are none. With "drift max", it may write any table.
CREATE OR REPLACE FUNCTION pgland.find_open_periods(proposal text, series text, moment timestamptz, OUT periods tstzmultirange, OUT window_names text[])
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  WITH windows AS MATERIALIZED (
    SELECT name, pgland.add_current_names(tables, table_oids) AS table_names, pgland.list_open_periods(w, moment) AS open_periods FROM pgland.landing_windows w),
  written AS (
    SELECT target FROM unnest(array_remove(ARRAY[proposal, series], NULL)) id, pgland.list_rehearsed_counts(id) WHERE kind NOT IN ('effects', 'advanced_sequence')
    UNION SELECT unnest(table_names) FROM windows WHERE (SELECT drift_max_count > 0 FROM pgland.proposals WHERE id = coalesce(series, proposal))),
  targets AS (
    SELECT CASE WHEN EXISTS (SELECT FROM windows WHERE target = ANY (table_names)) THEN target ELSE '*' END AS target FROM written
    UNION SELECT '*' WHERE NOT EXISTS (SELECT FROM written)),
  applied AS (SELECT * FROM targets JOIN windows ON target = ANY (table_names))
  SELECT (SELECT range_intersect_agg(table_periods) FROM (SELECT range_agg(open_periods) FROM applied GROUP BY target) t (table_periods)),
         (SELECT array_agg(DISTINCT name) FROM applied)
  INTO periods, window_names;
END $$;

-- hold is a model.Hold, or NULL if the proposal may commit at moment. Unless the policy
-- changes, that stays so until changes_at, which is NULL for "indefinitely".
CREATE OR REPLACE FUNCTION pgland.find_hold(proposal text, moment timestamptz, OUT hold jsonb, OUT changes_at timestamptz)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  request record;
  windows record;
  window_names text[];
  periods tstzmultirange;
BEGIN
  SELECT p.series_id, subject.land_at, subject.land_before,
      (SELECT freeze_id FROM pgland.overrides WHERE proposal_id = subject.id) AS overridden_id,
      (SELECT to_jsonb(f) - 'is_singleton' - 'request_key' FROM pgland.freezes f WHERE is_singleton) AS current_freeze,
      EXISTS (SELECT FROM pgland.landing_windows) AS has_windows,
      EXISTS (SELECT FROM pgland.approval_requirements) AND pgland.is_started_without_approvers(subject.id, subject.state, subject.strategy) AS lacks_approvers,
      EXISTS (SELECT FROM pgland.unattended_restarts WHERE subject.id = ANY (held_proposal_ids)) AS precedes_restart
    INTO request FROM pgland.proposals p JOIN pgland.proposals subject ON subject.id = coalesce(p.series_id, p.id) WHERE p.id = proposal;
  periods := multirange(tstzrange(request.land_at, request.land_before)) * multirange(tstzrange(moment, NULL));
  IF request.has_windows AND request.overridden_id IS NULL AND NOT isempty(periods) THEN
    windows := pgland.find_open_periods(proposal, request.series_id, lower(periods));
    window_names := windows.window_names;
    periods := periods * coalesce(windows.periods, periods);
  END IF;
  IF periods @> moment THEN
    changes_at := (SELECT upper(period) FROM unnest(periods) period LIMIT 1);
  ELSE
    changes_at := lower(periods);
    hold := jsonb_strip_nulls(jsonb_build_object('until', changes_at, 'windows', window_names, 'cause',
      CASE WHEN changes_at = request.land_at THEN 'time' WHEN changes_at IS NOT NULL THEN 'window' ELSE 'no_window' END));
  END IF;
  IF request.lacks_approvers THEN
    hold := jsonb_build_object('cause', 'requirement', 'next', hold);
    changes_at := NULL;
  END IF;
  IF request.precedes_restart THEN
    hold := jsonb_build_object('cause', 'restart', 'next', hold);
    changes_at := NULL;
  END IF;
  IF request.current_freeze ->> 'id' <> coalesce(request.overridden_id, '') THEN
    hold := jsonb_build_object('cause', 'freeze', 'freeze', request.current_freeze, 'next', hold);
    changes_at := NULL;
  END IF;
END $$;

-- Returns whether the proposal is held. If so, or if is_running, it records when to check
-- again. may_stage is true if it may start during its hold. The caller has locked its row.
CREATE OR REPLACE FUNCTION pgland.apply_hold(proposal text, is_running boolean, landing_timeout interval, OUT is_held boolean,
                                             OUT may_stage boolean, OUT changes_at timestamptz)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  checked_version bigint;
  stages_at timestamptz;
BEGIN
  -- One snapshot provides both, so no change of the policy is missed.
  SELECT timing.hold IS NOT NULL, policy_version, timing.changes_at INTO is_held, checked_version, changes_at
    FROM pgland.settings, pgland.find_hold(proposal, clock_timestamp()) timing;
  may_stage := false;
  IF is_held THEN
    SELECT changes_at - 1.5 * (report #> '{plan, expected_ms}')::float8 * interval '1 ms' INTO stages_at
      FROM pgland.proposals JOIN pgland.rehearsals ON proposal_id = id AND number = 1 WHERE id = proposal AND strategy = 'shadow' AND series_id IS NULL;
    may_stage := (stages_at <= now()) IS TRUE;
    UPDATE pgland.proposals SET held_since = coalesce(held_since, now()), policy_version = checked_version,
      recheck_at = least(changes_at, CASE WHEN NOT may_stage THEN stages_at END, now() + landing_timeout / 2), version = version + 1 WHERE id = proposal;
    -- The proposals that wait for this one outlast its next check and its landing.
    WITH RECURSIVE chain (id) AS (
      SELECT proposal UNION SELECT p.id FROM chain JOIN pgland.proposals p ON p.after_id = chain.id
      WHERE coalesce(p.after_id, p.series_id) IS NOT NULL AND p.state IN ('queued', 'rehearsing', 'rehearsed'))
    UPDATE pgland.proposals SET deadline = now() + 2 * landing_timeout WHERE id = ANY (ARRAY(
      SELECT id FROM pgland.proposals WHERE id = ANY (ARRAY(TABLE chain)) AND id <> proposal AND state = 'rehearsed' AND deadline < now() + 2 * landing_timeout
      FOR NO KEY UPDATE SKIP LOCKED));
  ELSIF is_running THEN
    UPDATE pgland.proposals SET policy_version = checked_version, recheck_at = changes_at WHERE id = proposal;
  END IF;
END $$;

-- staged_for is that of the proposal. The planner inlines this function, so it costs other landings nothing.
CREATE OR REPLACE FUNCTION pgland.has_lapsed_while_staged(proposal text, staged_for timestamptz) RETURNS boolean LANGUAGE sql STABLE
RETURN staged_for IS NOT NULL AND pgland.get_approval(proposal) ->> 'state' = 'pending';

-- Starts a requested landing whose hold has ended, and suspends a started one that may no longer commit. The caller has locked its row.
CREATE OR REPLACE FUNCTION pgland.recheck_landing(proposal text, landing_timeout interval, rehearsed_timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_started boolean;
  is_series boolean;
  staged_until timestamptz;
  timing record;
BEGIN
  UPDATE pgland.proposals SET policy_version = NULL, recheck_at = NULL, held_since = NULL, version = version + 1,
      deadline = deadline + coalesce(now() - held_since, '0'), land_requested_at = CASE WHEN held_since IS NULL THEN land_requested_at ELSE now() END
    WHERE id = proposal AND state IN ('rehearsed', 'sealing', 'landing')
    RETURNING state <> 'rehearsed', strategy = 'series', staged_for INTO is_started, is_series, staged_until;
  IF is_started THEN
    timing := pgland.apply_hold(proposal, true, landing_timeout);
    IF is_series OR pgland.list_unmet_requirements(proposal) IS NULL AND NOT pgland.has_lapsed_while_staged(proposal, staged_until) AND (
      timing.may_stage AND timing.changes_at = staged_until OR NOT timing.is_held AND (staged_until > clock_timestamp()) IS NOT TRUE) THEN
      RETURN;
    END IF;
    UPDATE pgland.proposals SET state = 'rehearsed', progress = '', lease_owner = NULL, lease_token = lease_token + 1, deadline = now() + rehearsed_timeout,
      contended_duration = '0', failed_attempt_count = 0
      WHERE id = proposal;
  END IF;
  PERFORM pgland.start_landing(proposal, landing_timeout);
END $$;

-- Checks some of the landings whose last check is outdated, and returns their IDs.
CREATE OR REPLACE FUNCTION pgland.recheck_landings(landing_timeout interval, rehearsed_timeout interval) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  proposal text;
BEGIN
  FOREACH proposal IN ARRAY ARRAY(
    SELECT id FROM pgland.proposals
    WHERE state IN ('rehearsed', 'sealing', 'landing') AND (recheck_at <= now() OR policy_version <> (SELECT policy_version FROM pgland.settings))
    ORDER BY state = 'rehearsed', sequence_number LIMIT 200 FOR NO KEY UPDATE SKIP LOCKED)
  LOOP
    PERFORM pgland.recheck_landing(proposal, landing_timeout, rehearsed_timeout);
    RETURN NEXT proposal;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgland.increase_policy_version() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pgland.settings SET policy_version = policy_version + 1;
  RETURN NULL;
END $$;

-- Each writer locks the row of pgland.settings first, so they cannot deadlock.
CREATE TRIGGER increase_policy_version BEFORE INSERT OR UPDATE OR DELETE ON pgland.approval_requirements EXECUTE FUNCTION pgland.increase_policy_version();
CREATE TRIGGER increase_policy_version BEFORE INSERT OR UPDATE OR DELETE ON pgland.landing_windows EXECUTE FUNCTION pgland.increase_policy_version();
CREATE TRIGGER increase_policy_version BEFORE INSERT OR UPDATE OR DELETE ON pgland.freezes EXECUTE FUNCTION pgland.increase_policy_version();
CREATE TRIGGER increase_policy_version BEFORE INSERT OR UPDATE OR DELETE ON pgland.overrides EXECUTE FUNCTION pgland.increase_policy_version();

-- Runs before the fence takes its locks.
CREATE OR REPLACE FUNCTION pgland.require_no_hold() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_held boolean;
BEGIN
  SELECT hold IS NOT NULL OR EXISTS (SELECT FROM pgland.approval_requirements) AND pgland.list_unmet_requirements(NEW.id) IS NOT NULL, changes_at
    INTO is_held, NEW.recheck_at FROM pgland.find_hold(NEW.id, clock_timestamp());
  IF is_held OR NEW.staged_for > clock_timestamp() OR pgland.has_lapsed_while_staged(NEW.id, NEW.staged_for) THEN
    RAISE 'the policy does not allow proposal % to land now', NEW.id USING ERRCODE = 'PL006';
  END IF;
  RETURN NEW;
END $$;

CREATE TRIGGER require_no_hold BEFORE UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN (NEW.state = 'landed' AND OLD.state <> 'landed' AND NEW.strategy <> 'series') EXECUTE FUNCTION pgland.require_no_hold();

-- Runs under the fence's locks, with one index lookup. Its caller has fixed search_path.
CREATE OR REPLACE FUNCTION pgland.require_open_period() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT recheck_at <= NEW.decided_at AND strategy <> 'series' FROM pgland.proposals WHERE id = NEW.proposal_id) THEN
    RAISE 'the time in which proposal % could land has ended', NEW.proposal_id USING ERRCODE = 'PL006';
  END IF;
  RETURN NEW;
END $$;

CREATE TRIGGER require_open_period BEFORE INSERT ON pgland.verdicts FOR EACH ROW WHEN (NEW.state = 'landed') EXECUTE FUNCTION pgland.require_open_period();
