-- Makes writers wait for duration, at the root table of leaves with the most written rows. It requests one lock and holds no other, so
-- it is part of no deadlock. The request blocks new writers whether or not it is granted. See primaryload.HeadroomTrials.
CREATE OR REPLACE FUNCTION pgland_shadow.block_writers(leaves oid[], duration interval) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET deadlock_timeout = '1s' AS $$
DECLARE
  target regclass := (
    SELECT coalesce(pg_partition_root(leaf), leaf::regclass) FROM unnest(leaves) leaf GROUP BY 1
    ORDER BY sum(pg_stat_get_tuples_inserted(leaf) + pg_stat_get_tuples_updated(leaf) + pg_stat_get_tuples_deleted(leaf)) DESC LIMIT 1);
  lock_sql text := 'LOCK TABLE ONLY ' || target || ' IN SHARE MODE';
  ends_at timestamptz;
BEGIN
  PERFORM pgland_shadow.require_service();
  duration := least(greatest(duration, '1 ms'), '20 ms');
  PERFORM pgland.announce_guard(pg_backend_pid(), interval '36 ms'), set_config('lock_timeout', (1000 * extract(epoch FROM duration))::int::text, true);
  ends_at := clock_timestamp() + duration;
  EXECUTE coalesce(lock_sql, '');
  PERFORM pg_sleep(date_part('epoch', least(ends_at - clock_timestamp(), duration)));
  RAISE lock_not_available; -- This releases the lock.
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  NULL;
END $$;
