-- The commit gate.
--
-- Every transaction that writes an enrolled table takes a shared lock on
-- pgland.gate just before it commits, and holds it until it is visible. A
-- landing that holds the exclusive lock therefore sees a database that cannot
-- change, and it never waits for a transaction that is merely open.
--
-- The lock is taken by a deferred trigger. Its event is queued on
-- pgland.ticket_view, not on the customer's table, because a pending event
-- makes ALTER TABLE and TRUNCATE of its table fail in the same transaction.
-- No command makes the trigger of a view fire under session_replication_role = replica,
-- so such a session uses the table pgland.gate_tickets.
--
-- The functions that run in customers' transactions have no SET clause, which
-- would cost time on every row, so they qualify every name and operator. They
-- evaluate few expressions, because PL/pgSQL initializes each one again in every
-- transaction, and they return variables, which need no evaluation. See
-- journal/commit-gate.md for the measurements.

-- True in a runner's session before its insert into pgland.logins, and after RESET SESSION AUTHORIZATION.
CREATE OR REPLACE FUNCTION pgland.has_runner_authorization() RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.starts_with(pg_catalog.current_setting('session_authorization') COLLATE "C", 'pgland_run_');

-- SQL has no cheap function for a session's login, so each runner has this setting. It names
-- no C function and has no effect. Only a superuser can change it, so a proposal cannot hide.
CREATE OR REPLACE FUNCTION pgland.is_runner() RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.current_setting('backtrace_functions') = 'pgland_runner' COLLATE "C" OR pgland.has_runner_authorization();

-- The next two functions are declared IMMUTABLE so that a session evaluates them
-- once, when it plans register_write. Only a superuser's session can make the
-- first result stale, and it is not a runner. The second is safe either way.
CREATE OR REPLACE FUNCTION pgland.is_runner_when_planned() RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN pgland.is_runner();

CREATE OR REPLACE FUNCTION pgland.is_apply_worker_when_planned() RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN pg_catalog.current_setting('session_replication_role') = 'replica' AND pg_catalog.current_query() IS NULL;

-- 11_arming.sql replaces this function. Its result too is a constant in the plan of register_write.
CREATE OR REPLACE FUNCTION pgland.is_gate_armed() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN true;

-- No function of PostgreSQL tells this, but CLOSE does. The block writes nothing, so it takes no entry in the subtransaction cache.
CREATE OR REPLACE FUNCTION pgland.is_security_restricted() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE 'CLOSE pgland_missing_cursor';
  RETURN false;
EXCEPTION WHEN invalid_cursor_name THEN
  RETURN false;
WHEN insufficient_privilege THEN
  RETURN true;
END $$;

-- Queues another deferred event for pass_gate, and returns false if it cannot. A commit fires that event at once,
-- in the same statement and context, so a second call with both unchanged returns false.
CREATE OR REPLACE FUNCTION pgland.defer_ticket(context text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
  call_key text := extract(epoch FROM statement_timestamp()) || ' ' || hashtext(context COLLATE "C");
  ticket tid;
BEGIN
  IF call_key = current_setting('pgland.deferred_call', true) OR current_setting('transaction_read_only')::boolean
    OR context LIKE '%COMMIT%' AND (current_query() COLLATE "C" ILIKE '%constraints%') IS NOT TRUE
  THEN
    RETURN false;
  END IF;
  IF pgland.is_security_restricted() THEN
    RETURN false;
  END IF;
  LOCK TABLE ONLY pgland.deferred_tickets IN ROW EXCLUSIVE MODE;
  IF NOT pgland.has_gate_trigger('pgland.deferred_tickets') THEN
    RETURN false;
  END IF;
  PERFORM set_config('pgland.deferred_call', call_key, true);
  SET CONSTRAINTS pgland.pgland_pass_gate DEFERRED;
  INSERT INTO pgland.deferred_tickets DEFAULT VALUES RETURNING ctid INTO ticket;
  -- A sequential scan would conflict with other SERIALIZABLE transactions.
  DELETE FROM ONLY pgland.deferred_tickets WHERE ctid = ticket;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pgland.has_gate_trigger(target regclass) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = target AND tgname = 'pgland_pass_gate' AND tgenabled = 'A');

-- The statement trigger of a view fires only if it has an INSTEAD OF trigger too. No command can disable either.
CREATE OR REPLACE FUNCTION pgland.has_ticket_view_triggers() RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT count(*) = 2 FROM pg_catalog.pg_trigger WHERE tgrelid = 'pgland.ticket_view'::regclass AND tgname IN ('pgland_pass_gate', 'pgland_skip_row'));

-- Precedes and follows a customer's shared lock on the gate, and waits while a landing has closed the barrier (40_barrier.sql).
-- pg_indexes_size locks its argument, and releases the lock before it returns. The result is 0.
CREATE OR REPLACE FUNCTION pgland.pass_barrier() RETURNS bigint LANGUAGE sql
RETURN pg_catalog.pg_indexes_size('pgland.barrier');

-- SET CONSTRAINTS ALL IMMEDIATE fires this before the commit. Each call either takes the lock or queues another
-- call, so a wrong guess of the caller only costs time. The context has a second line in a nested call.
CREATE OR REPLACE FUNCTION pgland.pass_gate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  context pg_catalog.text COLLATE pg_catalog."C";
  unused_result bigint;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF context OPERATOR(pg_catalog.~~) E'%\n%' OR pg_catalog.current_query() COLLATE pg_catalog."C" OPERATOR(pg_catalog.~~*) '%constraints%' THEN
    IF pgland.defer_ticket(context) THEN
      RETURN NEW;
    END IF;
  END IF;
  unused_result := pgland.pass_barrier();
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
  unused_result := pgland.pass_barrier();
  RETURN NEW;
END $$;

-- PostgreSQL can defer a statement trigger, but CREATE TRIGGER has no syntax for
-- it, so a dump does not keep the two flags. Every installation calls this.
-- Without the flags each transaction calls defer_ticket, which is safe, but slow.
CREATE OR REPLACE FUNCTION pgland.defer_gate_trigger() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- CREATE TRIGGER would block customers' writes, so an upgrade keeps this trigger.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.gate_tickets'::regclass AND tgname = 'pgland_pass_gate') THEN
    CREATE TRIGGER pgland_pass_gate AFTER DELETE ON pgland.gate_tickets EXECUTE FUNCTION pgland.pass_gate();
  END IF;
  IF NOT pgland.has_ticket_view_triggers() THEN
    CREATE OR REPLACE TRIGGER pgland_pass_gate AFTER DELETE ON pgland.ticket_view EXECUTE FUNCTION pgland.pass_gate();
    -- The view has no row, so this one never fires.
    CREATE OR REPLACE TRIGGER pgland_skip_row INSTEAD OF DELETE ON pgland.ticket_view FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
  END IF;
  -- A transaction that is open during an upgrade can still call the previous register_write, which uses this table.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.commit_tickets'::regclass AND tgname = 'pgland_pass_gate') THEN
    CREATE TRIGGER pgland_pass_gate AFTER DELETE ON pgland.commit_tickets EXECUTE FUNCTION pgland.pass_gate();
  END IF;
  -- SET CONSTRAINTS can name only a constraint trigger, which needs a row.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.deferred_tickets'::regclass AND tgname = 'pgland_pass_gate') THEN
    CREATE CONSTRAINT TRIGGER pgland_pass_gate AFTER INSERT ON pgland.deferred_tickets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pgland.pass_gate();
  END IF;
  UPDATE pg_trigger SET tgdeferrable = true, tginitdeferred = true, tgenabled = 'A'
    WHERE tgrelid = ANY ('{pgland.gate_tickets, pgland.commit_tickets, pgland.deferred_tickets, pgland.index_drop_tickets}'::regclass[])
      AND tgname IN ('pgland_pass_gate', 'pgland_unpublish')
      AND NOT (tginitdeferred AND tgenabled = 'A');
  IF FOUND THEN
    -- Makes every session reload the trigger, and takes no lock that blocks one.
    REVOKE ALL ON pgland.gate_tickets, pgland.deferred_tickets, pgland.index_drop_tickets FROM PUBLIC;
  END IF;
  UPDATE pg_trigger SET tgdeferrable = true, tginitdeferred = true WHERE tgrelid = 'pgland.ticket_view'::regclass AND tgname = 'pgland_pass_gate' AND NOT tginitdeferred;
  IF FOUND THEN
    REVOKE ALL ON pgland.ticket_view FROM PUBLIC;
  END IF;
END $$;

-- The WHEN condition of each enrolled table's trigger. It returns true only in
-- runner sessions, so a customer's statement never queues an event per row.
CREATE OR REPLACE FUNCTION pgland.register_write() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF pgland.is_runner_when_planned() OR pgland.is_gate_armed() AND (
    CASE WHEN pg_catalog.current_setting('pgland.has_ticket', true) COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'on' THEN false
         ELSE pg_catalog.set_config('pgland.has_ticket', 'on', true) IS NOT NULL END)
  THEN
    IF pgland.is_runner_when_planned() OR pg_catalog.current_setting('session_replication_role') COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'replica'
      OR pg_catalog.current_setting('search_path') COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'pg_catalog, pg_temp'
      OR pg_catalog.current_setting('restrict_nonsystem_relation_kind') COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) ''
    THEN
      IF pgland.is_runner() THEN
        RETURN true;
      END IF;
      -- A security-restricted operation cannot queue a deferred event. Logical replication applies
      -- rows in one, and maintenance commands evaluate index expressions in one, with that search_path.
      IF pgland.is_apply_worker_when_planned() OR pgland.is_security_restricted() THEN
        IF pgland.pass_barrier() IS NULL THEN END IF; -- PERFORM would set FOUND.
        LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
        IF pgland.pass_barrier() IS NULL THEN END IF;
      ELSIF pg_catalog.current_setting('session_replication_role') COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'replica'
        OR pg_catalog.current_setting('restrict_nonsystem_relation_kind') COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) ''
      THEN
        DELETE FROM ONLY pgland.gate_tickets WHERE false;
      ELSE
        DELETE FROM pgland.ticket_view WHERE false;
      END IF;
    ELSE
      DELETE FROM pgland.ticket_view WHERE false;
    END IF;
  END IF;
  RETURN FOUND; -- Always false.
END $$;
