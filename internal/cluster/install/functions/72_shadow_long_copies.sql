-- What only a long copy needs. See long_copy.go.

-- Makes the tables of job survive a crash and a failover. It follows their creation, and precedes create_log_function.
-- Each log gets the column pgland_difference: 1 for a key that begins to exist, and -1 for one that ends.
CREATE OR REPLACE FUNCTION pgland_shadow.prepare_long_copy(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  target record;
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.hold_job(job);
  FOR target IN
    SELECT oid::regclass AS name, split_part(relname, '_', 1) AS kind FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind = 'r' AND relpersistence = 'u' AND split_part(relname, '_', 2) = job::text
  LOOP
    EXECUTE format('ALTER TABLE %s SET LOGGED', target.name);
    IF target.kind = 'log' THEN
      EXECUTE format('ALTER TABLE %s ADD pgland_difference smallint', target.name);
    END IF;
  END LOOP;
  FOR target IN SELECT pgland_shadow.list_trimmed_tables(job) AS name LOOP
    EXECUTE format('GRANT MAINTAIN ON %s TO pgland', target.name);
  END LOOP;
END $$;

-- Returns value_sql as the last item of a list of values for log. It is '' if log has no column pgland_difference.
CREATE OR REPLACE FUNCTION pgland_shadow.format_logged_difference(log regclass, value_sql text) RETURNS text LANGUAGE sql STABLE
RETURN coalesce((SELECT ', ' || value_sql FROM pg_attribute WHERE attrelid = log AND attname = 'pgland_difference'), '');

-- Returns the tables of job whose entries are obsolete once a round has read them.
CREATE OR REPLACE FUNCTION pgland_shadow.list_trimmed_tables(job bigint) RETURNS SETOF regclass LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT oid::regclass FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind = 'r'
    AND split_part(relname, '_', 1) IN ('log', 'counts', 'deferred') AND split_part(relname, '_', 2) = job::text;
END;

-- Deletes up to max_count entries of the transactions before end_id from each such table, and returns their number.
-- It keeps those of transaction 0. The entries of hot rows follow every end_id.
CREATE OR REPLACE FUNCTION pgland_shadow.trim_logs(job bigint, end_id xid8, max_count integer) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica
SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  target regclass;
  deleted_count bigint;
  total_count bigint := 0;
BEGIN
  PERFORM pgland_shadow.require_service();
  FOR target IN SELECT pgland_shadow.list_trimmed_tables(job) LOOP
    EXECUTE format($sql$DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM %1$s WHERE pgland_transaction_id > '0' AND pgland_transaction_id < $1 LIMIT $2))$sql$, target) USING end_id, max_count;
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
    total_count := total_count + deleted_count;
  END LOOP;
  RETURN total_count;
END $$;
