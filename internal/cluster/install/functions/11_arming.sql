-- Arming the gate on demand. While it is disarmed, customers take no ticket. See internal/engine/landing/gate_arming.go.
--
-- An unarmed writer is a transaction that had locked a table for writing when the gate was armed. It can commit its
-- writes to those tables without passing the gate. A lock on any further table makes it reload register_write.
--
-- Invariants:
--
--   1. gate_state.unarmed_writer_ids is NULL unless the gate is armed, and the array has every open unarmed writer.
--   2. The gate is not disarmed while it or the barrier is closed.
--   3. close_gate fails unless there is no unarmed writer. close_armed_gate and close_barrier fail unless they are known.

CREATE OR REPLACE FUNCTION pgland.get_unarmed_writer_ids() RETURNS text[] LANGUAGE sql STABLE
RETURN (SELECT unarmed_writer_ids FROM pgland.gate_state WHERE pgland.is_gate_armed());

CREATE OR REPLACE FUNCTION pgland.is_gate_ready() RETURNS boolean LANGUAGE sql STABLE
RETURN coalesce(cardinality(pgland.get_unarmed_writer_ids()) = 0, false);

-- Returns the locks under which the transactions of candidate_ids, or all if that is NULL, can write without a ticket.
-- The table_oid 0 stands for a schema change. Runners are omitted, because they pass the gate in every state.
CREATE OR REPLACE FUNCTION pgland.list_write_locks(candidate_ids text[]) RETURNS TABLE (writer_id text, writer_pid integer, table_oid oid)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF candidate_ids = '{}' THEN
    RETURN;
  END IF;
  PERFORM pg_stat_clear_snapshot();
  RETURN QUERY
    SELECT virtualtransaction, l.pid, CASE WHEN relation = 'pgland.schema_changes'::regclass THEN 0 ELSE relation END
    FROM pg_locks l
    WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
      -- A restart or a failover gives a prepared transaction a new virtual ID, with the process number -1.
      AND (candidate_ids IS NULL OR virtualtransaction = ANY (candidate_ids) OR starts_with(virtualtransaction, '-1/'))
      AND (l.pid IS NULL OR l.pid NOT IN (SELECT a.pid FROM pg_stat_get_activity(NULL) a WHERE starts_with(pg_get_userbyid(usesysid), 'pgland_run_')))
      AND (relation = 'pgland.schema_changes'::regclass OR (
        SELECT relkind NOT IN ('i', 'I', 'S') AND pgland.is_user_schema(nspname)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation));
END $$;

-- Precedes each change of the state. The previous change releases this lock only after it has sent its invalidations.
-- A landing's commit follows the change in the WAL, so a failover cannot keep that commit without it.
CREATE OR REPLACE FUNCTION pgland.lock_gate_state() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK TABLE pgland.gate_state IN SHARE ROW EXCLUSIVE MODE;
  SET LOCAL synchronous_commit = off;
END $$;

-- Replacing the function takes no lock that a customer needs, and invalidates the plans that have its result.
CREATE OR REPLACE FUNCTION pgland.define_gate_armed(is_armed boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  EXECUTE 'CREATE OR REPLACE FUNCTION pgland.is_gate_armed() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN ' || is_armed;
  UPDATE pgland.gate_state SET unarmed_writer_ids = NULL;
END $$;

-- Takes one step, in a transaction of its own. The first call arms the gate, and returns NULL.
-- Each later call returns the unarmed writers that are still open.
CREATE OR REPLACE FUNCTION pgland.arm_gate(OUT writer_ids text[]) LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.lock_gate_state();
  IF pgland.is_gate_armed() THEN
    writer_ids := ARRAY(SELECT DISTINCT writer_id FROM pgland.list_write_locks(pgland.get_unarmed_writer_ids()) ORDER BY 1);
    UPDATE pgland.gate_state SET unarmed_writer_ids = writer_ids WHERE unarmed_writer_ids IS DISTINCT FROM writer_ids;
  ELSE
    PERFORM pgland.define_gate_armed(true);
  END IF;
END $$;

-- Returns false, and does nothing, during a fence that has closed the gate or the barrier.
CREATE OR REPLACE FUNCTION pgland.disarm_gate() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.lock_gate_state();
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE NOWAIT;
  LOCK TABLE pgland.barrier IN ACCESS SHARE MODE NOWAIT;
  PERFORM pgland.define_gate_armed(false);
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

-- Returns the writers that can be between their commit record and its visibility, without holding the gate.
-- A backend in that phase waits for none of the listed events.
CREATE OR REPLACE FUNCTION pgland.list_unarmed_committers(OUT writer_ids text[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  writer_pids integer[];
BEGIN
  SELECT array_agg(writer_id), array_agg(writer_pid) INTO writer_ids, writer_pids FROM pgland.list_write_locks(pgland.get_unarmed_writer_ids());
  PERFORM pg_stat_clear_snapshot();
  writer_ids := ARRAY(
    SELECT writer_id FROM unnest(writer_ids, writer_pids) writers (writer_id, pid) LEFT JOIN pg_stat_get_activity(NULL) USING (pid)
    WHERE (wait_event_type = 'Lock' OR wait_event IN ('ClientRead', 'PgSleep', 'DataFileRead', 'DataFileWrite', 'DataFileExtend')) IS NOT TRUE);
END $$;

-- Takes a ticket even while the gate is disarmed.
CREATE OR REPLACE FUNCTION pgland.take_ticket() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pgland.register_write() AND current_setting('pgland.has_ticket', true) IS DISTINCT FROM 'on' AND NOT pgland.is_security_restricted() THEN
    IF current_setting('session_replication_role') = 'replica' OR current_setting('restrict_nonsystem_relation_kind') <> '' THEN
      DELETE FROM ONLY pgland.gate_tickets WHERE false;
    ELSE
      DELETE FROM pgland.ticket_view WHERE false;
    END IF;
    PERFORM set_config('pgland.has_ticket', 'on', true);
  END IF;
END $$;
