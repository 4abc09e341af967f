-- Fires a proposal's deferred triggers as COMMIT would, but before its checks and its audit.
--
-- COMMIT fires them in rounds: a deferred event that a trigger queues belongs to the next round.
-- SET CONSTRAINTS ALL IMMEDIATE selects the events of a round before it fires one, but it also makes
-- the new ones immediate. So each round begins with an event of pgland's, which restores the timing.
--
-- The setting pgland.trigger_order has the state. A proposal that alters it reorders only its own
-- triggers, as SET CONSTRAINTS can. The proof that no event is left does not depend on it.
--
--   unneeded      The database had no deferrable trigger of the user's when the execution began.
--   queued        pgland's event is the first, and no SET CONSTRAINTS has named a constraint.
--   all, initial  A round is starting. All constraints, or the initially deferred ones, are to be deferred.
--   (any other)   The timing is unknown.
--
-- The functions that fire triggers have no SET clause, because the triggers would inherit it.

-- Queues the trigger event of event_kind, if it has one. It uses two command IDs, and returns the first.
CREATE OR REPLACE FUNCTION pgland.insert_trigger_event(event_kind text) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  command_id bigint;
  location tid;
BEGIN
  IF NOT pgland.is_runner() THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  INSERT INTO pgland.trigger_events VALUES (event_kind) RETURNING cmin::text::bigint, ctid INTO command_id, location;
  DELETE FROM pgland.trigger_events WHERE ctid = location;
  RETURN command_id;
END $$;

-- A SET CONSTRAINTS that names a constraint scans this index. SQL cannot read the timing that it has set.
CREATE OR REPLACE FUNCTION pgland.count_constraint_lookups() RETURNS text LANGUAGE sql
RETURN pg_stat_get_xact_numscans('pg_trigger_tgconstraint_index'::regclass)::text;

-- Precedes the proposal's code, or follows it if is_end. No rollback resets the count, so it is compared for each batch.
CREATE OR REPLACE FUNCTION pgland.track_constraint_timing(is_end boolean) RETURNS text LANGUAGE sql
RETURN CASE
  WHEN NOT is_end THEN set_config('pgland.constraint_lookup_count', pgland.count_constraint_lookups(), true)
  WHEN current_setting('pgland.constraint_lookup_count', true) IS DISTINCT FROM pgland.count_constraint_lookups()
  THEN set_config('pgland.trigger_order', 'unknown', true) END;

-- Returns the argument of SET CONSTRAINTS for the deferrable constraints whose condeferred is is_deferred, or NULL
-- if one with another timing has the name of one.
CREATE OR REPLACE FUNCTION pgland.format_constraint_names(is_deferred boolean) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT CASE WHEN bool_and(is_uniform) THEN string_agg(name, ', ') END
    FROM (SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, bool_and(condeferred = is_deferred) AS is_uniform FROM pg_constraint
          WHERE conname = ANY (ARRAY(SELECT conname FROM pg_constraint WHERE condeferrable AND condeferred = is_deferred)) AND NOT pg_is_other_temp_schema(connamespace)
          GROUP BY connamespace, conname HAVING bool_or(condeferrable AND condeferred = is_deferred)) constraints);
END $$;

-- Returns the SQL that restores the initial timing after SET CONSTRAINTS ALL IMMEDIATE, or NULL if there is none.
-- Each name costs about 40 microseconds, so it names the smaller of the two sets. pgland has a constraint in each.
CREATE OR REPLACE FUNCTION pgland.format_timing_reset() RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(
    CASE WHEN (SELECT 2 * count(*) FILTER (WHERE condeferred) > count(*) FROM pg_constraint WHERE condeferrable)
         THEN 'SET CONSTRAINTS ALL DEFERRED; SET CONSTRAINTS ' || pgland.format_constraint_names(false) || ' IMMEDIATE' END,
    'SET CONSTRAINTS ' || pgland.format_constraint_names(true) || ' DEFERRED');
END $$;

-- Follows begin_execution. It returns true if the caller must call track_constraint_timing.
CREATE OR REPLACE FUNCTION pgland.prepare_deferred_triggers() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 't' AND condeferrable AND connamespace <> 'pgland'::regnamespace) THEN
    PERFORM set_config('pgland.trigger_order', 'unneeded', true);
    RETURN false;
  END IF;
  PERFORM pgland.insert_trigger_event('round'), set_config('pgland.trigger_order', 'queued', true);
  RETURN true;
END $$;

-- Returns true if the next SET CONSTRAINTS ALL IMMEDIATE fires exactly one round.
CREATE OR REPLACE FUNCTION pgland.request_trigger_round() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET auto_explain.log_min_duration = -1 AS $$
BEGIN
  IF current_setting('pgland.trigger_order', true) IS DISTINCT FROM 'queued' OR pgland.track_constraint_timing(true) IS NOT NULL THEN
    RETURN false;
  END IF;
  -- The probe fires at once, and sets 'initial', unless all constraints are deferred.
  PERFORM set_config('pgland.trigger_order', 'all', true), pgland.insert_trigger_event('probe');
  IF current_setting('pgland.trigger_order') = 'initial' THEN
    IF pgland.format_timing_reset() IS NULL THEN
      RETURN set_config('pgland.trigger_order', 'unknown', true) IS NULL;
    END IF;
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pgland.handle_trigger_event() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  state text := current_setting('pgland.trigger_order', true);
BEGIN
  IF NEW.kind = 'probe' THEN
    PERFORM set_config('pgland.trigger_order', 'initial', true) WHERE state = 'all';
  ELSIF state IN ('all', 'initial') THEN
    EXECUTE CASE state WHEN 'all' THEN 'SET CONSTRAINTS ALL DEFERRED' ELSE pgland.format_timing_reset() END;
    PERFORM set_config('pgland.trigger_order', 'queued', true), pgland.insert_trigger_event('round'), pgland.track_constraint_timing(false);
  ELSE
    PERFORM set_config('pgland.trigger_order', 'unknown', true);
  END IF;
  RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER pgland_round AFTER INSERT ON pgland.trigger_events DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW WHEN (NEW.kind = 'round') EXECUTE FUNCTION pgland.handle_trigger_event();
CREATE CONSTRAINT TRIGGER pgland_probe AFTER INSERT ON pgland.trigger_events DEFERRABLE INITIALLY IMMEDIATE
  FOR EACH ROW WHEN (NEW.kind = 'probe') EXECUTE FUNCTION pgland.handle_trigger_event();
ALTER TABLE pgland.trigger_events ENABLE ALWAYS TRIGGER pgland_round, ENABLE ALWAYS TRIGGER pgland_probe;

-- Executes SET CONSTRAINTS ALL IMMEDIATE, and returns the number of command IDs that the triggers
-- used. Only a write queues an event, and each write uses one, even that of a temporary table.
CREATE OR REPLACE FUNCTION pgland.fire_selected_triggers() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  next_command_id bigint := pgland.insert_trigger_event('') OPERATOR(pg_catalog.+) 2;
BEGIN
  SET CONSTRAINTS ALL IMMEDIATE;
  RETURN pgland.insert_trigger_event('') OPERATOR(pg_catalog.-) next_command_id;
END $$;

-- Returns when no event is pending, so that COMMIT runs no trigger.
CREATE OR REPLACE FUNCTION pgland.fire_pending_triggers() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  WHILE pgland.fire_selected_triggers() OPERATOR(pg_catalog.>) 0 LOOP
  END LOOP;
  RETURN true;
END $$;

-- False if the transaction has written no row of target itself.
CREATE OR REPLACE FUNCTION pgland.has_written_table(target oid) RETURNS boolean LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted(target) + pg_stat_get_xact_tuples_deleted(target) + pg_stat_get_xact_tuples_updated(target) > 0;

-- False if no deferrable trigger of the user's can have an event. The order of the other events is then of no consequence.
CREATE OR REPLACE FUNCTION pgland.has_constraint_trigger_writes() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('pgland.trigger_order', true) = 'unneeded' AND pg_stat_get_xact_tuples_inserted('pg_trigger'::regclass) = 0 THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_constraint WHERE contype = 't' AND condeferrable AND connamespace <> 'pgland'::regnamespace
      AND pgland.has_written_table(conrelid));
END $$;

-- Returns a number that grows with each write that can queue a deferrable event, once a trigger of the user's can have one.
CREATE OR REPLACE FUNCTION pgland.count_deferrable_writes() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET auto_explain.log_min_duration = -1 AS $$
BEGIN
  IF NOT pgland.has_constraint_trigger_writes() THEN
    RETURN 0;
  END IF;
  RETURN (
    -- The bits are TRIGGER_TYPE_INSERT, TRIGGER_TYPE_DELETE and TRIGGER_TYPE_UPDATE.
    SELECT coalesce(sum((tgtype & 4) * pg_stat_get_xact_tuples_inserted(tgrelid) + (tgtype & 8) * pg_stat_get_xact_tuples_deleted(tgrelid)
                        + (tgtype & 16) * pg_stat_get_xact_tuples_updated(tgrelid)), 0)
    FROM pg_trigger WHERE tgdeferrable AND tgrelid <> 'pgland.trigger_events'::regclass);
END $$;

CREATE OR REPLACE FUNCTION pgland.run_deferred_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  write_count bigint;
BEGIN
  WHILE pgland.has_constraint_trigger_writes() AND pgland.request_trigger_round() LOOP
    -- handle_trigger_event uses two command IDs.
    EXIT WHEN pgland.fire_selected_triggers() OPERATOR(pg_catalog.=) 2;
  END LOOP;
  write_count := pgland.count_deferrable_writes();
  IF pgland.fire_pending_triggers() AND pgland.count_deferrable_writes() OPERATOR(pg_catalog.<>) write_count THEN
    RAISE 'a deferred trigger wrote a table that has a deferrable trigger or constraint, and pgland cannot tell when COMMIT would fire that'
      USING ERRCODE = 'PL002',
        HINT = 'Use no SET CONSTRAINTS other than ALL DEFERRED, create no constraint trigger, and give each deferred constraint a name that is unique in its schema.';
  END IF;
END $$;

-- Returns a number that grows with each write of an enrolled or a protected table.
CREATE OR REPLACE FUNCTION pgland.count_audited_writes() RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::regclass) + pgland.count_protected_writes();

-- Follows a landing's verdict and precedes its COMMIT, for which it leaves no trigger and no cursor.
CREATE OR REPLACE FUNCTION pgland.reject_late_writes() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  write_count bigint := pgland.count_audited_writes();
BEGIN
  IF pgland.fire_pending_triggers() AND pgland.count_audited_writes() OPERATOR(pg_catalog.<>) write_count THEN
    RAISE 'a deferred trigger wrote a table after the checks and the audit' USING ERRCODE = 'PL002';
  END IF;
  EXECUTE 'CLOSE ALL';
END $$;

-- Checks the deferred foreign keys of the rows written so far, and the deferred triggers
-- of trigger_tables, so that the fence does not have to. They stay deferred, and a
-- violation is left for a later statement to repair. SET CONSTRAINTS goes by name, so a
-- name that another constraint shares is skipped.
CREATE OR REPLACE FUNCTION pgland.check_deferred_constraints(trigger_tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  names text := (
    SELECT string_agg(name, ', ') FROM (
      SELECT format('%s.%I', connamespace::regnamespace, conname) AS name FROM pg_catalog.pg_constraint
      GROUP BY connamespace, conname
      HAVING bool_and(condeferred AND (contype = 'f' OR contype = 't' AND coalesce(pg_partition_root(conrelid), conrelid) = ANY (trigger_tables)))
        AND bool_or(condeferred AND (pgland.has_written_table(conrelid) OR pgland.has_written_table(confrelid)))
        AND has_schema_privilege(connamespace, 'USAGE')) deferred);
BEGIN
  IF names IS NOT NULL THEN
    EXECUTE format('SET CONSTRAINTS %1$s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', names);
  END IF;
EXCEPTION WHEN foreign_key_violation THEN
  NULL;
END $$;
