-- What follows a swap, so that the planner and incremental readers notice it. See rewrite.go.
--
--   written_J_T   the keys of the rows that job J updates or inserts in root table T. Each row is a chunk: a JSON
--                 array of records with the fields f1, f2 and so on. A key can be repeated or superfluous.

-- False if the operator has declared that no consumer polls the root table target by xmin or by a timestamp.
CREATE OR REPLACE FUNCTION pgland_shadow.has_incremental_reader(target oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM pgland.list_declarations() WHERE kind = 'no-incremental-readers' AND object_oid = target);
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.needs_rewrite(target oid) RETURNS boolean LANGUAGE sql STABLE
RETURN pgland_shadow.has_incremental_reader(target) OR pgland_shadow.is_published(target::regclass);

CREATE OR REPLACE FUNCTION pgland_shadow.create_rewrite_queue(job bigint, target regclass, key_columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET default_tablespace = '' SET event_triggers = off AS $$
DECLARE
  queue_name text := format('pgland_shadow.written_%s_%s', job, target::oid);
BEGIN
  PERFORM pgland_shadow.get_reading_role(job, target);
  -- A later publication of all tables would forbid deletes without a replica identity.
  EXECUTE format('CREATE TABLE %1$s (keys json) WITH (autovacuum_enabled = off); ALTER TABLE %1$s REPLICA IDENTITY FULL', queue_name);
  PERFORM pgland_shadow.allow_staging(job, queue_name);
  INSERT INTO pgland_shadow.rewrites VALUES (job, target, queue_name::regclass,
    ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = target AND attname = ANY (key_columns) ORDER BY array_position(key_columns, attname)));
END $$;

-- Returns the SET clause of an UPDATE of target, as t, that changes no value. It is NULL if no column can be assigned.
CREATE OR REPLACE FUNCTION pgland_shadow.format_neutral_assignment(target regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT format(CASE attgenerated WHEN '' THEN '%1$I = t.%1$I' ELSE '%I = DEFAULT' END, attname) FROM pg_attribute
        WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attidentity <> 'a' ORDER BY attgenerated, attnum LIMIT 1);

-- Returns the column definitions of a chunk's records, and the condition that the row t has the key of the record k.
CREATE OR REPLACE FUNCTION pgland_shadow.format_queued_key(target regclass, key_numbers smallint[], OUT definitions text, OUT condition text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  SELECT string_agg(format('f%s %s', position, format_type(atttypid, atttypmod)), ', '),
         string_agg(format('t.%I OPERATOR(%s.=) k.f%s', attname, coalesce(operator_schema, 'pg_catalog'), position), ' AND ')
    INTO definitions, condition
    FROM unnest(key_numbers) WITH ORDINALITY key (number, position) JOIN pg_attribute ON attrelid = target AND attnum = number
      LEFT JOIN LATERAL (
        SELECT opcnamespace::regnamespace FROM pg_index, unnest(indkey, indclass) entry (number, class_oid), pg_opclass c
        WHERE indrelid = target AND indisunique AND entry.number = attnum AND c.oid = class_oid AND opcdefault LIMIT 1) class (operator_schema) ON true
    HAVING NOT bool_or(attisdropped);
  IF NOT FOUND THEN
    RAISE 'a column of the key of table % was dropped', target USING ERRCODE = 'undefined_column';
  END IF;
END $$;

-- Updates the rows of target that have a key in chunks and are older than first_id, and returns their number.
-- It skips those that another transaction has locked, and returns the indexes of their chunks.
CREATE OR REPLACE FUNCTION pgland_shadow.rewrite_chunks(
  target regclass, key_numbers smallint[], chunks json[], first_id xid8, OUT row_count integer, OUT skipped_indexes integer[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  owner_oid oid := (SELECT relowner FROM pg_class WHERE oid = target);
  tree oid[] := ARRAY(SELECT relid::oid FROM pg_partition_tree(target) UNION SELECT target::oid);
  key record := pgland_shadow.format_queued_key(target, key_numbers);
  -- The caller's session_replication_role disables the other triggers, and invalidates no customer's plan.
  replica_triggers pg_trigger[] := ARRAY(SELECT t FROM pg_trigger t WHERE tgrelid = ANY (tree) AND tgenabled IN ('A', 'R')
    AND (SELECT pronamespace NOT IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) FROM pg_proc WHERE oid = tgfoid));
  locked json;
BEGIN
  locked := pgland.execute_as(owner_oid, format($sql$
    WITH outdated AS MATERIALIZED (
      SELECT chunk.index, k AS key, EXISTS (SELECT FROM %1$s t WHERE %2$s FOR NO KEY UPDATE SKIP LOCKED) AS is_locked
      FROM unnest(%4$L::json[]) WITH ORDINALITY chunk (keys, index), json_to_recordset(chunk.keys) k (%3$s),
        LATERAL (SELECT FROM %1$s t WHERE %2$s AND pgland.precedes_xid(t.xmin, %5$L, pg_snapshot_xmax(pg_current_snapshot())) LIMIT 1) version)
    SELECT json_build_object('keys', coalesce(json_agg(key) FILTER (WHERE is_locked), '[]'),
                             'skipped', coalesce(array_agg(DISTINCT index) FILTER (WHERE NOT is_locked), '{}')::text) FROM outdated$sql$,
    target, key.condition, key.definitions, chunks, first_id));
  skipped_indexes := locked ->> 'skipped';
  PERFORM pgland_shadow.switch_triggers(replica_triggers, false);
  -- The handler gives the update another transaction ID than the locks have. See invariant 4 of package fence.
  BEGIN
    row_count := pgland.execute_as(owner_oid, format(
      'WITH updated AS (UPDATE %s t SET %s FROM json_to_recordset(%L) k (%s) WHERE %s RETURNING 1) SELECT count(*) FROM updated',
      target, pgland_shadow.format_neutral_assignment(target), locked -> 'keys', key.definitions, key.condition));
  EXCEPTION WHEN OTHERS THEN
    RAISE;
  END;
  PERFORM pgland_shadow.switch_triggers(replica_triggers, true);
  -- Such a write would have bypassed the triggers and foreign keys of its table.
  IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation <> ALL (tree)
             AND (SELECT relkind IN ('r', 'f') AND pgland.is_user_schema(nspname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation)) THEN
    RAISE 'a function in a constraint or an index of table % wrote another table', target USING ERRCODE = 'PL002';
  END IF;
END $$;

-- Rewrites the rows of chunk_count chunks, which follow the queue's position after_position and skipped_count further chunks.
-- last_position is NULL at the end of the queue. is_done is true once the rewrite has ended.
--
-- backtrace_functions makes the runner's writes pass the gate as a customer's do. See pgland.is_runner.
CREATE OR REPLACE FUNCTION pgland_shadow.rewrite_rows(
  job bigint, secret text, target oid, after_position tid, skipped_count integer, chunk_count integer, OUT last_position tid, OUT is_done boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET backtrace_functions = '' SET session_replication_role = replica SET lock_timeout = '20ms'
SET enable_seqscan = off SET enable_bitmapscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off AS $$
DECLARE
  queue regclass := to_regclass(format('pgland_shadow.written_%s_%s', job, target));
  rewrite pgland_shadow.rewrites;
  current_filenodes oid[];
  positions tid[];
  chunks json[];
  outcome record;
BEGIN
  IF (secret = pgland.derive_secret('rewrite of shadow job ' || job)) IS NOT TRUE THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  SELECT * INTO rewrite FROM pgland_shadow.rewrites WHERE job_id = job AND table_oid = target FOR UPDATE;
  -- In a restored dump the queue has another OID, and every row a new xmin.
  is_done := (queue = rewrite.queue_oid AND EXISTS (SELECT FROM pg_class WHERE oid = target) AND pgland_shadow.needs_rewrite(target)) IS NOT TRUE;
  IF NOT is_done THEN
    EXECUTE format('SELECT array_agg(ctid), array_agg(keys), max(ctid) FROM (SELECT ctid, keys FROM %s WHERE ctid > $1 OFFSET $2 LIMIT $3) next', queue)
      INTO positions, chunks, last_position USING after_position, skipped_count, chunk_count;
    is_done := chunks IS NULL AND after_position = '(0,0)' AND skipped_count = 0;
  END IF;
  IF is_done THEN
    DELETE FROM pgland_shadow.rewrites WHERE job_id = job AND table_oid = target;
  END IF;
  IF chunks IS NULL THEN
    RETURN;
  END IF;
  EXECUTE format('LOCK TABLE %s IN ROW EXCLUSIVE MODE', target::regclass);
  -- A later swap publishes row versions that are newer than first_transaction_id.
  current_filenodes := ARRAY(SELECT pg_relation_filenode(relid) FROM pg_partition_tree(target) UNION SELECT pg_relation_filenode(target) ORDER BY 1);
  IF current_filenodes IS DISTINCT FROM rewrite.filenodes THEN
    rewrite.first_transaction_id := pg_current_xact_id();
  END IF;
  outcome := pgland_shadow.rewrite_chunks(target, rewrite.key_numbers, chunks, rewrite.first_transaction_id);
  EXECUTE format('DELETE FROM %s WHERE ctid = ANY ($1)', queue)
    USING ARRAY(SELECT position FROM unnest(positions) WITH ORDINALITY chunk (position, index) WHERE index <> ALL (outcome.skipped_indexes));
  UPDATE pgland_shadow.rewrites
    SET filenodes = current_filenodes, first_transaction_id = rewrite.first_transaction_id, rewritten_row_count = rewritten_row_count + outcome.row_count
    WHERE job_id = job AND table_oid = target;
END $$;

-- Fails while a swap's rows wait for their rewrite. The lock waits for a swap that has yet to commit.
CREATE OR REPLACE FUNCTION pgland_shadow.require_finished_rewrites() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_name text;
BEGIN
  -- A partly restored dump lacks tables, and needs no rewrite.
  IF to_regclass('pgland_shadow.jobs') IS NULL OR to_regclass('pgland_shadow.rewrites') IS NULL OR to_regclass('pgland.declarations') IS NULL THEN
    RETURN;
  END IF;
  LOCK TABLE pgland_shadow.jobs IN SHARE MODE;
  SELECT c.oid::regclass INTO table_name FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs ON id = job_id JOIN pg_class c ON c.oid = table_oid
    WHERE transaction_id IS NOT NULL AND queue_oid = to_regclass(format('pgland_shadow.written_%s_%s', id, table_oid))
      AND pgland_shadow.needs_rewrite(table_oid);
  IF pgland_shadow.is_published(table_name::regclass) AND FOUND THEN
    RAISE 'the subscribers of % would miss the rows of a large change, which are not rewritten yet: let a pgland server run until '
      'pgland_shadow.rewrites is empty, or remove the table from its publications', table_name;
  ELSIF FOUND THEN
    RAISE 'a consumer that polls % by xmin would miss the rows of a large change, which are not rewritten yet: let a pgland server run until '
      'pgland_shadow.rewrites is empty, or, if there is no such consumer, run `pgland declare no-incremental-readers %`', table_name, table_name;
  END IF;
END $$;

-- Analyzes one leaf table that job has swapped, and returns false if none was left. It can cancel an ordinary autovacuum.
CREATE OR REPLACE FUNCTION pgland_shadow.analyze_swapped_table(job bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' SET deadlock_timeout = '2ms' AS $$
DECLARE
  target oid := (SELECT min(live_oid) FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND NOT is_analyzed);
BEGIN
  PERFORM pgland_shadow.require_service();
  BEGIN
    EXECUTE coalesce((SELECT format('ANALYZE %s', oid::regclass) FROM pg_class WHERE oid = target AND relkind = 'r'), '');
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS THEN
    -- An expression's error would recur, and keep the replaced files on disk.
    RAISE LOG 'pgland could not analyze table % after its swap: %', target::regclass, SQLSTATE;
  END;
  UPDATE pgland_shadow.relations SET is_analyzed = true WHERE job_id = job AND kind = 'table' AND live_oid = target;
  RETURN FOUND;
END $$;
