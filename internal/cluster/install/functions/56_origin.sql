-- Detection of a restored database, which may have forgotten landings and sent
-- effects. Servers do not use one until `pgland init` has adopted it.
--
-- There are four kinds of evidence:
--
-- 1. The identity has changed: a dump, pg_upgrade or CREATE DATABASE ... TEMPLATE.
-- 2. The timeline history has a recovery that stopped at a target.
-- 3. A server has confirmed a higher number or timeline than the database has.
--    That covers every physical backup, and a failover that lost commits.
-- 4. The primary was started from a base backup of its own timeline. A standby that was
--    cloned from one gets a new timeline at its promotion.
--
-- A restore while no server ran can leave no evidence, so the outbox sends no email from before an unattended restart.

CREATE OR REPLACE FUNCTION pgland.get_database_identity() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT concat_ws('-', system_identifier, d.oid, 'pgland.proposals'::regclass::oid)
          FROM pg_control_system(), pg_database d WHERE d.datname = current_database());
END $$;

CREATE OR REPLACE FUNCTION pgland.get_timeline() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN pg_is_in_recovery() THEN 0 ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint END;

-- Declares the present state the original. The numbers restart at the clock's
-- microseconds, and so above those of every history that a restore has discarded.
CREATE OR REPLACE FUNCTION pgland.reset_origin() RETURNS void LANGUAGE sql
BEGIN ATOMIC
  DELETE FROM pgland.origin;
  INSERT INTO pgland.origin VALUES (true, pgland.get_database_identity(), pgland.get_timeline(),
    setval('pgland.confirmations', greatest(nextval('pgland.confirmations'), (extract(epoch FROM now()) * 1e6)::bigint)));
  UPDATE pgland.origin SET backup_label = encode(sha256(pg_read_binary_file('backup_label.old', true)), 'hex');
END;

-- Returns the stored or database-internal evidence of a restore, or NULL.
CREATE OR REPLACE FUNCTION pgland.find_restore_cause() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  origin pgland.origin := (SELECT o FROM pgland.origin o);
  -- PostgreSQL gives backup_label this name when it starts from a backup. Its text can have any encoding.
  backup_label bytea := pg_read_binary_file('backup_label.old', true);
BEGIN
  IF origin.database_identity IS DISTINCT FROM pgland.get_database_identity() THEN
    RETURN 'it was loaded from a dump, upgraded or copied';
  ELSIF position(format(E'\nSTART TIMELINE: %s\n', pgland.get_timeline())::bytea IN backup_label) > 0
    AND encode(sha256(backup_label), 'hex') IS DISTINCT FROM origin.backup_label
  THEN
    RETURN 'it was started from a base backup';
  END IF;
  -- A line of a history file has a parent timeline, an LSN, and why recovery ended there.
  RETURN coalesce(origin.restore_cause, (
    SELECT format('a point-in-time recovery ended timeline %s at %s (%s)', fields[1], fields[2], fields[3])
    FROM string_to_table(pg_read_file('pg_wal/' || upper(lpad(to_hex(pgland.get_timeline()), 8, '0')) || '.history', true), E'\n') line,
         string_to_array(line, E'\t') fields
    WHERE CASE WHEN pg_input_is_valid(fields[1], 'bigint') THEN fields[1]::bigint >= origin.timeline END
      AND fields[3] <> 'no recovery target specified' LIMIT 1));
END $$;

-- Records a new primary in pgland.unattended_restarts, and deletes that row if the calling server observed the
-- restart. previous_check_at is when its process last checked the previous primary, or NULL.
CREATE OR REPLACE FUNCTION pgland.record_restart(previous_check_at timestamptz) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pgland.origin SET primary_started_at = DEFAULT WHERE primary_started_at <> pg_postmaster_start_time();
  IF FOUND THEN
    INSERT INTO pgland.unattended_restarts (last_heartbeat_at, last_effect_number, proposal_ids) VALUES (
      (SELECT coalesce(max(heartbeat_at), '-infinity') FROM pgland.servers),
      (SELECT coalesce(max(sequence_number), 0) FROM pgland.effects),
      ARRAY(SELECT id FROM pgland.proposals WHERE state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing') AND land_requested_by IS NOT NULL));
  END IF;
  -- A server that was paused or disconnected while another ran is no observer. The margin covers servers that lose the primary together.
  DELETE FROM pgland.unattended_restarts
  WHERE primary_started_at = pg_postmaster_start_time() AND last_heartbeat_at < previous_check_at + interval '10 seconds';
END $$;

-- Compares the database with the highest timeline and number that the calling server has confirmed, which are 0 if it knows
-- none. It stores evidence of a restore for the other servers, and returns find_restore_cause. record_restart describes previous_check_at.
CREATE OR REPLACE FUNCTION pgland.check_history(confirmed_timeline bigint, confirmed_number bigint, previous_check_at timestamptz DEFAULT NULL) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  origin pgland.origin := (SELECT o FROM pgland.origin o);
  cause text := pgland.find_restore_cause();
BEGIN
  IF session_user <> 'pgland' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  ELSIF cause IS NOT NULL THEN
    RETURN cause;
  END IF;
  PERFORM set_config('synchronous_commit', 'off', true);
  IF confirmed_number >= origin.first_confirmation
    AND (confirmed_timeline > pgland.get_timeline() OR confirmed_number > pg_sequence_last_value('pgland.confirmations'))
  THEN
    cause := format('it lacks commits that a server confirmed on timeline %s', confirmed_timeline);
    UPDATE pgland.origin SET restore_cause = cause WHERE restore_cause IS NULL;
  ELSIF origin.primary_started_at <> pg_postmaster_start_time() OR previous_check_at IS NOT NULL THEN
    PERFORM pgland.record_restart(previous_check_at);
  END IF;
  RETURN cause;
END $$;
