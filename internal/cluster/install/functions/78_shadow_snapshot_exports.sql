-- Keeps a snapshot from before a swap from reaching a session that has cached a plan after it.
--
-- A cached plan does not evaluate the guard, and PostgreSQL calls nothing when a session imports a snapshot. So no
-- plan is cached while such a snapshot is exported, and a later export of one fails. For that, pg_export_snapshot
-- is a SQL function, not strict, as long as any guard is attached. The planner inlines it once, and the executor
-- finds the built-in function by its OID, whatever pg_proc says.

-- Returns the xmin of each snapshot of this database that a transaction on this node has exported.
CREATE OR REPLACE FUNCTION pgland_shadow.list_exported_snapshots() RETURNS SETOF xid LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT split_part(split_part(content, E'\nxmin:', 2), E'\n', 1)::xid
    FROM pg_ls_dir('pg_snapshots') name, pg_read_file('pg_snapshots/' || name, true) content
    WHERE name NOT LIKE '%.tmp' AND content LIKE (SELECT format(E'%%\ndbid:%s\n%%', oid) FROM pg_database WHERE datname = current_database());
END $$;

-- True if a session on this node could import a snapshot that does not see the swap of job. The creation of a
-- replication slot exports its snapshot without pg_export_snapshot, and before it releases the slot.
CREATE OR REPLACE FUNCTION pgland_shadow.can_import_old_snapshot(job bigint) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- Every session calls this at once after a swap, and planning the joins below would take each 2 ms.
  PERFORM FROM pg_stat_get_wal_senders() WHERE state = 'startup';
  IF NOT FOUND THEN
    PERFORM pg_ls_dir('pg_snapshots');
    IF NOT FOUND THEN
      RETURN false;
    END IF;
  ELSIF EXISTS (SELECT FROM pg_get_replication_slots() slot JOIN pg_stat_get_wal_senders() sender ON sender.pid = slot.active_pid
                WHERE sender.state = 'startup' AND slot.datoid = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RETURN true;
  END IF;
  RETURN EXISTS (SELECT FROM pgland_shadow.list_exported_snapshots() exported (oldest_id)
                 WHERE age(oldest_id) >= (SELECT age(transaction_id::xid) FROM pgland_shadow.jobs WHERE id = job));
END $$;

-- Follows an export, and raises an error if the caller's snapshot does not see a swap. If that commits
-- later, can_import_old_snapshot finds the export.
CREATE OR REPLACE FUNCTION pgland_shadow.reject_old_export() RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  -- No relation has this OID. Taking a new lock makes the session's catalog caches current.
  PERFORM pg_relation_size(1::oid);
  IF EXISTS (SELECT FROM pgland_shadow.jobs WHERE transaction_id IS NULL AND to_regclass('pgland_shadow.swapped_' || id) IS NOT NULL) THEN
    RAISE 'could not serialize access due to a concurrent pgland landing' USING ERRCODE = 'serialization_failure',
      DETAIL = 'A table was replaced after this snapshot was taken, so it cannot be exported.', HINT = 'The transaction might succeed if retried.';
  END IF;
  RETURN true;
END $$;

-- The definition also works once pgland's schemas are gone. query_to_xml runs its query with the caller's snapshot.
CREATE OR REPLACE FUNCTION pgland_shadow.get_export_wrapper() RETURNS text LANGUAGE sql IMMUTABLE
RETURN $sql$SELECT pg_catalog.format('%s', pg_catalog.pg_export_snapshot(), CASE WHEN pg_catalog.to_regproc('pgland_shadow.reject_old_export') IS NOT NULL
  THEN pg_catalog.query_to_xml('SELECT WHERE pgland_shadow.reject_old_export()', false, true, '') END)$sql$;

-- Follows a change of the guards in this transaction. The lock of the function's row orders such transactions.
CREATE OR REPLACE FUNCTION pgland_shadow.update_export_wrapper() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_wrapped boolean := (SELECT prosrc = pgland_shadow.get_export_wrapper() FROM pg_proc WHERE oid = 'pg_export_snapshot()'::regprocedure FOR UPDATE);
  has_guard boolean := EXISTS (SELECT FROM pgland_shadow.attachments);
BEGIN
  UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = CASE WHEN has_guard THEN 'sql' ELSE 'internal' END::name),
      prosrc = CASE WHEN has_guard THEN pgland_shadow.get_export_wrapper() ELSE 'pg_export_snapshot' END, proisstrict = NOT has_guard
    WHERE oid = 'pg_export_snapshot()'::regprocedure AND is_wrapped <> has_guard;
  -- A plan records no dependency on a built-in function, but a change of any schema invalidates all plans.
  UPDATE pg_namespace SET nspname = nspname WHERE nspname = 'pgland_shadow' AND has_guard AND NOT is_wrapped;
END $$;
