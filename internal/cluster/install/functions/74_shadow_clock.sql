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

-- Makes the swap of job lock the root tables root_oids, into which it inserts in place.
CREATE OR REPLACE FUNCTION pgland_shadow.set_polled_tables(job bigint, root_oids oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  UPDATE pgland_shadow.jobs SET polled_oids = coalesce(root_oids, '{}') WHERE id = job;
END $$;

-- Returns those tables and their partitions.
CREATE OR REPLACE FUNCTION pgland_shadow.list_polled_tables(job bigint) RETURNS SETOF regclass LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN QUERY WITH RECURSIVE tree (table_oid) AS (
    SELECT unnest(polled_oids) FROM pgland_shadow.jobs WHERE id = job UNION ALL SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = table_oid)
  SELECT table_oid::regclass FROM tree;
END $$;

-- True if document is a JSON object with two members that are not in copied_keys: staged_at under a key that is not in log_keys,
-- and a later time that has passed and is not staged_at plus whole seconds. See time_order.go.
CREATE OR REPLACE FUNCTION pgland_shadow.has_inverted_period(document text, staged_at timestamptz, copied_keys text[], log_keys text[]) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  members jsonb;
BEGIN
  IF strpos(document, to_char(staged_at, ':SS')) = 0 OR NOT starts_with(ltrim(document, E' \t\r\n'), '{') OR NOT pg_input_is_valid(document, 'jsonb') THEN
    RETURN false;
  END IF;
  members := document::jsonb - copied_keys;
  IF members = '{}' THEN
    RETURN false;
  END IF;
  RETURN (
    SELECT bool_or(stored_at = staged_at AND lower(replace(key, '_', '')) <> ALL (log_keys))
      AND bool_or(CASE WHEN stored_at > staged_at AND stored_at <= clock_timestamp() THEN extract(epoch FROM stored_at - staged_at) % 1 <> 0 END)
    FROM (SELECT key, CASE WHEN value LIKE '____-__-_____:__:%' AND pg_input_is_valid(value, 'timestamptz') THEN value::timestamptz END
          FROM jsonb_each_text(members) OFFSET 0) times (key, stored_at));
END $$;
