-- Returns the file systems of this node that hold its WAL, the database's default tablespace, which has the logs and
-- derived tables of jobs, or the given tables and their indexes. holds_data is true for the last kind. PostgreSQL does not report free space, so without the node agent's
-- report this runs stat, which unlike df needs no access to the data directory's parents.
-- A standby cannot COPY FROM a program, so the output goes through a scratch file.
CREATE OR REPLACE FUNCTION pgland_shadow.list_volumes(targets oid[])
RETURNS TABLE (identity text, available_bytes bigint, holds_data boolean, wal_growth_bytes bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  directories text := (
    SELECT string_agg(DISTINCT split_part(pg_relation_filepath(relation), '/' || database_oid || '/', 1), ' ')
    FROM (SELECT unnest(targets) UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (targets)) relations (relation));
  default_directory text := split_part(pg_relation_filepath('pg_class'), '/' || database_oid || '/', 1);
  file text := 'pg_stat_tmp/pgland_volumes_' || database_oid;
  lines text[];
  reported jsonb;
  wal_growth bigint;
BEGIN
  PERFORM pgland_shadow.require_service() WHERE NOT current_setting('is_superuser')::boolean;
  reported := pgland.get_agent_report() -> 'volumes';
  wal_growth := greatest(0,
    pg_size_bytes(current_setting('max_wal_size')) + pg_size_bytes(current_setting('wal_keep_size')) - (SELECT sum(size) FROM pg_ls_waldir()));
  IF reported IS NOT NULL THEN
    RETURN QUERY
      SELECT volume ->> 'identity', (volume -> 'available')::bigint, has_data, CASE WHEN has_wal THEN wal_growth ELSE 0 END
      FROM jsonb_array_elements(reported) volume, LATERAL (
        SELECT bool_or(starts_with(target || '/', directory || '/')), bool_or(directory = 'pg_wal'), bool_or(starts_with(default_directory || '/', directory || '/'))
        FROM jsonb_array_elements_text(volume -> 'directories') directory, unnest(string_to_array(coalesce(directories, '.'), ' ')) target) contents (has_data, has_wal, has_default)
      WHERE has_data OR has_wal OR has_default;
    RETURN;
  END IF;
  BEGIN
    EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L',
      format('(uname -n; stat -f -c "%%i %%a %%S" pg_wal/. %1$s) > %2$s.%3$s; mv %2$s.%3$s %2$s', concat_ws(' ', default_directory, directories), file, pg_backend_pid()));
    lines := string_to_array(rtrim(pg_read_file(file), E'\n'), E'\n');
  EXCEPTION WHEN external_routine_exception THEN
    lines := '{}';
  END;
  IF cardinality(lines) = 0 THEN
    RETURN QUERY VALUES ('the data directory, which cannot be written', 0::bigint, true, 0::bigint);
    RETURN;
  ELSIF cardinality(lines) = 1 THEN
    RAISE 'the program stat printed nothing';
  END IF;
  RETURN QUERY
    SELECT format('file system %s of %s', fields[1], lines[1]), min(fields[2]::bigint * fields[3]::bigint), bool_or(number > 2),
           CASE WHEN bool_or(number = 1) THEN wal_growth ELSE 0 END
    FROM unnest(lines[2:]) WITH ORDINALITY listed (line, number), string_to_array(line, ' ') fields GROUP BY 1;
END $$;

-- Returns the largest table of an ended job, after dropping one of its indexes. It returns NULL if
-- the job's tables can be dropped at once: they are small, their file system does not discard
-- freed blocks at once, or it is short of space. The session's settings then suit the table's vacuum.
CREATE OR REPLACE FUNCTION pgland_shadow.prepare_shrinking(job bigint, OUT target regclass, OUT has_dropped_index boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $$
DECLARE
  job_bytes numeric;
  statement text;
BEGIN
  PERFORM pgland_shadow.abandon_job(job);
  SELECT own_oid, sum(byte_count) OVER () INTO target, job_bytes
    FROM pgland_shadow.relations JOIN pg_class ON oid = own_oid AND relnamespace = 'pgland_shadow'::regnamespace, pg_total_relation_size(own_oid) byte_count
    WHERE job_id = job AND kind = 'table' AND split_part(relname, '_', 2) = job::text ORDER BY byte_count DESC LIMIT 1;
  -- A publication of all tables would forbid the deletes.
  IF coalesce(job_bytes, 0) < pg_size_bytes('32MB') OR EXISTS (SELECT FROM pg_publication WHERE puballtables)
    OR NOT (pgland.get_agent_report() -> 'volumes') @> '[{"discard": true}]'
    OR EXISTS (SELECT FROM pgland_shadow.list_volumes(ARRAY[target::oid]) WHERE available_bytes < 4 * job_bytes)
  THEN
    target := NULL;
    has_dropped_index := false;
    RETURN;
  END IF;
  has_dropped_index := EXISTS (SELECT FROM pg_index WHERE indrelid = target);
  FOR statement IN
    SELECT format('DROP FUNCTION %s CASCADE', counter) FROM to_regproc('pgland_shadow.count_' || job) counter WHERE counter IS NOT NULL
    UNION ALL
    SELECT format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, target) FROM pg_inherits WHERE inhrelid = target
    UNION ALL
    SELECT format('ALTER TABLE %s RENAME TO discarded_%s_%s', target, job, oid) FROM pg_class WHERE oid = target AND NOT starts_with(relname, 'discarded_')
    UNION ALL
    (SELECT format('DROP INDEX %s', indexrelid::regclass) FROM pg_index WHERE indrelid = target LIMIT 1)
  LOOP
    EXECUTE statement;
  END LOOP;
  PERFORM pgland_shadow.compress_wal('lz4'), set_config('vacuum_cost_delay', '2ms', false);
END $$;

-- Deletes the rows in page_count pages of a result of prepare_shrinking, which end end_offset pages
-- before its end, and returns their number.
CREATE OR REPLACE FUNCTION pgland_shadow.delete_last_pages(target regclass, page_count integer, end_offset integer, OUT deleted_count bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica SET enable_seqscan = off SET jit = off AS $$
DECLARE
  end_page bigint := greatest(pg_relation_size(target) / current_setting('block_size')::integer - end_offset, 0);
BEGIN
  PERFORM pgland_shadow.require_service();
  IF NOT starts_with(target::text, 'pgland_shadow.discarded_') THEN
    RAISE 'table % is not a discarded shadow table', target USING ERRCODE = 'insufficient_privilege';
  END IF;
  PERFORM pgland_shadow.require_plain_copy(target);
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = target) OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) THEN
    RAISE 'the shadow table % still has an index or a parent', target USING ERRCODE = 'PL004';
  END IF;
  EXECUTE format('DELETE FROM ONLY %s WHERE ctid >= $1 AND ctid < $2', target) USING
    format('(%s,0)', greatest(end_page - page_count, 0))::tid, format('(%s,0)', end_page)::tid;
  GET DIAGNOSTICS deleted_count = ROW_COUNT;
END $$;
