-- Approval, token scopes, browser sessions and the audit trail.
--
-- Invariants:
--
-- 1. A proposal enters the states sealing, landing and landed only if
--    get_approval does not say "pending". A trigger enforces this for every
--    writer, and the landed verdict needs the state landing.
-- 2. An approval counts only while its review_hash equals the proposal's, which
--    covers the role, the file and the first rehearsal's counts.
-- 3. The policy applies when the landing starts. The rule that allowed a
--    landing is then stored as an approval, so a later change does not affect it.
-- 4. Only triggers write the audit trail, in the transaction of the action.

ALTER TABLE pgland.proposals
  -- The file's drift limit, by which the landing's counts can exceed the rehearsal's.
  ADD drift_percent double precision NOT NULL DEFAULT 0,
  ADD cancelled_by text;

ALTER TABLE pgland.tokens
  ADD scopes text[] NOT NULL DEFAULT '{read, submit, land, cancel}',
  -- The principal can sign in through OIDC, with this token's role and scopes.
  ADD allows_oidc boolean NOT NULL DEFAULT false,
  ADD CHECK (kind = 'person' OR NOT ('approve' = ANY (scopes) OR allows_oidc));

CREATE TABLE pgland.browser_sessions (
  session_hash bytea PRIMARY KEY,
  token_id text NOT NULL REFERENCES pgland.tokens ON DELETE CASCADE,
  method text NOT NULL CHECK (method IN ('token', 'oidc')),
  expires_at timestamptz NOT NULL
);
CREATE INDEX ON pgland.browser_sessions (expires_at);

-- Without a row, approval is required.
CREATE TABLE pgland.approval_policy (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  is_required boolean NOT NULL
);

-- The element '*' in an array matches everything.
CREATE TABLE pgland.approval_rules (
  name text PRIMARY KEY,
  principals text[] NOT NULL,
  tables text[] NOT NULL,
  destinations text[] NOT NULL,
  max_rows bigint NOT NULL CHECK (max_rows > 0)
);

CREATE TABLE pgland.approvals (
  proposal_id text NOT NULL REFERENCES pgland.proposals,
  review_hash text NOT NULL,
  approver text,
  rule_name text CHECK ((rule_name IS NULL) <> (approver IS NULL)),
  approved_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (proposal_id, review_hash)
);

-- The counts of a proposal's first rehearsal. kind is an operation, or "effects".
CREATE FUNCTION pgland.list_rehearsed_counts(proposal text) RETURNS TABLE (target text, kind text, count bigint)
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT summary ->> 'table', operation, (summary -> operation)::bigint
  FROM pgland.rehearsals, jsonb_path_query(report, '$.result.tables[*] ? (exists(@.table))') summary,
       unnest(ARRAY['inserted', 'updated', 'deleted']) operation
  WHERE proposal_id = proposal AND number = 1 AND (summary -> operation)::bigint > 0
  UNION ALL
  SELECT summary ->> 'destination', 'effects', (summary -> 'count')::bigint
  FROM pgland.rehearsals, jsonb_path_query(report, '$.result.effects[*] ? (@.count > 0)') summary
  WHERE proposal_id = proposal AND number = 1;
END;

-- What a reviewer approves. It is NULL until the proposal has a rehearsal.
CREATE FUNCTION pgland.get_review_subject(proposal text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT jsonb_build_object(
      'role', role_name, 'intent_hash', encode(sha256(convert_to(source, 'UTF8')), 'hex'),
      'counts', ARRAY(SELECT to_jsonb(c) FROM pgland.list_rehearsed_counts(proposal) c ORDER BY target COLLATE "C", kind COLLATE "C"))
    FROM pgland.proposals WHERE id = proposal AND rehearsal_count > 0);
END $$;

CREATE FUNCTION pgland.get_review_hash(proposal text) RETURNS text LANGUAGE sql STABLE
RETURN encode(sha256(convert_to(pgland.get_review_subject(proposal)::text, 'UTF8')), 'hex');

-- The first rule that covers everything that the proposal's landing may write and
-- send. The counts include the drift limit, which the proposal's author chooses.
CREATE FUNCTION pgland.find_approval_rule(proposal text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (
    WITH landing AS MATERIALIZED (SELECT submitter, totals.* FROM pgland.proposals p, LATERAL (
      SELECT coalesce(array_agg(target) FILTER (WHERE kind <> 'effects'), '{}') AS tables,
             coalesce(array_agg(target) FILTER (WHERE kind = 'effects'), '{}') AS destinations,
             greatest(sum(max_count) FILTER (WHERE kind <> 'effects'), sum(max_count) FILTER (WHERE kind = 'effects'), 0) AS max_count
      FROM pgland.list_rehearsed_counts(proposal), floor(count * (100 + p.drift_percent::numeric) / 100) max_count) totals
      WHERE p.id = proposal AND p.rehearsal_count > 0)
    SELECT min(r.name) FROM pgland.approval_rules r, landing
    WHERE r.principals && ARRAY[landing.submitter, '*'] AND landing.max_count <= r.max_rows
      AND ('*' = ANY (r.tables) OR r.tables @> landing.tables)
      AND ('*' = ANY (r.destinations) OR r.destinations @> landing.destinations));
END $$;

-- Decides whether the proposal may start to land now. The result is a model.Approval.
CREATE FUNCTION pgland.get_approval(proposal text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stored pgland.approvals;
BEGIN
  IF EXISTS (SELECT FROM pgland.approvals WHERE proposal_id = proposal) THEN
    SELECT * INTO stored FROM pgland.approvals WHERE proposal_id = proposal AND review_hash = pgland.get_review_hash(proposal);
  END IF;
  IF stored.proposal_id IS NULL THEN
    IF EXISTS (SELECT FROM pgland.approval_policy WHERE NOT is_required) THEN
      RETURN '{"state": "not_required"}';
    END IF;
    stored.rule_name := pgland.find_approval_rule(proposal);
  END IF;
  RETURN pgland.describe_approval(stored);
END $$;

CREATE FUNCTION pgland.describe_approval(approval pgland.approvals) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object(
  'state', CASE WHEN approval.approver IS NOT NULL THEN 'approved' WHEN approval.rule_name IS NOT NULL THEN 'automatic' ELSE 'pending' END,
  'approver', approval.approver, 'rule', approval.rule_name, 'approved_at', approval.approved_at);

-- Moves a rehearsed proposal to the state sealing if its landing is both
-- requested and allowed. The caller has locked the proposal's row, so of a
-- concurrent request and approval, the later one sees the earlier one.
CREATE FUNCTION pgland.start_landing(proposal text, landing_timeout interval) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  approval jsonb;
BEGIN
  SELECT pgland.get_approval(id) INTO approval FROM pgland.proposals
    WHERE id = proposal AND state = 'rehearsed' AND land_requested_by IS NOT NULL;
  IF NOT FOUND OR approval ->> 'state' = 'pending' THEN
    RETURN;
  ELSIF approval ->> 'state' = 'automatic' THEN
    INSERT INTO pgland.approvals (proposal_id, review_hash, rule_name)
      VALUES (proposal, pgland.get_review_hash(proposal), approval ->> 'rule') ON CONFLICT DO NOTHING;
  END IF;
  UPDATE pgland.proposals SET state = 'sealing', deadline = now() + landing_timeout, version = version + 1
    WHERE id = proposal AND state = 'rehearsed';
END $$;

CREATE FUNCTION pgland.require_approval() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.get_approval(NEW.id) ->> 'state' = 'pending' THEN
    RAISE 'proposal % cannot enter the state % without an approval', NEW.id, NEW.state USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN NULL;
END $$;

-- The condition is false inside a fence, where the old state is sealing or landing.
CREATE TRIGGER require_approval AFTER UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN (OLD.state NOT IN ('sealing', 'landing') AND NEW.state IN ('sealing', 'landing', 'landed'))
  EXECUTE FUNCTION pgland.require_approval();

CREATE TABLE pgland.audit_events (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  occurred_at timestamptz NOT NULL,
  action text NOT NULL,
  -- A principal, an administrator's database login, or '' for pgland itself.
  actor text NOT NULL,
  proposal_id text,
  -- Every principal can read this, so it holds no SQL and no row values.
  details jsonb NOT NULL
);
CREATE INDEX ON pgland.audit_events (proposal_id, id) WHERE proposal_id IS NOT NULL;
CREATE INDEX ON pgland.audit_events (actor, id);

CREATE FUNCTION pgland.reject_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the table pgland.% is append-only', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
END $$;

CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON pgland.audit_events EXECUTE FUNCTION pgland.reject_change();
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON pgland.approvals EXECUTE FUNCTION pgland.reject_change();
ALTER TABLE pgland.audit_events ENABLE ALWAYS TRIGGER append_only;
ALTER TABLE pgland.approvals ENABLE ALWAYS TRIGGER append_only;

-- Appends the event for a changed row. The trigger's argument is the action.
CREATE FUNCTION pgland.append_audit_event() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  action text := TG_ARGV[0];
  actor text := session_user;
  occurred_at timestamptz := clock_timestamp();
  proposal text;
  details jsonb := '{}';
BEGIN
  CASE action
  WHEN 'submitted' THEN
    actor := NEW.submitter;
    proposal := NEW.id;
    details := jsonb_build_object(
      'title', NEW.title, 'role', NEW.role_name, 'intent_hash', encode(sha256(convert_to(NEW.source, 'UTF8')), 'hex'));
  WHEN 'landing_requested' THEN
    actor := NEW.land_requested_by;
    proposal := NEW.id;
  WHEN 'approved' THEN
    actor := NEW.approver;
    proposal := NEW.proposal_id;
    details := pgland.get_review_subject(proposal) || jsonb_build_object('review_hash', NEW.review_hash, 'rule', NEW.rule_name);
  WHEN 'verdict' THEN
    action := NEW.state;
    proposal := NEW.proposal_id;
    actor := (SELECT cancelled_by FROM pgland.proposals WHERE id = proposal);
    occurred_at := NEW.decided_at;
    details := jsonb_build_object('reason', NEW.refusal -> 'reason', 'transaction_id', NEW.transaction_id);
  WHEN 'effect_resolved' THEN
    actor := NEW.resolved_by;
    proposal := NEW.proposal_id;
    details := jsonb_build_object(
      'delivery_id', NEW.sequence_number, 'resolution', CASE NEW.state WHEN 'delivered' THEN 'delivered' ELSE 'resend' END);
  WHEN 'signed_in' THEN
    actor := (SELECT principal FROM pgland.tokens WHERE id = NEW.token_id);
    details := jsonb_build_object('token_id', NEW.token_id, 'method', NEW.method);
  WHEN 'token_created', 'token_revoked' THEN
    details := jsonb_build_object('token_id', NEW.id, 'principal', NEW.principal, 'kind', NEW.kind, 'role', NEW.role_name, 'scopes', NEW.scopes);
  WHEN 'policy_changed' THEN
    details := jsonb_build_object('approval_required', coalesce(NEW.is_required, true));
  WHEN 'rule_saved' THEN
    details := to_jsonb(NEW);
  WHEN 'rule_removed' THEN
    details := jsonb_build_object('name', OLD.name);
  END CASE;
  INSERT INTO pgland.audit_events (occurred_at, action, actor, proposal_id, details)
    VALUES (occurred_at, action, coalesce(actor, ''), proposal, jsonb_strip_nulls(details));
  RETURN NULL;
END $$;

-- Another role could otherwise attach these functions to a table of its own.
REVOKE ALL ON FUNCTION pgland.append_audit_event, pgland.require_approval, pgland.reject_change FROM PUBLIC;

-- The triggers of one event fire in the order of their names.
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('submitted');
CREATE TRIGGER audit_insert_with_request AFTER INSERT ON pgland.proposals FOR EACH ROW
  WHEN (NEW.land_requested_by IS NOT NULL) EXECUTE FUNCTION pgland.append_audit_event('landing_requested');
CREATE TRIGGER audit_request AFTER UPDATE OF land_requested_by ON pgland.proposals FOR EACH ROW
  WHEN (OLD.land_requested_by IS DISTINCT FROM NEW.land_requested_by) EXECUTE FUNCTION pgland.append_audit_event('landing_requested');
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.approvals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('approved');
-- A verdict's event is written with its confirmation: outside the fence, and not
-- before the verdict is durable.
CREATE TRIGGER audit_confirmation AFTER UPDATE OF confirmed ON pgland.verdicts FOR EACH ROW
  WHEN (NEW.confirmed AND NOT OLD.confirmed) EXECUTE FUNCTION pgland.append_audit_event('verdict');
CREATE TRIGGER audit_resolution AFTER UPDATE OF resolved_by ON pgland.effects FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('effect_resolved');
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.browser_sessions FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('signed_in');
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.tokens FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('token_created');
CREATE TRIGGER audit_revocation AFTER UPDATE OF revoked_at ON pgland.tokens FOR EACH ROW
  WHEN (OLD.revoked_at IS NULL AND NEW.revoked_at IS NOT NULL) EXECUTE FUNCTION pgland.append_audit_event('token_revoked');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE OR DELETE ON pgland.approval_policy FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('policy_changed');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.approval_rules FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('rule_saved');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.approval_rules FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('rule_removed');
