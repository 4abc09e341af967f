-- Revisions of a change. A unique index admits one revision that is not refused, so at most one lands.

-- Makes a proposal that this transaction inserted the newest revision of change, and refuses the previous one.
-- can_cancel says whether the submitter may end the proposals of other principals.
CREATE OR REPLACE FUNCTION pgland.add_revision(submitted pgland.proposals, change text, can_cancel boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  new_number integer;
  previous record;
BEGIN
  INSERT INTO pgland.changes VALUES (change, 1) ON CONFLICT (key) DO UPDATE SET revision_count = changes.revision_count + 1
    RETURNING revision_count INTO new_number;
  -- A landing holds this lock until it commits, so the state is final or stays open until this transaction ends.
  SELECT id, state, submitter, role_name INTO previous FROM pgland.proposals WHERE change_key = change AND revision_number = new_number - 1 FOR NO KEY UPDATE;
  IF FOUND AND pg_has_role(to_regrole(quote_ident(submitted.role_name)), to_regrole(quote_ident(previous.role_name)), 'USAGE, SET') IS NOT TRUE THEN
    RAISE 'change % belongs to role "%", and your role "%" is not a member of it', change, previous.role_name, submitted.role_name
      USING ERRCODE = 'PL041', HINT = 'Use another change key.';
  ELSIF previous.state NOT IN ('landed', 'refused') THEN
    IF previous.submitter <> submitted.submitter AND NOT can_cancel THEN
      RAISE 'proposal % by % is the open revision of change %, and replacing it needs the scope "cancel"', previous.id, previous.submitter, change
        USING ERRCODE = 'PL041', HINT = 'Ask its submitter to cancel it.';
    END IF;
    UPDATE pgland.proposals SET state = 'refused', progress = '', lease_owner = NULL, version = version + 1, cancelled_by = submitted.submitter WHERE id = previous.id;
    INSERT INTO pgland.verdicts (proposal_id, state, refusal) VALUES (previous.id, 'refused', jsonb_build_object(
      'reason', 'superseded', 'message', format('proposal %s is a newer revision of change %s', submitted.id, change),
      'hint', format('Review and land that one: `pgland show %s`.', submitted.id)));
  END IF;
  -- This follows the refusal, which waits for the parts of a series that are in their fences.
  PERFORM pgland.reject_landed_revision(previous.id, change);
  UPDATE pgland.proposals SET change_key = change, revision_number = new_number WHERE id = submitted.id;
END $$;

CREATE OR REPLACE FUNCTION pgland.reject_landed_revision(revision text, change text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- NULL if nothing has landed.
  is_confirmed boolean := (
    SELECT bool_or(confirmed) FROM pgland.verdicts
    WHERE state = 'landed' AND proposal_id = ANY (revision || ARRAY(SELECT id FROM pgland.proposals WHERE series_id = revision AND part_number = 1)));
BEGIN
  IF is_confirmed THEN
    RAISE 'change % has already landed%, as proposal %', change, CASE WHEN pgland.has_landed(revision) THEN '' ELSE ' in part' END, revision
      USING ERRCODE = 'PL040', HINT = 'A correction is another change: give it a new key.';
  ELSIF NOT is_confirmed THEN
    RAISE 'the verdict of proposal % is not confirmed', revision USING ERRCODE = 'PL042';
  END IF;
END $$;

-- The result is a model.Revision.
CREATE OR REPLACE FUNCTION pgland.describe_revision(change text, number integer) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN jsonb_build_object('change_key', change, 'number', number,
    'previous_id', (SELECT id FROM pgland.proposals WHERE change_key = change AND revision_number = number - 1),
    'next_id', (SELECT id FROM pgland.proposals WHERE change_key = change AND revision_number = number + 1));
END $$;
