-- Detection of a restored database, which may have forgotten landings and sent
-- effects. Servers do not use one until `pgland init` has adopted it.
--
-- There are four kinds of evidence:
--
-- 1. The identity has changed: a dump, pg_upgrade or CREATE DATABASE ... TEMPLATE.
-- 2. The timeline history has a recovery that stopped at a target.
-- 3. A server has confirmed a higher number or timeline than the database has, a number that it has skipped,
--    or a position that its timeline history lacks.
--    That covers every physical backup, and a failover that lost commits.
-- 4. The primary was started from a base backup of its own timeline, or from any other backup than
--    an earlier primary of that timeline. A standby that was cloned from one gets a new timeline at its promotion.
--
-- A restore while no server ran can leave no evidence, so the landings that were requested before an
-- unattended restart are held, and the outbox sends none of their emails.

CREATE OR REPLACE FUNCTION pgland.get_database_identity() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT concat_ws('-', system_identifier, d.oid, 'pgland.proposals'::regclass::oid)
          FROM pg_control_system(), pg_database d WHERE d.datname = current_database());
END $$;

CREATE OR REPLACE FUNCTION pgland.get_timeline() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN pg_is_in_recovery() THEN 0 ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint END;

-- PostgreSQL gives backup_label this name when it starts from a backup. Its text can have any encoding.
CREATE OR REPLACE FUNCTION pgland.read_backup_label() RETURNS bytea LANGUAGE sql
RETURN pg_read_binary_file('backup_label.old', true);

-- Returns each ancestor of the present timeline, and where and why recovery left it.
CREATE OR REPLACE FUNCTION pgland.list_parent_timelines() RETURNS TABLE (timeline bigint, end_lsn pg_lsn, reason text) LANGUAGE sql
BEGIN ATOMIC
  SELECT CASE WHEN is_valid THEN fields[1]::bigint END, CASE WHEN is_valid THEN fields[2]::pg_lsn END, fields[3]
  FROM string_to_table(pg_read_file('pg_wal/' || upper(lpad(to_hex(pgland.get_timeline()), 8, '0')) || '.history', true), E'\n') line,
       string_to_array(line, E'\t') fields,
       LATERAL (SELECT pg_input_is_valid(fields[1], 'bigint') AND pg_input_is_valid(fields[2], 'pg_lsn')) validation (is_valid)
  WHERE is_valid;
END;

-- Declares the present state the original. The numbers restart at the clock's
-- microseconds, and so above those of every history that a restore has discarded.
CREATE OR REPLACE FUNCTION pgland.reset_origin() RETURNS void LANGUAGE sql
BEGIN ATOMIC
  SELECT setval('pgland.confirmation_numbers', greatest(nextval('pgland.confirmation_numbers') + (SELECT coalesce(max(confirmation_offset), 0) FROM pgland.origin),
    (extract(epoch FROM now()) * 1e6)::bigint));
  DELETE FROM pgland.origin;
  INSERT INTO pgland.origin VALUES (true, pgland.get_database_identity(), pgland.get_timeline(), currval('pgland.confirmation_numbers'));
  UPDATE pgland.origin SET backup_label = encode(sha256(pgland.read_backup_label()), 'hex');
END;

-- Returns the stored or database-internal evidence of a restore, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_restore_cause() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  origin pgland.origin := (SELECT o FROM pgland.origin o);
  backup_label bytea := pgland.read_backup_label();
BEGIN
  IF origin.database_identity IS DISTINCT FROM pgland.get_database_identity() THEN
    RETURN 'it was loaded from a dump, upgraded or copied';
  ELSIF (position(format(E'\nSTART TIMELINE: %s\n', pgland.get_timeline())::bytea IN backup_label) > 0 OR origin.timeline = pgland.get_timeline())
    AND backup_label IS NOT NULL AND encode(sha256(backup_label), 'hex') IS DISTINCT FROM origin.backup_label
  THEN
    RETURN 'it was started from a base backup';
  END IF;
  RETURN coalesce(origin.restore_cause, (
    SELECT format('a point-in-time recovery ended timeline %s at %s (%s)', timeline, end_lsn, reason)
    FROM pgland.list_parent_timelines() WHERE timeline >= origin.timeline AND reason <> 'no recovery target specified' LIMIT 1));
END $$;

-- Records a new primary in pgland.unattended_restarts, and deletes that row once servers have observed the
-- restart. previous_check_at is when the process of the server server_name last checked the previous primary, or NULL.
CREATE OR REPLACE FUNCTION pgland.record_restart(previous_check_at timestamptz, server_name text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The margin covers servers that lose the primary together.
  margin constant interval := '10 seconds';
  last_heartbeat constant timestamptz := (SELECT coalesce(max(heartbeat_at), '-infinity') FROM pgland.servers);
  last_value constant bigint := pg_sequence_last_value('pgland.confirmation_numbers');
  clock_offset constant bigint := (extract(epoch FROM now()) * 1e6)::bigint - last_value;
  requested_ids text[];
BEGIN
  -- No server draws a number on this primary until this update has committed.
  UPDATE pgland.origin SET primary_started_at = DEFAULT, confirmation_offset = greatest(confirmation_offset, clock_offset),
    timeline = pgland.get_timeline(), backup_label = encode(sha256(pgland.read_backup_label()), 'hex'),
    skipped_confirmations = skipped_confirmations
      + int8multirange(int8range(last_value + confirmation_offset, last_value + greatest(confirmation_offset, clock_offset), '(]'))
  WHERE primary_started_at <> pg_postmaster_start_time();
  IF FOUND THEN
    requested_ids := ARRAY(SELECT id FROM pgland.proposals WHERE state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing') AND land_requested_by IS NOT NULL);
    INSERT INTO pgland.unattended_restarts (last_heartbeat_at, missing_observers, last_effect_number, proposal_ids, held_proposal_ids) VALUES (
      last_heartbeat, ARRAY(SELECT name FROM pgland.servers WHERE heartbeat_at > last_heartbeat - margin),
      (SELECT coalesce(max(sequence_number), 0) FROM pgland.effects), requested_ids, requested_ids);
  END IF;
  -- A server that was paused or disconnected while another ran is no observer.
  UPDATE pgland.unattended_restarts SET missing_observers = array_remove(missing_observers, server_name)
  WHERE (primary_started_at = pg_postmaster_start_time() OR detected_at > previous_check_at) AND last_heartbeat_at < previous_check_at + margin;
  -- One observer suffices if this process ran, as a standby or after a quick restart, when it last saw the previous primary.
  -- After a longer absence another server may have worked on, and a restore may have erased its heartbeats.
  DELETE FROM pgland.unattended_restarts
  WHERE (primary_started_at = pg_postmaster_start_time() OR detected_at > previous_check_at) AND last_heartbeat_at < previous_check_at + margin
    AND (primary_started_at < previous_check_at + margin OR missing_observers = '{}');
  IF FOUND AND requested_ids IS NULL THEN
    UPDATE pgland.settings SET policy_version = policy_version + 1; -- The leader then starts the landings that it has held.
  ELSIF NOT FOUND THEN
    -- Other landings write nothing before their verdict's transaction tests the hold. A concurrent index build does.
    PERFORM pgland.recheck_landing(id, deadline - now(), deadline - now()) FROM pgland.proposals
    WHERE id = ANY (requested_ids) AND strategy = 'schema' AND state IN ('sealing', 'landing');
  END IF;
END $$;

-- Compares the database with the timeline, number and LSN of the calling server's last confirmation, which are 0 if it knows
-- none. It stores evidence of a restore for the other servers, and returns find_restore_cause. record_restart describes the other parameters.
CREATE OR REPLACE FUNCTION pgland.check_history(confirmed_timeline bigint, confirmed_number bigint, previous_check_at timestamptz DEFAULT NULL,
  server_name text DEFAULT NULL, confirmed_lsn pg_lsn DEFAULT '0/0') RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The sequence is read first, so origin has every range that was skipped before that value.
  last_value bigint := pg_sequence_last_value('pgland.confirmation_numbers');
  origin pgland.origin := (SELECT o FROM pgland.origin o);
  cause text := pgland.find_restore_cause();
BEGIN
  IF session_user <> 'pgland' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  PERFORM set_config('synchronous_commit', 'local', true);
  IF cause IS NULL AND confirmed_number >= origin.first_confirmation AND (confirmed_timeline > pgland.get_timeline()
    OR confirmed_number > last_value + origin.confirmation_offset OR confirmed_number <@ origin.skipped_confirmations
    -- A missing history file is no evidence.
    OR confirmed_timeline < pgland.get_timeline() AND confirmed_lsn > '0/0'
      AND (SELECT NOT bool_or(timeline = confirmed_timeline AND end_lsn >= confirmed_lsn) FROM pgland.list_parent_timelines()))
  THEN
    cause := format('it lacks commits that a server confirmed on timeline %s', confirmed_timeline);
  END IF;
  IF cause IS NOT NULL THEN
    -- A promotion would hide the evidence of a backup's label. An adoption since the read of origin has answered it.
    UPDATE pgland.origin o SET restore_cause = cause WHERE o.restore_cause IS NULL AND o.first_confirmation = origin.first_confirmation;
  ELSIF origin.primary_started_at <> pg_postmaster_start_time() OR previous_check_at IS NOT NULL THEN
    PERFORM pgland.record_restart(previous_check_at, server_name);
  END IF;
  RETURN cause;
END $$;
