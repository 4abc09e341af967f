-- The events of notifications. Package outbox sends them.

-- The event awaiting_approval says only that the proposal may need one. describe_notification decides that.
CREATE OR REPLACE FUNCTION pgland.add_notification_event() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  CASE TG_TABLE_NAME
  WHEN 'proposals' THEN
    INSERT INTO pgland.notification_events (kind, proposal_id, occurrence) VALUES ('awaiting_approval', NEW.id, '');
  WHEN 'verdicts' THEN
    INSERT INTO pgland.notification_events (kind, proposal_id, occurrence) VALUES (NEW.state, NEW.proposal_id, '');
  WHEN 'effects' THEN
    INSERT INTO pgland.notification_events (kind, proposal_id, occurrence)
      VALUES ('effect_in_doubt', NEW.proposal_id, format(':%s:%s', NEW.sequence_number, NEW.attempt_count));
  END CASE;
  RETURN NULL;
END $$;

CREATE TRIGGER notify_approval AFTER UPDATE OF version ON pgland.proposals FOR EACH ROW
  WHEN (NEW.series_id IS NULL AND (NEW.state = 'rehearsed' OR NEW.strategy = 'series' AND NEW.state IN ('sealing', 'landing') AND NEW.held_since IS NOT NULL))
  EXECUTE FUNCTION pgland.add_notification_event();
CREATE TRIGGER notify_verdict AFTER UPDATE OF confirmed ON pgland.verdicts FOR EACH ROW
  WHEN (NEW.confirmed AND NOT OLD.confirmed) EXECUTE FUNCTION pgland.add_notification_event();
CREATE TRIGGER notify_doubt AFTER UPDATE OF state ON pgland.effects FOR EACH ROW
  WHEN (NEW.state = 'in_doubt' AND OLD.state <> 'in_doubt' AND NEW.proposal_id <> '') EXECUTE FUNCTION pgland.add_notification_event();

-- Returns a model.Notification, or NULL if the event needs none. It has only what every principal can read, and so no row value.
CREATE OR REPLACE FUNCTION pgland.describe_notification(kind text, proposal text, occurrence text, occurred_at timestamptz) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  approval jsonb;
  is_started boolean;
BEGIN
  IF kind = 'awaiting_approval' THEN
    SELECT pgland.get_approval(id), state <> 'rehearsed' INTO approval, is_started
      FROM pgland.proposals JOIN pgland.rehearsals ON proposal_id = id AND number = 1 AND confirmed
      WHERE id = proposal AND (state = 'rehearsed' OR pgland.is_started_without_approvers(id, state, strategy));
    IF approval ->> 'state' IS DISTINCT FROM 'pending' THEN
      RETURN NULL;
    END IF;
    -- Each approval that lapses is announced again.
    occurrence := ':' || ((SELECT count(*) FROM pgland.approvals WHERE proposal_id = proposal) - (SELECT count(*) FROM pgland.list_valid_approvals(proposal)));
    -- So is each set of requirements that holds a started series or migration.
    IF is_started THEN
      SELECT occurrence || ':' || left(encode(sha256(textsend(jsonb_agg(jsonb_build_array(name, approver_count, group_name) ORDER BY name)::text)), 'hex'), 8)
        INTO occurrence FROM pgland.list_matching_requirements(proposal);
    END IF;
  END IF;
  RETURN (
    SELECT jsonb_build_object(
      'id', kind || ':' || id || occurrence, 'event', kind, 'occurred_at', occurred_at, 'proposal_id', id, 'title', title, 'submitter', submitter,
      'acts_for', acts_for, 'role', role_name, 'ticket_url', ticket_url, 'approval', approval,
      'reason', (SELECT refusal -> 'reason' FROM pgland.verdicts WHERE proposal_id = id AND kind = 'refused'),
      'landed_part_count', CASE strategy WHEN 'series' THEN pgland.count_landed_parts(id) END)
    FROM pgland.proposals WHERE id = proposal AND (series_id IS NULL OR kind = 'effect_in_doubt'));
END $$;
