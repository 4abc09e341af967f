-- What a swap verifies without trusting the job's own records of keys, or the event triggers.
--
--   counts_J   rows whose sum, for each swapped root table, is the number of its live rows minus that of its copy's.
--              Only the part that a snapshot does not see is ever added up. See row_counts.go.

-- Describes the links below the partitioned table root, without locking a partition. A DETACH PARTITION CONCURRENTLY
-- that is interrupted fires no event trigger, but it changes the link's xmin. pending_partition is such a partition.
CREATE OR REPLACE FUNCTION pgland_shadow.describe_partitions(root oid, OUT definition text, OUT pending_partition regclass)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  WITH RECURSIVE links AS (
    SELECT inhrelid, inhdetachpending, xmin::text AS version FROM pg_inherits WHERE inhparent = root
    UNION ALL
    SELECT i.inhrelid, i.inhdetachpending, i.xmin::text FROM links JOIN pg_inherits i ON i.inhparent = links.inhrelid)
  SELECT md5(concat(string_agg(inhrelid || ':' || version, ',' ORDER BY inhrelid))), min(inhrelid) FILTER (WHERE inhdetachpending)
    INTO definition, pending_partition FROM links;
END $$;

-- Precedes the first read of root by a job.
CREATE OR REPLACE FUNCTION pgland_shadow.record_partitions(job bigint, root regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree record := pgland_shadow.describe_partitions(root);
BEGIN
  IF tree.pending_partition IS NOT NULL THEN
    RAISE 'the change cannot be staged key by key, because partition % of % is being detached', tree.pending_partition, root
      USING ERRCODE = 'PL002', HINT = 'Run ALTER TABLE ... DETACH PARTITION ... FINALIZE, and submit the proposal again.';
  END IF;
  INSERT INTO pgland_shadow.relations SELECT job, 'partitions', oid, oid, 0, tree.definition FROM pg_class WHERE oid = root AND relkind = 'p';
END $$;

-- Describes the files and the tuple layout of a leaf's copy. It is NULL if that was dropped.
CREATE OR REPLACE FUNCTION pgland_shadow.describe_copy(copy oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT concat_ws(' ', relname, relfilenode, reltoastrelid, pg_relation_filenode(reltoastrelid), md5(ARRAY(
            SELECT (attname, atttypid, atttypmod, attcollation) FROM pg_attribute WHERE attrelid = copy AND attnum > 0 ORDER BY attnum)::text))
          FROM pg_class WHERE oid = copy);
END $$;

-- Locks the copies against maintenance and DDL until the transaction ends, and requires that they
-- and their indexes are those that were staged. The lock blocks no repair and no customer.
CREATE OR REPLACE FUNCTION pgland_shadow.verify_copies(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  problem text;
BEGIN
  EXECUTE coalesce((SELECT format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', string_agg(oid::regclass::text, ', '))
                    FROM pgland_shadow.relations JOIN pg_class ON oid = own_oid WHERE job_id = job AND kind = 'table' HAVING count(*) > 0), '');
  problem := coalesce(
    (SELECT format('the copy of table %s was altered, truncated or rewritten', live_oid::regclass) FROM pgland_shadow.relations
     WHERE job_id = job AND kind = 'table' AND (pgland_shadow.describe_copy(own_oid) = definition) IS NOT TRUE LIMIT 1),
    (SELECT format('index %s or its copy was dropped or replaced', r.live_oid::regclass) FROM pgland_shadow.relations r
     WHERE job_id = job AND kind = 'index' AND NOT EXISTS (
       SELECT FROM pg_index live, pg_index own, pgland_shadow.relations t
       WHERE live.indexrelid = r.live_oid AND own.indexrelid = r.own_oid AND own.indisvalid AND own.indisready AND own.indislive
         AND t.job_id = job AND t.kind = 'table' AND t.live_oid = live.indrelid AND t.own_oid = own.indrelid) LIMIT 1),
    -- The removal of a declaration changes no object's version.
    (SELECT cause FROM pgland_shadow.relations, pgland_shadow.find_publication_restriction(live_oid) WHERE job_id = job AND kind = 'table' AND cause IS NOT NULL LIMIT 1));
  IF problem IS NOT NULL THEN
    RAISE '%', problem USING ERRCODE = 'PL004';
  END IF;
END $$;

-- Is true once the caller's transaction has exchanged the files of job. verify_copies has rejected any other renaming of a copy.
CREATE OR REPLACE FUNCTION pgland_shadow.has_exchanged_files(job bigint) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT starts_with(relname, 'replaced_') FROM pg_class
          WHERE oid = (SELECT own_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' LIMIT 1)) IS TRUE;
END $$;

-- Describes a difference between the live tables and those that the job has staged, or returns NULL. The caller has locked them.
CREATE OR REPLACE FUNCTION pgland_shadow.find_live_difference(job bigint) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_exchanged boolean := pgland_shadow.has_exchanged_files(job);
BEGIN
  RETURN coalesce(
    -- After an exchange, the copy has the live file.
    (SELECT format('table %s was truncated or rewritten', live_oid::regclass) FROM pgland_shadow.relations r
     WHERE job_id = job AND kind = 'log' AND live_filenode IS DISTINCT FROM pg_relation_filenode(coalesce(
       (SELECT own_oid FROM pgland_shadow.relations WHERE is_exchanged AND job_id = job AND kind = 'table' AND live_oid = r.live_oid), live_oid)) LIMIT 1),
    (SELECT format('the partitions of table %s changed', live_oid::regclass) FROM pgland_shadow.relations
     WHERE job_id = job AND kind = 'partitions' AND (pgland_shadow.describe_partitions(live_oid)).definition <> definition LIMIT 1),
    (SELECT format('the trigger that logs the writes to table %s was dropped or disabled', live_oid::regclass) FROM pgland_shadow.relations
     WHERE job_id = job AND kind = 'log'
       AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = live_oid AND tgname = ('pgland_shadow_' || job)::name AND tgenabled = 'A') LIMIT 1),
    (SELECT format('the guard of table %s was dropped or disabled', live_oid::regclass) FROM pgland_shadow.relations
     WHERE job_id = job AND kind = 'table'
       AND NOT (EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = live_oid AND stxname = ('guard_' || job || '_' || live_oid)::name)
         AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = live_oid AND tgname = ('pgland_shadow_' || job || '_guard')::name AND tgenabled = 'A')) LIMIT 1),
    (SELECT 'pg_export_snapshot does not reject old snapshots' FROM pg_proc
     WHERE oid = 'pg_export_snapshot()'::regprocedure AND prosrc <> pgland_shadow.get_export_wrapper()),
    -- A CREATE INDEX CONCURRENTLY that fails leaves an index but fires no event trigger.
    (SELECT format('index %s was created', i.indexrelid::regclass) FROM pgland_shadow.relations r JOIN pg_index i ON i.indrelid = r.live_oid
     WHERE r.job_id = job AND r.kind = 'table' AND i.indisready
       AND NOT EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id = job AND kind = 'index' AND live_oid = i.indexrelid) LIMIT 1));
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.create_counts(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($sql$
    CREATE UNLOGGED TABLE pgland_shadow.counts_%1$s (pgland_transaction_id xid8, root_oid oid, difference integer) WITH (autovacuum_enabled = off);
    CREATE INDEX ON pgland_shadow.counts_%1$s (pgland_transaction_id);
    CREATE FUNCTION pgland_shadow.count_%1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$BEGIN
      INSERT INTO pgland_shadow.counts_%1$s SELECT pg_current_xact_id(), TG_ARGV[0]::oid, TG_ARGV[1]::integer * count(*)
        FROM written_rows WHERE pgland_marker IS DISTINCT FROM 0 HAVING count(*) > 0;
      RETURN NULL;
    END$body$;
    REVOKE ALL ON FUNCTION pgland_shadow.count_%1$s FROM PUBLIC$sql$, job);
  PERFORM pgland_shadow.set_privileges(format('pgland_shadow.counts_%s', job), 'SELECT', role_name) FROM pgland_shadow.jobs WHERE id = job;
END $$;

-- Returns the statement with which the log's trigger on leaf records that the live rows changed by difference. It is '' unless leaf has a copy.
CREATE OR REPLACE FUNCTION pgland_shadow.format_live_count(job bigint, leaf oid, root oid, difference integer) RETURNS text LANGUAGE sql STABLE
RETURN coalesce((SELECT format('INSERT INTO pgland_shadow.counts_%s VALUES (pg_catalog.pg_current_xact_id(), %L, %s);', job, root, difference)
                 FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND live_oid = leaf), '');

-- Makes the copies record their inserts and deletes, except those of placeholders. A statement fires only the
-- triggers of the table that it names, so each level of a partitioned copy has them.
CREATE OR REPLACE FUNCTION pgland_shadow.start_copy_counts(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement text;
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.hold_job(job);
  FOR statement IN
    SELECT DISTINCT format('CREATE OR REPLACE TRIGGER count_%1$s AFTER %1$s ON %2$s REFERENCING %3$s TABLE AS written_rows
                     EXECUTE FUNCTION pgland_shadow.count_%4$s(%5$L, %6$L);
                   ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER count_%1$s',
                  operation, coalesce(relid, own_oid::regclass), version, job, coalesce(pg_partition_root(live_oid)::oid, live_oid), difference)
    FROM pgland_shadow.relations LEFT JOIN pg_partition_ancestors(own_oid) ON true,
      (VALUES ('insert', 'NEW', -1), ('delete', 'OLD', 1)) events (operation, version, difference)
    WHERE job_id = job AND kind = 'table'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- Creates the temporary view pgland_row_counts, with the number of each swapped leaf's rows minus that of its
-- copy's. It names every leaf, so it depends on no partition tree. The caller rolls it back. This function does not read
-- it, because planning a scan can run a user's function.
CREATE OR REPLACE FUNCTION pgland_shadow.create_row_count_view(job bigint, secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  EXECUTE (
    SELECT 'CREATE TEMP VIEW pgland_row_counts (root_oid, difference) AS ' || string_agg(format(
      'SELECT %L::oid, (SELECT count(*) FROM ONLY %s) - (SELECT count(*) FROM ONLY %3$s) + (SELECT count(*) FROM ONLY %3$s WHERE pgland_marker = 0)',
      coalesce(pg_partition_root(live_oid)::oid, live_oid), live_oid::regclass, own_oid::regclass), ' UNION ALL ')
    FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table');
  EXECUTE (SELECT format('GRANT SELECT ON pg_temp.pgland_row_counts TO %I', role_name) FROM pgland_shadow.jobs WHERE id = job);
END $$;
