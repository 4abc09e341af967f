-- Switches all event triggers off, or back to the session's default, until the end of the transaction. pgland's
-- own temporary objects belong to the proposal's role, so no SECURITY DEFINER function can create them.
--
-- secret is that of the execution. Outside an execution it is NULL, and the call must then be
-- a runner's own statement, before the transaction's first write.
CREATE OR REPLACE FUNCTION pgland.set_event_triggers(secret text, is_enabled boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (pgland.is_runner() AND pg_current_xact_id_if_assigned() IS NULL AND current_query() = 'SELECT pgland.set_event_triggers(NULL, false)') IS NOT TRUE THEN
    PERFORM pgland.require_secret(secret);
  END IF;
  PERFORM set_config('event_triggers', CASE WHEN NOT is_enabled THEN 'off' END, true);
END $$;
