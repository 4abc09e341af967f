-- Returns the file systems of this node that hold its WAL, or the given tables and
-- their indexes. PostgreSQL does not report free space, so without the node agent's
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
  file text := 'pg_stat_tmp/pgland_volumes_' || database_oid;
  lines text[];
  reported jsonb;
  wal_growth bigint;
BEGIN
  PERFORM pgland_shadow.require_service();
  reported := pgland.get_agent_report() -> 'volumes';
  wal_growth := greatest(0,
    pg_size_bytes(current_setting('max_wal_size')) + pg_size_bytes(current_setting('wal_keep_size')) - (SELECT sum(size) FROM pg_ls_waldir()));
  IF reported IS NOT NULL THEN
    RETURN QUERY
      SELECT volume ->> 'identity', (volume -> 'available')::bigint, has_data, CASE WHEN has_wal THEN wal_growth ELSE 0 END
      FROM jsonb_array_elements(reported) volume, LATERAL (
        SELECT bool_or(starts_with(target || '/', directory || '/')), bool_or(directory = 'pg_wal')
        FROM jsonb_array_elements_text(volume -> 'directories') directory, unnest(string_to_array(coalesce(directories, '.'), ' ')) target) contents (has_data, has_wal)
      WHERE has_data OR has_wal;
    RETURN;
  END IF;
  BEGIN
    EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L',
      format('(uname -n; stat -f -c "%%i %%a %%S" pg_wal/. %1$s) > %2$s.%3$s; mv %2$s.%3$s %2$s', directories, file, pg_backend_pid()));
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
    SELECT format('file system %s of %s', fields[1], lines[1]), min(fields[2]::bigint * fields[3]::bigint), bool_or(number > 1),
           CASE WHEN bool_or(number = 1) THEN wal_growth ELSE 0 END
    FROM unnest(lines[2:]) WITH ORDINALITY listed (line, number), string_to_array(line, ' ') fields GROUP BY 1;
END $$;
