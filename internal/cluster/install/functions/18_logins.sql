-- Makes the proposal role the session_user of a runner's session.
--
-- PostgreSQL allows SET SESSION AUTHORIZATION only if the login is a superuser at that
-- moment, and never inside a SECURITY DEFINER function. An insert into pgland.logins
-- therefore fires three triggers, which mark the runner as a superuser, set the session
-- authorization, and remove the mark.
--
--   1. No other session sees the mark, because it is removed before the commit, and an error rolls it back.
--   2. No code of the client runs while it is set, because PostgreSQL fires the BEFORE triggers of a row in one loop.
--   3. The role follows from the login's name. The inserted value is ignored.
--
-- journal/runner-sessions.md has the options.

-- Returns the memberships through which the runner of proposal_role has privileges that are not that role's.
CREATE OR REPLACE FUNCTION pgland.list_extra_memberships(proposal_role name) RETURNS TABLE (group_role regrole, runner regrole, grantor regrole)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT roleid::regrole, member::regrole, m.grantor::regrole FROM pg_auth_members m
    WHERE member = to_regrole(quote_ident('pgland_run_' || proposal_role)) AND pg_get_userbyid(roleid) <> proposal_role AND (inherit_option OR set_option OR admin_option);
END $$;

CREATE OR REPLACE FUNCTION pgland.mark_runner() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- A proposal's transaction has an ID.
  IF NOT pgland.has_runner_authorization() OR pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'only a runner''s new session can insert into pgland.logins' USING ERRCODE = 'insufficient_privilege';
  END IF;
  NEW.role_name := (SELECT role_name FROM pgland.roles WHERE 'pgland_run_' || role_name = session_user AND (pg_get_userbyid(role_oid) = role_name OR role_oid IS NULL));
  PERFORM pgland.require_proposal_role(NEW.role_name);
  IF NOT pg_has_role(session_user, NEW.role_name, 'SET') OR current_setting('backtrace_functions') <> 'pgland_runner'
    OR EXISTS (SELECT FROM pgland.list_extra_memberships(NEW.role_name))
    OR ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = TG_RELID ORDER BY 1) <> '{step_1_mark, step_2_authorize, step_3_unmark}'
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgenabled <> 'A')
  THEN
    RAISE 'the login "%" or the triggers of pgland.logins have been altered', session_user USING ERRCODE = 'PL002', HINT = 'Run `pgland init`.';
  END IF;
  UPDATE pg_authid SET rolsuper = true WHERE rolname = session_user;
  RETURN NEW;
END $$;

CREATE OR REPLACE FUNCTION pgland.authorize_session() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('session_authorization', NEW.role_name, false);
  RETURN NEW;
END $$;

CREATE OR REPLACE FUNCTION pgland.unmark_runner() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pg_authid SET rolsuper = false WHERE rolname = 'pgland_run_' || NEW.role_name;
  IF NOT FOUND THEN
    RAISE 'the runner of role "%" does not exist', NEW.role_name;
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER step_1_mark BEFORE INSERT ON pgland.logins FOR EACH ROW EXECUTE FUNCTION pgland.mark_runner();
CREATE TRIGGER step_2_authorize BEFORE INSERT ON pgland.logins FOR EACH ROW EXECUTE FUNCTION pgland.authorize_session();
CREATE TRIGGER step_3_unmark BEFORE INSERT ON pgland.logins FOR EACH ROW EXECUTE FUNCTION pgland.unmark_runner();
