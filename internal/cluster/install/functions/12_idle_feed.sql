-- Stopping the change feed while no proposal is open. See internal/control/scheduler/idle.go.

CREATE OR REPLACE FUNCTION pgland.has_open_proposal() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pgland.proposals WHERE state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing'));

-- Makes later rehearsals wait for the feed. Returns false, and does nothing, if a proposal is open or being submitted.
CREATE OR REPLACE FUNCTION pgland.mark_feed_stopped() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  LOCK TABLE pgland.proposals IN SHARE MODE NOWAIT;
  UPDATE pgland.gate_state SET is_feed_stopped = true WHERE NOT pgland.has_open_proposal();
  RETURN FOUND;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

-- Lets the idle feed's slot release the WAL before the transactions that are open now.
CREATE OR REPLACE FUNCTION pgland.log_restart_point() RETURNS pg_lsn LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN pg_catalog.pg_log_standby_snapshot();
