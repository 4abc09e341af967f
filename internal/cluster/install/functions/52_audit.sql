-- The audit trail. Only triggers write it, in the transaction of the action.

CREATE OR REPLACE FUNCTION pgland.reject_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the table pgland.% is append-only', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
END $$;

CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON pgland.audit_events EXECUTE FUNCTION pgland.reject_change();
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON pgland.approvals EXECUTE FUNCTION pgland.reject_change();
ALTER TABLE pgland.audit_events ENABLE ALWAYS TRIGGER append_only;
ALTER TABLE pgland.approvals ENABLE ALWAYS TRIGGER append_only;

-- Appends the event for a changed row. The trigger's argument is the action.
CREATE OR REPLACE FUNCTION pgland.append_audit_event() RETURNS trigger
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
      'title', NEW.title, 'role', NEW.role_name, 'intent_hash', NEW.source_hash, 'acts_for', NEW.acts_for);
  WHEN 'revision_added' THEN
    actor := NEW.submitter;
    proposal := NEW.id;
    details := jsonb_build_object('change_key', NEW.change_key, 'number', NEW.revision_number);
  WHEN 'landing_requested' THEN
    actor := NEW.land_requested_by;
    proposal := NEW.id;
  WHEN 'landing_scheduled' THEN
    actor := NEW.land_times_set_by;
    proposal := NEW.id;
    details := jsonb_build_object('at', NEW.land_at, 'before', NEW.land_before);
  WHEN 'landing_suspended' THEN
    actor := NULL;
    proposal := NEW.id;
  WHEN 'frozen', 'unfrozen' THEN
    actor := coalesce(NEW.principal, OLD.principal);
    details := jsonb_build_object('freeze_id', coalesce(NEW.id, OLD.id), 'reason', coalesce(NEW.reason, OLD.reason));
  WHEN 'overridden' THEN
    actor := NEW.principal;
    proposal := NEW.proposal_id;
    details := jsonb_build_object('freeze_id', nullif(NEW.freeze_id, ''), 'reason', NEW.reason);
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
  WHEN 'forgotten' THEN
    actor := NEW.forgotten_by;
    proposal := NEW.id;
  WHEN 'paused', 'resumed' THEN
    actor := coalesce(NEW.principal, OLD.principal);
    proposal := coalesce(NEW.proposal_id, OLD.proposal_id);
  WHEN 'effect_resolved' THEN
    actor := NEW.resolved_by;
    proposal := NEW.proposal_id;
    details := jsonb_build_object(
      'delivery_id', NEW.sequence_number, 'resolution', CASE NEW.state WHEN 'delivered' THEN 'delivered' ELSE 'resend' END);
  WHEN 'signed_in' THEN
    actor := (SELECT principal FROM pgland.tokens WHERE id = NEW.token_id);
    details := jsonb_build_object('token_id', NEW.token_id, 'method', NEW.method);
  WHEN 'token_created', 'token_revoked' THEN
    details := jsonb_build_object(
      'token_id', NEW.id, 'principal', NEW.principal, 'kind', NEW.kind, 'role', NEW.role_name, 'scopes', NEW.scopes, 'acts_for', NEW.acts_for);
  WHEN 'policy_changed' THEN
    details := jsonb_build_object('approval_required', coalesce(NEW.is_required, true));
  WHEN 'rule_saved', 'requirement_saved', 'group_saved', 'window_saved' THEN
    details := to_jsonb(NEW) - 'table_oids';
  WHEN 'rule_removed', 'requirement_removed', 'group_removed', 'window_removed' THEN
    details := jsonb_build_object('name', OLD.name);
  WHEN 'declaration_saved', 'declaration_expired', 'declaration_removed' THEN
    details := jsonb_build_object('kind', coalesce(NEW.kind, OLD.kind), 'object', coalesce(NEW.object_name, OLD.object_name));
  END CASE;
  details := details || coalesce((
    SELECT CASE WHEN series_id IS NOT NULL THEN jsonb_build_object('series_id', series_id, 'part_number', part_number)
                WHEN strategy = 'series'
                THEN jsonb_build_object('after_id', after_id, 'is_atomic', false, 'landed_part_count', pgland.count_landed_parts(id))
                ELSE jsonb_build_object('after_id', after_id) END
    FROM pgland.proposals WHERE id = proposal), '{}');
  INSERT INTO pgland.audit_events (occurred_at, action, actor, proposal_id, details)
    VALUES (occurred_at, action, coalesce(actor, ''), proposal, jsonb_strip_nulls(details));
  RETURN NULL;
END $$;

-- The triggers of one event fire in the order of their names.
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.proposals FOR EACH ROW
  WHEN (NEW.series_id IS NULL) EXECUTE FUNCTION pgland.append_audit_event('submitted');
CREATE TRIGGER audit_insert_with_request AFTER INSERT ON pgland.proposals FOR EACH ROW
  WHEN (NEW.land_requested_by IS NOT NULL AND NEW.series_id IS NULL) EXECUTE FUNCTION pgland.append_audit_event('landing_requested');
CREATE TRIGGER audit_request AFTER UPDATE OF land_requested_by ON pgland.proposals FOR EACH ROW
  WHEN (OLD.land_requested_by IS DISTINCT FROM NEW.land_requested_by) EXECUTE FUNCTION pgland.append_audit_event('landing_requested');
CREATE TRIGGER audit_schedule AFTER UPDATE OF land_times_set_by ON pgland.proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('landing_scheduled');
CREATE TRIGGER audit_suspension AFTER UPDATE OF lease_token ON pgland.proposals FOR EACH ROW
  WHEN (OLD.state IN ('sealing', 'landing') AND NEW.state = 'rehearsed') EXECUTE FUNCTION pgland.append_audit_event('landing_suspended');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE OF id ON pgland.freezes FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('frozen');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.freezes FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('unfrozen');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.overrides FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('overridden');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.landing_windows FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('window_saved');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.landing_windows FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('window_removed');
CREATE TRIGGER audit_revision AFTER UPDATE OF change_key ON pgland.proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('revision_added');
CREATE TRIGGER audit_removal AFTER UPDATE OF forgotten_by ON pgland.proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('forgotten');
CREATE TRIGGER audit_insert AFTER INSERT ON pgland.paused_proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('paused');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.paused_proposals FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('resumed');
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
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.approval_requirements FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('requirement_saved');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.approval_requirements FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('requirement_removed');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.approval_groups FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('group_saved');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.approval_groups FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('group_removed');
CREATE TRIGGER audit_change AFTER INSERT OR UPDATE ON pgland.declarations FOR EACH ROW
  WHEN (NEW.object_oid IS NOT NULL) EXECUTE FUNCTION pgland.append_audit_event('declaration_saved');
CREATE TRIGGER audit_expiry AFTER UPDATE ON pgland.declarations FOR EACH ROW
  WHEN (NEW.object_oid IS NULL) EXECUTE FUNCTION pgland.append_audit_event('declaration_expired');
CREATE TRIGGER audit_delete AFTER DELETE ON pgland.declarations FOR EACH ROW
  EXECUTE FUNCTION pgland.append_audit_event('declaration_removed');
