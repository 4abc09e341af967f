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

-- Returns the time that value has as ISO text, or as the seconds, milliseconds or microseconds since 1970, or else NULL.
-- The result is staged_at if value equals that at its own precision.
CREATE OR REPLACE FUNCTION pgland_shadow.parse_time(value text, staged_at timestamptz) RETURNS timestamptz
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unit_seconds numeric := 1;
  seconds numeric;
BEGIN
  IF value LIKE '____-__-_____:__:%' AND pg_input_is_valid(value, 'timestamptz') THEN
    seconds := extract(epoch FROM value::timestamptz);
  ELSIF value ~ '^[1-9][0-9]{9}([0-9]{3}){0,2}([.][0-9]{1,20})?$' THEN
    unit_seconds := 0.1 ^ (length(split_part(value, '.', 1)) - 10);
    seconds := value::numeric * unit_seconds;
    unit_seconds := CASE WHEN seconds % 1 = 0 THEN 1 WHEN seconds % 0.001 = 0 THEN 0.001 ELSE unit_seconds END;
  END IF;
  RETURN CASE WHEN abs(seconds - extract(epoch FROM staged_at)) < greatest(unit_seconds * 0.1 ^ least(coalesce(length(substring(value FROM '[.]([0-9]+)')), 0), 6), 0.000001)
    THEN staged_at ELSE to_timestamp(seconds) END;
END $$;

-- True if an object or an array in document has two members that are not in or below copied_keys: staged_at under a key that is not in log_keys,
-- and a later time that has passed. With allows_deadlines, that must not be staged_at plus whole seconds. See time_order.go.
CREATE OR REPLACE FUNCTION pgland_shadow.has_inverted_period(document text, staged_at timestamptz, copied_keys text[], log_keys text[], allows_deadlines boolean)
RETURNS boolean LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  pending jsonb[];
  container_index integer := 0;
  container jsonb;
  child jsonb;
BEGIN
  -- Most documents lack the staged time, as text and as a truncated or rounded number.
  IF strpos(document, to_char(staged_at, ':SS')) + strpos(document, left(extract(epoch FROM staged_at)::text, 10)) + strpos(document, round(extract(epoch FROM staged_at))::text) = 0
    OR NOT pg_input_is_valid(document, 'jsonb')
  THEN
    RETURN false;
  END IF;
  pending := ARRAY[document::jsonb];
  WHILE container_index < cardinality(pending) LOOP
    container_index := container_index + 1;
    container := pending[container_index];
    container := CASE jsonb_typeof(container) WHEN 'object' THEN container - copied_keys
      WHEN 'array' THEN (SELECT jsonb_object_agg(position, value) FROM jsonb_array_elements(container) WITH ORDINALITY elements (value, position)) END;
    CONTINUE WHEN (container <> '{}') IS NOT TRUE;
    FOR child IN SELECT value FROM jsonb_each(container) WHERE jsonb_typeof(value) IN ('object', 'array') LOOP
      pending := array_append(pending, child);
    END LOOP;
    IF (SELECT bool_or(stored_at = staged_at AND lower(replace(key, '_', '')) <> ALL (log_keys))
          AND bool_or(CASE WHEN stored_at > staged_at AND stored_at <= clock_timestamp() THEN NOT allows_deadlines OR extract(epoch FROM stored_at - staged_at) % 1 <> 0 END)
        FROM (SELECT key, CASE WHEN value LIKE '__________%' THEN pgland_shadow.parse_time(value, staged_at) END FROM jsonb_each_text(container) OFFSET 0) times (key, stored_at))
    THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;
