-- Arming the gate on demand. While it is disarmed, customers take no ticket. See internal/control/scheduler/idle.go.
--
-- Invariants:
--
--   1. is_gate_ready is true only if the gate is armed, and every transaction that wrote while it was disarmed has ended.
--   2. It does not become false while a proposal is open. No rehearsal starts before it is true, so it is true in every landing.

CREATE OR REPLACE FUNCTION pgland.is_gate_ready() RETURNS boolean LANGUAGE sql STABLE
RETURN pgland.is_gate_armed() AND EXISTS (SELECT FROM pgland.gate_state WHERE is_ready);

-- Replacing the function takes no lock that a customer needs, and invalidates the plans that have its result.
CREATE OR REPLACE FUNCTION pgland.define_gate_armed(is_armed boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  EXECUTE 'CREATE OR REPLACE FUNCTION pgland.is_gate_armed() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN ' || is_armed;
END $$;

-- Returns the argument of mark_gate_ready. The caller commits, and then waits for list_open_writers.
CREATE OR REPLACE FUNCTION pgland.arm_gate(OUT new_arming_count bigint) LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- After a restore, the row can disagree with the function.
  UPDATE pgland.gate_state SET arming_count = arming_count + 1, is_ready = is_ready AND pgland.is_gate_armed() RETURNING arming_count INTO new_arming_count;
  PERFORM pgland.define_gate_armed(true) WHERE NOT pgland.is_gate_ready();
END $$;

-- Does nothing if the gate has been armed or disarmed since arm_gate returned expected_arming_count.
CREATE OR REPLACE FUNCTION pgland.mark_gate_ready(expected_arming_count bigint) RETURNS void LANGUAGE sql
BEGIN ATOMIC
  UPDATE pgland.gate_state SET is_ready = true WHERE arming_count = expected_arming_count;
END;

-- Returns false, and does nothing, if a proposal is open or being submitted.
CREATE OR REPLACE FUNCTION pgland.disarm_gate() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  LOCK TABLE pgland.proposals IN SHARE MODE NOWAIT;
  IF pgland.has_open_proposal() THEN
    RETURN false;
  END IF;
  UPDATE pgland.gate_state SET arming_count = arming_count + 1, is_ready = false;
  PERFORM pgland.define_gate_armed(false);
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION pgland.has_open_proposal() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pgland.proposals WHERE state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing'));
