-- What follows a swap, so that the planner and incremental readers notice it. See rewrite.go.
--
--   written_J_T   the keys of the rows that job J updates or inserts in root table T. Each row is a chunk: a JSON
--                 array of records with the text of each column in t1, t2 and so on, or from an earlier release
--                 with its JSON value in f1, f2 and so on. A key can be repeated or superfluous.

-- False if the operator has declared that no consumer polls the root table target by xmin or by a timestamp.
CREATE OR REPLACE FUNCTION pgland_shadow.has_incremental_reader(target oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM pgland.list_declarations('no-incremental-readers', target));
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
  WITH keys AS (
    SELECT attrelid, array_agg(attnum ORDER BY array_position(key_columns, attname)) AS numbers FROM pg_attribute
    WHERE attname = ANY (key_columns) AND attrelid = ANY (target::oid || ARRAY(
      SELECT live_oid FROM pgland_shadow.relations WHERE job_id = job AND kind = 'table' AND pg_partition_root(live_oid) = target))
    GROUP BY attrelid)
  INSERT INTO pgland_shadow.rewrites (job_id, table_oid, queue_oid, key_numbers, partition_key_numbers)
    SELECT job, target, queue_name::regclass, numbers, (SELECT coalesce(jsonb_object_agg(attrelid, numbers), '{}') FROM keys WHERE attrelid <> target)
    FROM keys WHERE attrelid = target;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.list_tree(target oid) RETURNS oid[] LANGUAGE sql STABLE
RETURN ARRAY(SELECT relid::oid FROM pg_partition_tree(target::regclass) UNION SELECT target);

-- Returns the tables in which the queued keys of rewrite are sought: its root table, and each swapped partition that has left that.
CREATE OR REPLACE FUNCTION pgland_shadow.list_rewrite_targets(rewrite pgland_shadow.rewrites) RETURNS TABLE (target_oid oid, key_numbers smallint[])
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree oid[] := pgland_shadow.list_tree(rewrite.table_oid);
BEGIN
  RETURN QUERY
    SELECT * FROM (
      SELECT rewrite.table_oid, rewrite.key_numbers
      UNION ALL
      SELECT key::oid, ARRAY(SELECT jsonb_array_elements(value)::smallint) FROM jsonb_each(rewrite.partition_key_numbers) WHERE key::oid <> ALL (tree)) candidates (table_oid)
    WHERE CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = table_oid)
      THEN pgland_shadow.has_incremental_reader(rewrite.table_oid) OR pgland_shadow.is_published(table_oid::regclass) END
    ORDER BY 1;
END $$;

-- Returns the columns of target that are in a unique index of it or of a partition.
CREATE OR REPLACE FUNCTION pgland_shadow.list_unique_columns(target regclass) RETURNS name[] LANGUAGE sql STABLE
RETURN ARRAY(SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey::smallint[])
             WHERE indrelid = ANY (pgland_shadow.list_tree(target)) AND indisunique);

-- Returns the column that a rewrite of target assigns, or NULL if none can be assigned. It prefers one that
-- no generated column reads, and then one of no unique index, whose update waits for no foreign key's lock.
CREATE OR REPLACE FUNCTION pgland_shadow.choose_assigned_column(target regclass) RETURNS name LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unique_columns name[] := pgland_shadow.list_unique_columns(target);
BEGIN
  RETURN (SELECT attname FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attidentity <> 'a'
          ORDER BY attgenerated, EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
                                         AND classid = 'pg_attrdef'::regclass AND deptype = 'n'), attname = ANY (unique_columns), attnum LIMIT 1);
END $$;

-- Returns the SET clause of an UPDATE of target, as t, that changes no value, and the lock that it takes on each row.
-- Before a row trigger, even one that is disabled, PostgreSQL locks FOR UPDATE if a unique column is assigned or generated.
CREATE OR REPLACE FUNCTION pgland_shadow.describe_neutral_update(target regclass, OUT assignment text, OUT row_lock text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  before_row_update constant integer := 1 | 2 | 16;
  assigned_column name := pgland_shadow.choose_assigned_column(target);
  unique_columns name[] := pgland_shadow.list_unique_columns(target);
  tree oid[] := pgland_shadow.list_tree(target);
BEGIN
  SELECT format(CASE attgenerated WHEN '' THEN '%1$I = t.%1$I' ELSE '%I = DEFAULT' END, attname) INTO assignment
    FROM pg_attribute WHERE attrelid = target AND attname = assigned_column;
  row_lock := CASE WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (tree) AND tgtype & before_row_update = before_row_update)
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = ANY (unique_columns) AND (attname = assigned_column OR attgenerated <> ''))
    THEN 'FOR UPDATE' ELSE 'FOR NO KEY UPDATE' END;
END $$;

-- Returns a query for the records in chunks: the index of the chunk, the record, and the typed values k1, k2 and so on.
-- condition is true if the row t of target has the key of that query's row k.
CREATE OR REPLACE FUNCTION pgland_shadow.format_queued_keys(target regclass, key_numbers smallint[], chunks json[], OUT query text, OUT condition text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- json_to_record passes a string to the input function of any type but jsonb.
  SELECT format('SELECT chunk.index, element, %s FROM unnest(%L::json[]) WITH ORDINALITY chunk (keys, index), json_array_elements(chunk.keys) element, json_to_record(element) k (%s)',
           string_agg(format('coalesce(f%1$s, t%1$s::%2$s) AS k%1$s', position, type_name), ', '), chunks,
           string_agg(format('f%1$s %2$s, t%1$s %3$s', position, type_name, CASE pg_basetype(atttypid) WHEN 'jsonb'::regtype THEN 'text' ELSE type_name END), ', ')),
         string_agg(format('t.%I OPERATOR(%s.=) k.k%s', attname, coalesce(operator_schema, 'pg_catalog'), position), ' AND ')
    INTO query, condition
    FROM unnest(key_numbers) WITH ORDINALITY key (number, position) JOIN pg_attribute ON attrelid = target AND attnum = number
      CROSS JOIN format_type(pg_basetype(atttypid), -1) type_name
      LEFT JOIN LATERAL (
        SELECT opcnamespace::regnamespace FROM pg_index, unnest(indkey, indclass) entry (number, class_oid), pg_opclass c
        WHERE indrelid = target AND indisunique AND entry.number = attnum AND c.oid = class_oid AND opcdefault LIMIT 1) class (operator_schema) ON true
    HAVING NOT bool_or(attisdropped);
  IF NOT FOUND THEN
    RAISE 'a column of the key of table % was dropped', target USING ERRCODE = 'undefined_column';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.execute_without_event_triggers(command text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
  EXECUTE command;
END $$;

-- Returns the value of statement as the owner of target, so that the code of its indexes and constraints runs as no other role. statement
-- is a format string: %1$s stands for target, and %2$s for the rows of input_query. If the owner lacks a privilege or is subject to
-- row security, both become temporary views of the caller, a superuser.
CREATE OR REPLACE FUNCTION pgland_shadow.execute_as_owner(target regclass, statement text, input_query text, OUT result text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  owner_oid oid := (SELECT relowner FROM pg_class WHERE oid = target);
BEGIN
  -- The handler also gives an update another transaction ID than earlier row locks have. See invariant 4 of package fence.
  result := pgland.execute_as(owner_oid, format(statement, target, '(' || input_query || ')'));
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM pgland_shadow.execute_without_event_triggers(format('
    CREATE TEMP VIEW pgland_owned_rows AS SELECT *, ctid, xmin FROM %s; CREATE TEMP VIEW pgland_input_rows AS %s;
    GRANT SELECT, UPDATE, DELETE ON pg_temp.pgland_owned_rows, pg_temp.pgland_input_rows TO %s', target, input_query, owner_oid::regrole));
  result := pgland.execute_as(owner_oid, format(statement, 'pg_temp.pgland_owned_rows', 'pg_temp.pgland_input_rows'));
  PERFORM pgland_shadow.execute_without_event_triggers('DROP VIEW pg_temp.pgland_owned_rows, pg_temp.pgland_input_rows');
END $$;

-- Is execute_as_owner for an update that changes no value, and therefore need not meet the CHECK and NOT VALID
-- NOT NULL constraints of target. It also hides the BEFORE UPDATE row triggers, which are inactive, but make PostgreSQL
-- compute every generated column again. All are restored in the same transaction, so no other session sees the difference.
CREATE OR REPLACE FUNCTION pgland_shadow.update_without_constraints(target regclass, statement text, input_query text, OUT result text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree oid[] := pgland_shadow.list_tree(target);
  before_row_update constant smallint := 1 | 2 | 16;
  before_bit constant smallint := 2;
  constraints pg_constraint[];
  triggers pg_trigger[];
BEGIN
  -- VALIDATE CONSTRAINT would otherwise fail with "tuple concurrently updated".
  EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  constraints := ARRAY(SELECT c FROM pg_constraint c WHERE conrelid = ANY (tree) AND (contype = 'c' OR contype = 'n' AND NOT convalidated));
  UPDATE pg_constraint c SET conbin = (SELECT conbin FROM pg_constraint WHERE conrelid = 'pgland_shadow.rewrites'::regclass AND conname = 'always_true')
    FROM unnest(constraints) earlier WHERE c.oid = earlier.oid AND c.contype = 'c';
  UPDATE pg_attribute SET attnotnull = false FROM unnest(constraints) WHERE contype = 'n' AND attrelid = conrelid AND attnum = conkey[1];
  triggers := ARRAY(SELECT t FROM pg_trigger t WHERE tgrelid = ANY (tree) AND tgtype & before_row_update = before_row_update AND tgenabled IN ('O', 'D'));
  UPDATE pg_trigger t SET tgtype = earlier.tgtype # before_bit FROM unnest(triggers) earlier WHERE t.oid = earlier.oid;
  PERFORM pgland.invalidate_table(table_oid, -101) FROM (SELECT conrelid FROM unnest(constraints) UNION SELECT tgrelid FROM unnest(triggers)) altered (table_oid);
  result := pgland_shadow.execute_as_owner(target, statement, input_query);
  UPDATE pg_trigger t SET tgtype = earlier.tgtype FROM unnest(triggers) earlier WHERE t.oid = earlier.oid;
  UPDATE pg_constraint c SET conbin = earlier.conbin FROM unnest(constraints) earlier WHERE c.oid = earlier.oid AND c.contype = 'c';
  UPDATE pg_attribute SET attnotnull = true FROM unnest(constraints) WHERE contype = 'n' AND attrelid = conrelid AND attnum = conkey[1];
  PERFORM pgland.invalidate_table(table_oid, -101) FROM (SELECT conrelid FROM unnest(constraints) UNION SELECT tgrelid FROM unnest(triggers)) altered (table_oid);
END $$;

-- Updates the rows of target that have a key in chunks and are older than first_id, or all of them if that is NULL, and returns
-- their number. It skips those that another transaction has locked, and returns the indexes of their chunks.
CREATE OR REPLACE FUNCTION pgland_shadow.rewrite_chunks(
  target regclass, key_numbers smallint[], chunks json[], first_id xid8, OUT row_count integer, OUT skipped_indexes integer[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  keys record := pgland_shadow.format_queued_keys(target, key_numbers, chunks);
  neutral record := pgland_shadow.describe_neutral_update(target);
  -- The caller's session_replication_role disables the other triggers, and invalidates no customer's plan.
  replica_triggers pg_trigger[] := ARRAY(SELECT t FROM pg_trigger t WHERE tgrelid = ANY (pgland_shadow.list_tree(target)) AND tgenabled IN ('A', 'R')
    AND (SELECT pronamespace NOT IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) FROM pg_proc WHERE oid = tgfoid));
  condition text := replace(keys.condition, '%', '%%');
  generated_columns text := (SELECT replace(string_agg(format('t.%I', attname), ', '), '%', '%%') FROM pg_attribute WHERE attrelid = target AND attgenerated = 's' AND NOT attisdropped);
  is_unchanged text := 'true';
  statement text;
  locked json;
BEGIN
  locked := pgland_shadow.execute_as_owner(target, format($sql$
    WITH outdated AS MATERIALIZED (
      SELECT k.index, k.element, EXISTS (SELECT FROM %%1$s t WHERE %1$s %2$s SKIP LOCKED) AS is_locked
      FROM %%2$s k, LATERAL (SELECT FROM %%1$s t WHERE %1$s AND (%3$L::xid8 IS NULL OR pgland.precedes_xid(t.xmin, %3$L, pg_snapshot_xmax(pg_current_snapshot()))) LIMIT 1) version)
    SELECT json_build_object('keys', coalesce(json_agg(element) FILTER (WHERE is_locked), '[]'),
                             'skipped', coalesce(array_agg(DISTINCT index) FILTER (WHERE NOT is_locked), '{}')::text) FROM outdated$sql$,
    condition, neutral.row_lock, first_id), keys.query);
  skipped_indexes := locked ->> 'skipped';
  keys := pgland_shadow.format_queued_keys(target, key_numbers, ARRAY[locked -> 'keys']);
  -- A function can give another value under this search path, or have been replaced. The subquery reads the previous version of the row.
  IF generated_columns IS NOT NULL THEN
    is_unchanged := format('EXISTS (SELECT FROM (SELECT ROW(%1$s) AS image FROM %%1$s t WHERE %2$s OFFSET 0) previous WHERE record_image_eq(previous.image, ROW(%1$s)))', generated_columns, condition);
  END IF;
  statement := format('WITH updated AS (UPDATE %%1$s t SET %s FROM %%2$s k WHERE %s RETURNING %s AS is_unchanged)
    SELECT CASE WHEN bool_and(is_unchanged) IS NOT FALSE THEN count(*) END FROM updated', replace(neutral.assignment, '%', '%%'), condition, is_unchanged);
  PERFORM pgland_shadow.switch_triggers(replica_triggers, false);
  BEGIN
    row_count := pgland_shadow.execute_as_owner(target, statement, keys.query);
    IF row_count IS NULL THEN
      RAISE data_exception;
    END IF;
  EXCEPTION WHEN integrity_constraint_violation OR data_exception OR plpgsql_error OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
    row_count := pgland_shadow.update_without_constraints(target, statement, keys.query);
  END;
  IF row_count IS NULL THEN
    RAISE 'the rewrite of table % would change a generated column', target USING ERRCODE = 'PL002';
  END IF;
  PERFORM pgland_shadow.switch_triggers(replica_triggers, true);
END $$;

-- True if a table in which the queued keys of rewrite are sought has lost a column of that key.
CREATE OR REPLACE FUNCTION pgland_shadow.has_dropped_key_column(rewrite pgland_shadow.rewrites) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pgland_shadow.list_rewrite_targets(rewrite) JOIN pg_attribute ON attrelid = target_oid AND attnum = ANY (key_numbers) WHERE attisdropped);
END $$;

-- Replaces the keys of rewrite by TIDs, and returns its new row. The queue is then filled with the TIDs of every page of tree_oids.
CREATE OR REPLACE FUNCTION pgland_shadow.start_page_rewrite(INOUT rewrite pgland_shadow.rewrites, tree_oids oid[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tid_numbers constant smallint[] := '{-1}';
BEGIN
  EXECUTE format('TRUNCATE %s', rewrite.queue_oid::regclass);
  UPDATE pgland_shadow.rewrites SET key_numbers = tid_numbers, next_page = 0,
      partition_key_numbers = (SELECT coalesce(jsonb_object_agg(key, tid_numbers), '{}') FROM jsonb_each(partition_key_numbers)),
      end_page = (SELECT max(pg_relation_size(tree_oid)) / current_setting('block_size')::integer FROM unnest(tree_oids) tree_oid)
    WHERE job_id = rewrite.job_id AND table_oid = rewrite.table_oid RETURNING * INTO rewrite;
END $$;

-- Adds to the queue of rewrite the TIDs of the rows in the next pages of tree_oids, and at least one chunk.
CREATE OR REPLACE FUNCTION pgland_shadow.queue_next_pages(rewrite pgland_shadow.rewrites, tree_oids oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  chunk_size constant integer := 32;
  page_count integer := greatest(64 / cardinality(tree_oids), 1);
BEGIN
  EXECUTE format($sql$INSERT INTO %s SELECT json_agg(json_build_object('t1', ctid))
      FROM (SELECT ctid, row_number() OVER () / $3 AS chunk FROM (%s) page_rows) numbered GROUP BY chunk UNION ALL SELECT '[]'$sql$, rewrite.queue_oid::regclass,
    (SELECT string_agg(format('SELECT ctid FROM ONLY %s WHERE ctid > $1 AND ctid < $2', oid::regclass), ' UNION ') FROM pg_class WHERE oid = ANY (tree_oids) AND relkind = 'r'))
    USING format('(%s,0)', rewrite.next_page)::tid, format('(%s,0)', rewrite.next_page + page_count)::tid, chunk_size;
  UPDATE pgland_shadow.rewrites SET next_page = next_page + page_count WHERE job_id = rewrite.job_id AND table_oid = rewrite.table_oid;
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
  -- A row version that is older by 2^31 transactions looks newer.
  max_comparable_age constant bigint := 1 << 30;
  select_chunks_sql constant text := 'SELECT array_agg(ctid), array_agg(keys), max(ctid) FROM (SELECT ctid, keys FROM %s WHERE ctid > $1 OFFSET $2 LIMIT $3) next';
  queue regclass := to_regclass(format('pgland_shadow.written_%s_%s', job, target));
  rewrite pgland_shadow.rewrites;
  target_oids oid[];
  trees oid[];
  current_filenodes oid[];
  positions tid[];
  chunks json[];
  first_id xid8;
  outcome record;
  row_count bigint := 0;
  skipped_indexes integer[] := '{}';
BEGIN
  IF (secret = pgland.derive_secret('rewrite of shadow job ' || job)) IS NOT TRUE THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  SELECT * INTO rewrite FROM pgland_shadow.rewrites WHERE job_id = job AND table_oid = target FOR UPDATE;
  target_oids := ARRAY(SELECT target_oid FROM pgland_shadow.list_rewrite_targets(rewrite));
  -- In a restored dump the queue has another OID, and every row a new xmin.
  is_done := (queue = rewrite.queue_oid AND target_oids <> '{}') IS NOT TRUE;
  IF NOT is_done THEN
    EXECUTE format('LOCK TABLE %s IN ROW EXCLUSIVE MODE', array_to_string(target_oids::regclass[], ', '));
    trees := ARRAY(SELECT unnest(pgland_shadow.list_tree(target_oid)) FROM unnest(target_oids) target_oid);
    current_filenodes := ARRAY(SELECT DISTINCT pg_relation_filenode(table_oid) FROM unnest(trees) table_oid ORDER BY 1);
    -- A new file has other TIDs.
    IF pgland_shadow.has_dropped_key_column(rewrite) OR rewrite.next_page IS NOT NULL AND current_filenodes <> rewrite.filenodes THEN
      rewrite := pgland_shadow.start_page_rewrite(rewrite, trees);
      after_position := '(0,0)';
      skipped_count := 0;
    END IF;
    EXECUTE format(select_chunks_sql, queue) INTO positions, chunks, last_position USING after_position, skipped_count, chunk_count;
    IF chunks IS NULL AND rewrite.next_page < rewrite.end_page THEN
      PERFORM pgland_shadow.queue_next_pages(rewrite, trees);
      -- A new chunk can precede after_position, and is then left to the next pass.
      EXECUTE format(select_chunks_sql, queue) INTO positions, chunks, last_position USING after_position, skipped_count, chunk_count;
    END IF;
    is_done := chunks IS NULL AND after_position = '(0,0)' AND skipped_count = 0;
  END IF;
  IF is_done THEN
    DELETE FROM pgland_shadow.rewrites WHERE job_id = job AND table_oid = target;
  END IF;
  IF chunks IS NULL THEN
    RETURN;
  END IF;
  -- A later swap publishes row versions that are newer than first_transaction_id.
  IF current_filenodes IS DISTINCT FROM rewrite.filenodes THEN
    rewrite.first_transaction_id := pg_current_xact_id();
  END IF;
  SELECT rewrite.first_transaction_id INTO first_id FROM pgland_shadow.jobs
    WHERE id = job AND pg_current_xact_id()::text::bigint - transaction_id::text::bigint < max_comparable_age;
  FOR outcome IN
    SELECT result.* FROM pgland_shadow.list_rewrite_targets(rewrite), pgland_shadow.rewrite_chunks(target_oid::regclass, key_numbers, chunks, first_id) result
    WHERE target_oid = ANY (target_oids)
  LOOP
    row_count := row_count + outcome.row_count;
    skipped_indexes := skipped_indexes || outcome.skipped_indexes;
  END LOOP;
  IF target_oids <> ARRAY(SELECT target_oid FROM pgland_shadow.list_rewrite_targets(rewrite)) THEN
    RAISE 'a partition was attached or detached during a batch of the rewrite' USING ERRCODE = 'serialization_failure';
  END IF;
  -- Such a write would have bypassed the triggers and foreign keys of its table.
  IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation <> ALL (trees)
             AND (SELECT relkind IN ('r', 'f') AND pgland.is_user_schema(nspname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation)) THEN
    RAISE 'a function in a constraint or an index of table % wrote another table', target::regclass USING ERRCODE = 'PL002';
  END IF;
  positions := ARRAY(SELECT position FROM unnest(positions) WITH ORDINALITY chunk (position, index) WHERE index <> ALL (skipped_indexes));
  EXECUTE format('DELETE FROM %s WHERE ctid = ANY ($1)', queue) USING positions;
  UPDATE pgland_shadow.rewrites
    SET filenodes = current_filenodes, first_transaction_id = rewrite.first_transaction_id, rewritten_row_count = rewritten_row_count + row_count,
        progressed_at = CASE WHEN positions = '{}' THEN progressed_at ELSE now() END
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

-- Fails if a partition has left a table that is published as a whole, before its rewrite has ended: the subscribers would keep its old rows.
-- With is_concurrent_detach, it precedes a command that commits before its end, and fails if that command can name such a table.
CREATE OR REPLACE FUNCTION pgland_shadow.require_published_partitions(is_concurrent_detach boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  rewrite record;
  tree oid[];
BEGIN
  -- A partly restored dump lacks tables, and needs no rewrite.
  IF to_regclass('pgland_shadow.jobs') IS NULL OR to_regclass('pgland_shadow.rewrites') IS NULL THEN
    RETURN;
  END IF;
  FOR rewrite IN
    SELECT table_oid, partition_key_numbers FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs ON id = job_id
    WHERE transaction_id IS NOT NULL AND partition_key_numbers <> '{}' AND queue_oid = to_regclass(format('pgland_shadow.written_%s_%s', id, table_oid))
  LOOP
    -- Any other command would wait for the locks with which the partitions are listed.
    CONTINUE WHEN CASE WHEN is_concurrent_detach
      THEN NOT EXISTS (SELECT FROM jsonb_object_keys(rewrite.partition_key_numbers) key, pg_partition_ancestors(key::oid) JOIN pg_class c ON c.oid = relid
                       WHERE relkind = 'p' AND strpos(lower(current_query()), lower(relname)) > 0)
      ELSE NOT EXISTS (SELECT FROM jsonb_object_keys(rewrite.partition_key_numbers) key WHERE pg_partition_root(key::oid)::oid IS DISTINCT FROM rewrite.table_oid)
        OR NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND rewrite.partition_key_numbers ? relation::text
                       AND pg_partition_root(relation)::oid IS DISTINCT FROM rewrite.table_oid) END;
    tree := pgland_shadow.list_tree(rewrite.table_oid);
    IF EXISTS (SELECT FROM pgland_shadow.list_publications(rewrite.table_oid) JOIN pg_publication p ON p.oid = publication_oid
               WHERE pubviaroot OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid AND relkind = 'p' AND c.oid = ANY (tree)))
    THEN
      RAISE 'cannot remove a partition of % yet, because its subscribers have not received all rows of a large change', rewrite.table_oid::regclass
        USING ERRCODE = 'object_in_use', HINT = 'Let a pgland server run until pgland_shadow.rewrites is empty, and repeat the command.';
    END IF;
  END LOOP;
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
