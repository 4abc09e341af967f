-- Approval of proposals.
--
-- Invariants:
--
-- 1. A proposal enters the states sealing, landing and landed only if
--    get_approval does not say "pending". A trigger enforces this for every
--    writer, and the landed verdict needs the state landing.
-- 2. An approval counts only while its review_hash equals the proposal's, which
--    covers the role, the file and the first rehearsal's counts.
-- 3. The policy applies when the landing starts. The rule that allowed a
--    landing is then stored as an approval, so a later change affects only a landing that is suspended or staged during its hold.
-- 4. Until the landing starts, a person's approval also needs a valid token with which they could have given it.
-- 5. No rule or setting replaces a requirement that matches the proposal. Each person
--    counts once, and neither the submitter nor the person for whom it acts counts.

-- Names that differ only in letter case or in Unicode normalization belong to one person.
CREATE OR REPLACE FUNCTION pgland.fold_name(principal text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF getdatabaseencoding() = 'UTF8' THEN
    RETURN lower(upper(normalize(principal, NFD) COLLATE pg_c_utf8));
  END IF;
  RETURN lower(principal);
END $$;

-- The counts of a model.Result. kind is an operation, the kind of an object change, or "effects". Notifications count as the destination "notify".
CREATE OR REPLACE FUNCTION pgland.list_result_counts(result jsonb) RETURNS TABLE (target text, kind text, count bigint)
LANGUAGE sql IMMUTABLE
BEGIN ATOMIC
  SELECT summary ->> 'table', operation, (summary -> operation)::bigint
  FROM jsonb_path_query(result, '$.tables[*] ? (exists(@.table))') summary, unnest(ARRAY['inserted', 'updated', 'deleted']) operation
  WHERE (summary -> operation)::bigint > 0
  UNION ALL
  SELECT summary ->> 'destination', 'effects', (summary -> 'count')::bigint FROM jsonb_path_query(result, '$.effects[*] ? (@.count > 0)') summary
  UNION ALL
  SELECT 'notify', 'effects', 0 WHERE result @> '{"may_notify": true}'
  UNION ALL
  SELECT change ->> 'name', change ->> 'kind', coalesce((change -> 'row_count')::bigint, 0) FROM jsonb_path_query(result, '$.objects[*]') change;
END;

CREATE OR REPLACE FUNCTION pgland.list_rehearsed_counts(proposal text) RETURNS TABLE (target text, kind text, count bigint)
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT counts.* FROM pgland.rehearsals, pgland.list_result_counts(report -> 'result') counts WHERE proposal_id = proposal AND number = 1;
END;

-- What a reviewer approves. It is NULL until the proposal has a rehearsal.
CREATE OR REPLACE FUNCTION pgland.get_review_subject(proposal text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT jsonb_build_object(
      'role', role_name, 'intent_hash', source_hash,
      'counts', ARRAY(SELECT to_jsonb(c) FROM pgland.list_rehearsed_counts(proposal) c ORDER BY target COLLATE "C", kind COLLATE "C"))
    FROM pgland.proposals WHERE id = proposal AND rehearsal_count > 0);
END $$;

CREATE OR REPLACE FUNCTION pgland.get_review_hash(proposal text) RETURNS text LANGUAGE sql STABLE
RETURN encode(sha256(convert_to(pgland.get_review_subject(proposal)::text, 'UTF8')), 'hex');

-- The first rule that covers everything that the proposal's landing may write and
-- send. The counts include the drift limit, which the proposal's author chooses.
-- With "drift max" the landing can write other tables than the rehearsal, so no rule covers it.
-- Nor does one cover a series, which is not atomic.
CREATE OR REPLACE FUNCTION pgland.find_approval_rule(proposal text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (
    WITH landing AS MATERIALIZED (SELECT submitter, totals.* FROM pgland.proposals p, LATERAL (
      SELECT coalesce(array_agg(target) FILTER (WHERE kind <> 'effects'), '{}') AS tables,
             coalesce(array_agg(target) FILTER (WHERE kind = 'effects'), '{}') AS destinations,
             greatest(sum(max_count) FILTER (WHERE kind <> 'effects'), sum(max_count) FILTER (WHERE kind = 'effects'), 0) AS max_count
      FROM pgland.list_rehearsed_counts(proposal), floor(count * (100 + p.drift_percent::numeric) / 100) max_count) totals
      WHERE p.id = proposal AND p.rehearsal_count > 0 AND p.drift_max_count = 0 AND p.strategy <> 'series')
    SELECT min(r.name) FROM pgland.approval_rules r, landing
    WHERE r.principals && ARRAY[landing.submitter, '*'] AND landing.max_count <= r.max_rows
      AND ('*' = ANY (r.tables) OR r.tables @> landing.tables)
      AND ('*' = ANY (r.destinations) OR r.destinations @> landing.destinations));
END $$;

-- Adds to a policy's table_names those under which writes to those tables and to table_oids are now counted. A child in plain inheritance is counted under its own.
CREATE OR REPLACE FUNCTION pgland.add_current_names(table_names text[], table_oids oid[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
  RETURN table_names || ARRAY(
    WITH RECURSIVE covered (oid) AS (
      SELECT coalesce(pg_partition_root(table_oid)::oid, table_oid)
      FROM unnest(table_oids || ARRAY(SELECT pgland.find_table_oid(unnest(array_remove(table_names, '*'))))
        || ARRAY(SELECT held.table_oid FROM pgland.policy_table_names held WHERE listed_name = ANY (table_names))) table_oid
      UNION
      SELECT inhrelid FROM covered JOIN pg_class parent USING (oid) JOIN pg_inherits ON inhparent = parent.oid WHERE relkind = 'r')
    SELECT pgland.format_table_name(nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (ARRAY(TABLE covered)));
END $$;

-- The requirements that match what the proposal's landing may write. With "drift max N", that is N rows per operation in any table,
-- including each child, and for each of a migration's data changes, whose number is not stored.
-- A migration can write a table under another name, so if it alters one of a requirement's tables, its writes to all that it alters count.
CREATE OR REPLACE FUNCTION pgland.list_matching_requirements(proposal text) RETURNS SETOF pgland.approval_requirements
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT r.* FROM pgland.approval_requirements r, pgland.proposals p, pgland.add_current_names(r.tables, r.table_oids) table_names
  WHERE p.id = proposal AND p.series_id IS NULL AND CASE
    WHEN '*' = ANY (r.tables) AND (r.min_rows = 0 OR p.drift_max_count > 0) THEN true
    WHEN p.drift_max_count > 0 THEN p.is_migration OR 3 * p.drift_max_count::numeric * (SELECT count(DISTINCT name) FROM unnest(table_names) name) >= r.min_rows
    ELSE (WITH counts AS (SELECT * FROM pgland.list_rehearsed_counts(proposal) WHERE kind <> 'effects')
          SELECT sum(floor(count * (100 + p.drift_percent::numeric) / 100)) >= r.min_rows
          FROM counts, (SELECT array_agg(target) FROM counts WHERE kind = 'schema_step') altered (names)
          WHERE table_names && ARRAY[target, '*'] OR table_names && altered.names AND target = ANY (altered.names)) END;
END $$;

-- Returns the stored approvals that count. A token that was created after an approval does not revive it.
-- They stop lapsing when the landing starts, unless it starts during its hold. Those that had lapsed by then do not count again.
CREATE OR REPLACE FUNCTION pgland.list_valid_approvals(proposal text) RETURNS SETOF pgland.approvals
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT * FROM pgland.approvals
  WHERE proposal_id = proposal AND review_hash = pgland.get_review_hash(proposal)
    AND NOT EXISTS (SELECT FROM pgland.proposals WHERE id = proposal
                      AND pgland.fold_name(approver) IN (pgland.fold_name(submitter), pgland.fold_name(acts_for)))
    AND ((SELECT (state IN ('landed', 'refused') OR state <> 'rehearsed' AND staged_for IS NULL) AND approved_at <> ALL (lapsed_approval_times)
          FROM pgland.proposals WHERE id = proposal)
      OR rule_name IS NOT NULL AND rule_name = pgland.find_approval_rule(proposal) OR EXISTS (
      SELECT FROM pgland.tokens WHERE principal = approver AND 'approve' = ANY (scopes) AND created_at <= approved_at
        AND revoked_at IS NULL AND (expires_at > now()) IS NOT FALSE
        AND pg_has_role(to_regrole(quote_ident(tokens.role_name)),
                        (SELECT to_regrole(quote_ident(role_name)) FROM pgland.proposals WHERE id = proposal), 'USAGE, SET')));
END $$;

-- Returns the latest approval that counts, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_stored_approval(proposal text, OUT stored pgland.approvals)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.approvals WHERE proposal_id = proposal) THEN
    SELECT * INTO stored FROM pgland.list_valid_approvals(proposal) ORDER BY approved_at DESC LIMIT 1;
  END IF;
END $$;

-- The result is an array of model.UnmetRequirement, or NULL if there is none.
CREATE OR REPLACE FUNCTION pgland.list_unmet_requirements(proposal text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  approvers text[] := ARRAY(SELECT DISTINCT pgland.fold_name(approver) FROM pgland.list_valid_approvals(proposal) WHERE approver IS NOT NULL);
BEGIN
  RETURN (
    SELECT jsonb_agg(jsonb_build_object(
      'name', r.name, 'missing_approver_count', greatest(approver_count - cardinality(approvers), 1), 'group', g.name, 'members', g.members) ORDER BY r.name)
    FROM pgland.list_matching_requirements(proposal) r LEFT JOIN pgland.approval_groups g
      ON g.name = group_name AND NOT approvers && ARRAY(SELECT pgland.fold_name(unnest(members)))
    WHERE cardinality(approvers) < approver_count OR g.name IS NOT NULL);
END $$;

-- Decides whether the proposal may start to land now. The result is a model.Approval.
CREATE OR REPLACE FUNCTION pgland.get_approval(proposal text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stored pgland.approvals := pgland.find_stored_approval(proposal);
  unmet jsonb;
BEGIN
  IF EXISTS (SELECT FROM pgland.approval_requirements) THEN
    unmet := pgland.list_unmet_requirements(proposal);
  END IF;
  IF unmet IS NOT NULL THEN
    RETURN jsonb_build_object('state', 'pending', 'unmet_requirements', unmet, 'approvers', pgland.list_approvers(proposal));
  END IF;
  IF stored.proposal_id IS NULL THEN
    -- A part exists only if its series was allowed to start.
    IF EXISTS (SELECT FROM pgland.approval_policy WHERE NOT is_required)
       OR EXISTS (SELECT FROM pgland.proposals WHERE id = proposal AND series_id IS NOT NULL) THEN
      RETURN '{"state": "not_required"}';
    END IF;
    stored.rule_name := pgland.find_approval_rule(proposal);
  END IF;
  RETURN pgland.describe_approval(stored);
END $$;

-- True for a started series or migration that does not meet a requirement which was set since. It is then held, and can be approved.
-- The planner inlines this function.
CREATE OR REPLACE FUNCTION pgland.is_started_without_approvers(proposal text, state text, strategy text) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN strategy = 'series' AND state IN ('sealing', 'landing') THEN pgland.list_unmet_requirements(proposal) IS NOT NULL ELSE false END;

CREATE OR REPLACE FUNCTION pgland.list_approvers(proposal text) RETURNS text[]
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT min(approver) FROM pgland.list_valid_approvals(proposal) WHERE approver IS NOT NULL
               GROUP BY pgland.fold_name(approver) ORDER BY min(approved_at));
END $$;

CREATE OR REPLACE FUNCTION pgland.describe_approval(approval pgland.approvals) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object(
  'state', CASE WHEN approval.approver IS NOT NULL THEN 'approved' WHEN approval.rule_name IS NOT NULL THEN 'automatic' ELSE 'pending' END,
  'approver', approval.approver, 'rule', approval.rule_name, 'approved_at', approval.approved_at,
  'approvers', CASE WHEN approval.approver IS NOT NULL THEN pgland.list_approvers(approval.proposal_id) END);

-- False while a proposal's predecessor has no confirmed landing, or its series is paused.
CREATE OR REPLACE FUNCTION pgland.is_unblocked(predecessor text, series text) RETURNS boolean LANGUAGE sql STABLE
RETURN (predecessor IS NULL OR EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = predecessor AND state = 'landed' AND confirmed))
  AND NOT EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = series);

-- Moves a rehearsed proposal to the state sealing if its landing is both
-- requested and allowed now. The caller has locked the proposal's row, so of a
-- concurrent request and approval, the later one sees the earlier one.
CREATE OR REPLACE FUNCTION pgland.start_landing(proposal text, landing_timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  approval jsonb;
  checked_version bigint;
  timing record;
BEGIN
  SELECT pgland.get_approval(id), (SELECT policy_version FROM pgland.settings) INTO approval, checked_version FROM pgland.proposals
    WHERE id = proposal AND state = 'rehearsed' AND land_requested_by IS NOT NULL
      AND (coalesce(after_id, series_id) IS NULL OR pgland.is_unblocked(after_id, series_id));
  IF NOT FOUND OR approval ->> 'state' = 'pending' THEN
    RETURN;
  END IF;
  timing := pgland.apply_hold(proposal, false, landing_timeout);
  IF timing.is_held AND NOT timing.may_stage THEN
    RETURN;
  ELSIF approval ->> 'state' = 'automatic' AND approval ->> 'approved_at' IS NULL THEN
    INSERT INTO pgland.approvals (proposal_id, review_hash, rule_name)
      VALUES (proposal, pgland.get_review_hash(proposal), approval ->> 'rule');
  END IF;
  -- The wait for a predecessor or a hold does not count towards the landing's position in the queue.
  UPDATE pgland.proposals SET state = 'sealing', deadline = now() + landing_timeout, version = version + 1,
      land_requested_at = CASE WHEN after_id IS NULL THEN land_requested_at ELSE now() END,
      held_since = CASE WHEN timing.may_stage THEN held_since END, staged_for = CASE WHEN timing.may_stage THEN timing.changes_at END,
      recheck_at = CASE WHEN timing.may_stage THEN recheck_at ELSE timing.changes_at END, policy_version = checked_version,
      lapsed_approval_times = ARRAY(SELECT approved_at FROM pgland.approvals WHERE proposal_id = proposal AND approver IS NOT NULL
                                      AND approved_at NOT IN (SELECT approved_at FROM pgland.list_valid_approvals(proposal)))
    WHERE id = proposal AND state = 'rehearsed';
END $$;

CREATE OR REPLACE FUNCTION pgland.require_approval() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.get_approval(NEW.id) ->> 'state' = 'pending' THEN
    RAISE 'proposal % cannot enter the state % without an approval', NEW.id, NEW.state USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN NEW;
END $$;

-- The function sees the old state, in which approvals can lapse. The condition is false inside a fence, where that is sealing or landing.
CREATE TRIGGER require_approval BEFORE UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN (OLD.state NOT IN ('sealing', 'landing') AND NEW.state IN ('sealing', 'landing', 'landed'))
  EXECUTE FUNCTION pgland.require_approval();

-- The policy can change after a refusal, so only this record tells whether the stored approvals were sufficient.
CREATE OR REPLACE FUNCTION pgland.record_lacking_approval() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.approvals WHERE proposal_id = NEW.id) THEN
    NEW.lacked_approval := CASE OLD.state WHEN 'rehearsed' THEN pgland.get_approval(NEW.id) ->> 'state' = 'pending'
      ELSE pgland.is_started_without_approvers(OLD.id, OLD.state, OLD.strategy) END;
  END IF;
  RETURN NEW;
END $$;

CREATE TRIGGER record_lacking_approval BEFORE UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN ((OLD.state = 'rehearsed' OR OLD.strategy = 'series' AND OLD.state <> 'refused') AND NEW.state = 'refused') EXECUTE FUNCTION pgland.record_lacking_approval();
