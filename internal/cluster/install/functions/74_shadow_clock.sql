-- The clock transaction of a shadow landing. See clock_transaction.go.

-- Keeps the caller's transaction open until landing_id has ended, also if its client fails or sends a cancellation.
CREATE OR REPLACE FUNCTION pgland_shadow.outlast_transaction(landing_id xid8) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_advisory_lock(1885826180, hashtext(landing_id::text));
  WHILE pg_xact_status(landing_id) = 'in progress' LOOP
    BEGIN
      PERFORM pg_sleep(0.005);
    EXCEPTION WHEN query_canceled THEN
      NULL;
    END;
  END LOOP;
  PERFORM pg_advisory_unlock(1885826180, hashtext(landing_id::text));
END $$;

-- Requires that a session runs outlast_transaction for the caller's transaction.
CREATE OR REPLACE FUNCTION pgland_shadow.require_clock_transaction() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_try_advisory_xact_lock_shared(1885826180, hashtext(pg_current_xact_id()::text)) THEN
    RAISE 'the transaction that began at the staged time does not wait for this one' USING ERRCODE = 'lock_not_available';
  END IF;
END $$;
