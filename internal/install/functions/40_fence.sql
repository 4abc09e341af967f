-- The fence: its deadline and the closing of the gate.

-- Starts the fence's deadline. A timer that is already running ignores a new
-- value, so it is stopped first.
CREATE OR REPLACE FUNCTION pgland.start_fence(timeout_milliseconds integer) RETURNS timestamptz
LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL transaction_timeout = 0;
  RETURN CASE WHEN pg_catalog.set_config('transaction_timeout', timeout_milliseconds::pg_catalog.text, true) IS NOT NULL
              THEN pg_catalog.clock_timestamp() END;
END $$;

-- The two locking functions give up early, and detect a deadlock before a
-- customer does. The proposal's own code runs with neither timer, because it
-- could catch their errors and commit a result that depends on timing.
CREATE OR REPLACE FUNCTION pgland.close_gate(secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '25ms' SET deadlock_timeout = '2ms' AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  LOCK TABLE pgland.gate IN EXCLUSIVE MODE;
END $$;
