-- The commit gate.
--
-- Every transaction that writes an enrolled table takes a shared lock on
-- pgland.gate just before it commits, and holds it until it is visible. A
-- landing that holds the exclusive lock therefore sees a database that cannot
-- change, and it never waits for a transaction that is merely open.
--
-- The lock is taken by a deferred trigger. Its event is queued on
-- pgland.commit_tickets, not on the customer's table, because a pending event
-- makes ALTER TABLE and TRUNCATE of its table fail in the same transaction.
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

CREATE OR REPLACE FUNCTION pgland.pass_gate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
  RETURN NEW;
END $$;

-- PostgreSQL can defer a statement trigger, but CREATE TRIGGER has no syntax for
-- it, so a dump does not keep the two flags. Every installation calls this.
-- Without the flags a transaction takes the lock at its first write, which is
-- safe, but makes landings wait for open transactions.
CREATE OR REPLACE FUNCTION pgland.defer_gate_trigger() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- CREATE TRIGGER would block customers' writes, so an upgrade keeps this trigger.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pgland.commit_tickets'::regclass AND tgname = 'pgland_pass_gate') THEN
    CREATE TRIGGER pgland_pass_gate AFTER DELETE ON pgland.commit_tickets EXECUTE FUNCTION pgland.pass_gate();
  END IF;
  UPDATE pg_trigger SET tgdeferrable = true, tginitdeferred = true, tgenabled = 'A'
    WHERE tgrelid = 'pgland.commit_tickets'::regclass AND tgname = 'pgland_pass_gate'
      AND NOT (tginitdeferred AND tgenabled = 'A');
  IF FOUND THEN
    -- Makes every session reload the trigger, and takes no lock that blocks one.
    REVOKE ALL ON pgland.commit_tickets FROM PUBLIC;
  END IF;
END $$;

-- The WHEN condition of each enrolled table's trigger. It returns true only in
-- runner sessions, so a customer's statement never queues an event per row.
CREATE OR REPLACE FUNCTION pgland.register_write() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF pgland.is_runner_when_planned() OR (
    CASE WHEN pg_catalog.current_setting('pgland.has_ticket', true) COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'on' THEN false
         ELSE pg_catalog.set_config('pgland.has_ticket', 'on', true) IS NOT NULL END)
  THEN
    IF pgland.is_runner_when_planned() OR pgland.is_apply_worker_when_planned() THEN
      IF pgland.is_runner() THEN
        RETURN true;
      END IF;
      -- Logical replication applies rows in a security-restricted operation,
      -- which cannot queue a deferred event.
      LOCK TABLE ONLY pgland.gate IN ROW SHARE MODE;
    ELSE
      DELETE FROM ONLY pgland.commit_tickets WHERE false;
    END IF;
  END IF;
  RETURN FOUND; -- Always false.
END $$;
