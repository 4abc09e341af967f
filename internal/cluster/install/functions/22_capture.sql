-- The capture of the rows that an execution writes.
--
-- A row of pgland.captured_rows is one of three kinds:
--
--   - One write, from capture_row. Its tuple IDs link the versions of a row that
--     is written several times.
--   - A chunk of row_count writes of one operation, from capture_statement. old_row
--     and new_row hold the records, joined by get_record_separator(). A chunk has no
--     tuple IDs, because no other write of the execution touches its rows.
--   - The same with its rows in temporary tables. See 22_capture_tables.sql.
--
-- journal/row-images.md has the costs.

-- A record's text doubles every backslash, so it cannot contain this.
CREATE OR REPLACE FUNCTION pgland.get_record_separator() RETURNS text LANGUAGE sql IMMUTABLE RETURN E'\n\\\n';

-- Makes capture_row omit the values of columns_by_leaf. The setting only spares other executions the lookup.
CREATE OR REPLACE FUNCTION pgland.omit_columns(secret text, columns_by_leaf jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.require_secret(secret), set_config('pgland.omits_columns', 'on', true);
  UPDATE pgland.executions SET omitted_columns = columns_by_leaf WHERE transaction_id = pg_current_xact_id();
END $$;

-- Returns a query for the text of $1, a row of leaf, with a placeholder for each omitted column. The
-- placeholder is valid text, bytea and JSON, and equals no value that another transaction has seen.
-- Without OFFSET, the planner would copy the whole row for each column.
CREATE OR REPLACE FUNCTION pgland.format_partial_record(leaf oid) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT format('SELECT textin(record_out(ROW(%s))) FROM (SELECT $1 OFFSET 0) captured (version)', string_agg(
      CASE WHEN omitted_columns -> leaf::text ? attname THEN format('%L::text', format('"not recorded by transaction %s"', transaction_id))
           ELSE format('(captured.version).%I', attname) END, ', ' ORDER BY attnum))
    FROM pgland.executions, pg_attribute WHERE transaction_id = pg_current_xact_id() AND attrelid = leaf AND attnum > 0 AND NOT attisdropped);
END $$;

-- Returns an expression for the bytes of row_expression, a row of leaf, that the capture would print.
CREATE OR REPLACE FUNCTION pgland.format_captured_size(leaf oid, row_expression text) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pgland.format_row_size(leaf, row_expression, (SELECT omitted_columns -> leaf::text FROM pgland.executions WHERE transaction_id = pg_current_xact_id()));
END $$;

-- A landing in place has the setting pgland.max_write_bytes. It limits the old and the new version of a locked row together.
CREATE OR REPLACE FUNCTION pgland.limit_write_size(leaf oid, byte_count bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF byte_count > current_setting('pgland.max_write_bytes')::bigint THEN
    PERFORM pgland.raise_violation(
      format('the old and new version of a written row of %s now have %s bytes, and the limit is %s: pgland records them while it holds the row''s lock, '
        'and could not release that in time for a customer', leaf::regclass, byte_count, current_setting('pgland.max_write_bytes')),
      'Submit the proposal again, so that a rehearsal sees the large value, or exclude that row from the change.');
  END IF;
END $$;

-- record_out calls no user-defined cast, which would run as this function's owner.
-- 22_record_text.sql gives this function and capture_statement the settings that fix its text.
CREATE OR REPLACE FUNCTION pgland.capture_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
-- During a trace, the insert would otherwise be planned and reported for each row.
SET plan_cache_mode = force_generic_plan SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  old_text pg_catalog.text;
  new_text pg_catalog.text;
  byte_count bigint;
BEGIN
  IF NOT pgland.is_runner() THEN
    RETURN NULL; -- Any owner can attach this function, and omit the trigger's condition.
  ELSIF pgland.has_runner_authorization() THEN
    -- The application's event trigger on login runs before any query. Its writes pass the gate, as a customer's do.
    -- An implicit commit has no query either, but the session's first query defines this setting, and nothing makes it NULL again.
    IF pg_catalog.current_query() IS NULL AND pg_catalog.current_setting('pgland.settings_digest', true) IS NULL THEN
      DELETE FROM ONLY pgland.gate_tickets WHERE false;
      PERFORM pg_catalog.set_config('pgland.login_tables', pg_catalog.array_append(pg_catalog.array_remove(
        pg_catalog.current_setting('pgland.login_tables', true)::pg_catalog.oid[], TG_RELID), TG_RELID)::pg_catalog.text, false);
      RETURN NULL;
    END IF;
    PERFORM pgland.raise_violation('a proposal cannot change its session authorization', 'Use RESET ROLE.');
  ELSIF TG_LEVEL COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'STATEMENT' THEN
    PERFORM pgland.raise_violation(pg_catalog.format('a proposal cannot truncate table %s', TG_RELID::pg_catalog.regclass), 'Use DELETE.');
  ELSIF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' AND pg_catalog.current_setting('pgland.max_write_bytes', true) COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) '' THEN
    -- No compression method has a ratio above 256, and the limit is at least 4 MiB.
    IF pg_catalog.pg_column_size(OLD) OPERATOR(pg_catalog.+) coalesce(pg_catalog.pg_column_size(NEW), 0) OPERATOR(pg_catalog.>) 16384 THEN
      EXECUTE pg_catalog.format('SELECT %s OPERATOR(pg_catalog.+) %s FROM (SELECT $1, $2 OFFSET 0) captured (old_version, new_version)',
        pgland.format_captured_size(TG_RELID, '(captured.old_version)'), pgland.format_captured_size(TG_RELID, '(captured.new_version)'))
        INTO byte_count USING OLD, NEW;
      PERFORM pgland.limit_write_size(TG_RELID, byte_count);
    END IF;
  END IF;
  IF pg_catalog.current_setting('pgland.omits_columns', true) COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) 'on' AND TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN
    EXECUTE pgland.format_partial_record(TG_RELID) INTO old_text USING OLD;
    IF TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN
      EXECUTE pgland.format_partial_record(TG_RELID) INTO new_text USING NEW;
    END IF;
  END IF;
  INSERT INTO pgland.captured_rows VALUES (
    pg_catalog.pg_current_xact_id(),
    pg_catalog.current_setting('pgland.statement_index')::pg_catalog.int4,
    pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.>) 1,
    TG_RELID,
    CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN OLD.ctid END,
    CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN NEW.ctid END,
    coalesce(old_text, pg_catalog.textin(pg_catalog.record_out(OLD))),
    coalesce(new_text, pg_catalog.textin(pg_catalog.record_out(NEW))),
    pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass) OPERATOR(pg_catalog.+) 1,
    1,
    CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN OLD.xmin END);
  RETURN NULL;
END $$;

-- Stores a statement's transition tables as chunks. PostgreSQL appends the old and
-- the new version of an updated row at the same index.
-- The optional argument is the number of rows from which it stores capture tables instead.
CREATE OR REPLACE FUNCTION pgland.capture_statement() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET event_triggers = off SET jit = off SET auto_explain.log_min_duration = -1 AS $$
DECLARE
  -- first_rows has the old rows, or the new ones of an insert. second_rows has the new rows of an update.
  first_rows pg_catalog.text[];
  second_rows pg_catalog.text[];
  second_cursor pg_catalog.refcursor;
  image pg_catalog.text;
  byte_count integer := 0;
  is_insert boolean := TG_OP OPERATOR(pg_catalog.=) 'INSERT';
  is_update boolean := TG_OP OPERATOR(pg_catalog.=) 'UPDATE';
  is_old boolean;
  write_count bigint;
  next_number bigint;
  max_byte_count bigint;
BEGIN
  IF TG_NARGS OPERATOR(pg_catalog.>) 0 THEN
    EXECUTE pg_catalog.format('SELECT pg_catalog.count(*) FROM (SELECT FROM %s LIMIT $1) r', CASE WHEN is_insert THEN 'pgland_new_rows' ELSE 'pgland_old_rows' END)
      INTO write_count USING TG_ARGV[0]::bigint;
    IF write_count OPERATOR(pg_catalog.=) TG_ARGV[0]::bigint THEN
      next_number := pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass) OPERATOR(pg_catalog.+) 1;
      FOREACH is_old IN ARRAY CASE WHEN is_update THEN ARRAY[true, false] ELSE ARRAY[NOT is_insert] END LOOP
        EXECUTE pg_catalog.format('CREATE TABLE %s USING heap AS TABLE %s',
          pgland.format_capture_table_name(next_number, is_old), CASE WHEN is_old THEN 'pgland_old_rows' ELSE 'pgland_new_rows' END);
        GET DIAGNOSTICS write_count = ROW_COUNT;
        PERFORM pgland.protect_capture_table(pgland.format_capture_table_name(next_number, is_old));
      END LOOP;
      INSERT INTO pgland.captured_rows (transaction_id, statement_index, is_from_trigger, leaf_oid, old_row, new_row, capture_number, row_count)
      VALUES (
        pg_catalog.pg_current_xact_id(),
        pg_catalog.current_setting('pgland.statement_index')::pg_catalog.int4,
        pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.>) 1,
        TG_RELID,
        CASE WHEN NOT is_insert THEN '' END,
        CASE WHEN is_insert OR is_update THEN '' END,
        next_number,
        write_count);
      RETURN NULL;
    END IF;
  END IF;
  IF NOT is_insert AND pg_catalog.current_setting('pgland.max_write_bytes', true) COLLATE pg_catalog."C" OPERATOR(pg_catalog.<>) '' THEN
    EXECUTE pg_catalog.format(
      'SELECT (SELECT pg_catalog.max(%1$s) FROM pgland_old_rows r)' OPERATOR(pg_catalog.||)
        CASE WHEN is_update THEN ' OPERATOR(pg_catalog.+) (SELECT pg_catalog.max(%1$s) FROM pgland_new_rows r)' ELSE '' END,
      pgland.format_captured_size(TG_RELID, 'r')) INTO max_byte_count;
    PERFORM pgland.limit_write_size(TG_RELID, max_byte_count);
  END IF;
  IF is_update THEN
    OPEN second_cursor NO SCROLL FOR SELECT pg_catalog.textin(pg_catalog.record_out(r.*)) FROM pgland_new_rows r;
  END IF;
  -- The NULL at the end stores the last chunk.
  FOR image IN EXECUTE pg_catalog.format('SELECT pg_catalog.textin(pg_catalog.record_out(r.*)) FROM %s r UNION ALL SELECT NULL',
    CASE WHEN is_insert THEN 'pgland_new_rows' ELSE 'pgland_old_rows' END)
  LOOP
    -- The watchdog cannot interrupt an operation on one value.
    IF byte_count OPERATOR(pg_catalog.>) (CASE WHEN image IS NULL THEN 0 ELSE 131072 END) THEN
      INSERT INTO pgland.captured_rows (transaction_id, statement_index, is_from_trigger, leaf_oid, old_row, new_row, capture_number, row_count)
      VALUES (
        pg_catalog.pg_current_xact_id(),
        pg_catalog.current_setting('pgland.statement_index')::pg_catalog.int4,
        pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.>) 1,
        TG_RELID,
        pg_catalog.array_to_string(CASE WHEN NOT is_insert THEN first_rows END, pgland.get_record_separator()),
        pg_catalog.array_to_string(CASE WHEN is_insert THEN first_rows ELSE second_rows END, pgland.get_record_separator()),
        pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass) OPERATOR(pg_catalog.+) 1,
        pg_catalog.cardinality(first_rows));
      first_rows := NULL;
      second_rows := NULL;
      byte_count := 0;
    END IF;
    first_rows := pg_catalog.array_append(first_rows, image);
    byte_count := byte_count OPERATOR(pg_catalog.+) pg_catalog.octet_length(image);
    IF is_update THEN
      FETCH second_cursor INTO image;
      second_rows := pg_catalog.array_append(second_rows, image);
      byte_count := byte_count OPERATOR(pg_catalog.+) pg_catalog.octet_length(image);
    END IF;
  END LOOP;
  IF is_update THEN
    CLOSE second_cursor;
  END IF;
  RETURN NULL;
END $$;

-- Makes sessions reload target. A write to pg_trigger or pg_policy invalidates no cached table, but
-- one to pg_attribute does. Transactions that pass the same column_number wait for each other.
CREATE OR REPLACE FUNCTION pgland.invalidate_table(target oid, column_number integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  placeholder pg_attribute;
BEGIN
  SELECT * INTO placeholder FROM pg_attribute WHERE attrelid = target AND attnum = -1;
  IF FOUND THEN
    placeholder.attname := 'pgland_placeholder' || column_number;
    placeholder.attnum := column_number;
    INSERT INTO pg_attribute VALUES (placeholder.*);
    DELETE FROM pg_attribute WHERE attrelid = target AND attnum = column_number;
  END IF;
END $$;

-- Rewrites the trigger pgland_write of leaf, whose catalog row the caller has locked. min_row_count, the argument of capture_statement, can be NULL.
CREATE OR REPLACE FUNCTION pgland.switch_capture_trigger(leaf oid, is_statement_level boolean, min_row_count integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pg_trigger SET
    tgtype = tgtype # 1, -- TRIGGER_TYPE_ROW
    tgfoid = CASE WHEN is_statement_level THEN 'pgland.capture_statement'::regproc ELSE 'pgland.capture_row'::regproc END,
    tgoldtable = CASE WHEN is_statement_level THEN 'pgland_old_rows' END,
    tgnewtable = CASE WHEN is_statement_level THEN 'pgland_new_rows' END,
    tgnargs = num_nonnulls(min_row_count),
    tgargs = coalesce(textsend(min_row_count::text) || decode('00', 'hex'), '')
  WHERE tgrelid = leaf AND tgname = 'pgland_write';
  PERFORM pgland.invalidate_table(leaf, -100);
END $$;

-- Turns the trigger pgland_write of each of targets into a statement trigger with
-- transition tables, or back into a row trigger. The caller does both in one
-- transaction, so no other session sees the statement trigger or pays for its tables.
--
-- The row trigger stays if another execution has locked its catalog row, or if the
-- role cannot read the whole table, because read_rows then needs tuple IDs.
CREATE OR REPLACE FUNCTION pgland.set_capture_level(secret text, targets oid[], is_statement_level boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  target oid;
BEGIN
  PERFORM pgland.require_secret(secret);
  FOR target IN
    SELECT tgrelid FROM pg_trigger
    WHERE tgrelid = ANY (targets) AND tgname = 'pgland_write' AND (tgoldtable IS NULL) = is_statement_level
      AND (NOT is_statement_level OR pgland.can_read_table(tgrelid))
    FOR NO KEY UPDATE SKIP LOCKED
  LOOP
    PERFORM pgland.switch_capture_trigger(target, is_statement_level, NULL);
  END LOOP;
END $$;

-- The next two functions skip the rows up to after_number, so that their cost
-- inside the fence does not depend on what was written before it.
CREATE OR REPLACE FUNCTION pgland.count_captured_rows(secret text, after_number bigint)
RETURNS TABLE (leaf oid, inserted bigint, updated bigint, deleted bigint, last_number bigint, is_readable boolean,
  has_chunks boolean, sole_statement integer, zone_nanoseconds bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  RETURN QUERY
    SELECT leaf_oid,
           coalesce(sum(row_count) FILTER (WHERE old_row IS NULL), 0),
           coalesce(sum(row_count) FILTER (WHERE old_row IS NOT NULL AND new_row IS NOT NULL), 0),
           coalesce(sum(row_count) FILTER (WHERE new_row IS NULL), 0),
           max(capture_number),
           pgland.can_read_table(coalesce(pg_partition_root(leaf_oid)::oid, leaf_oid)),
           bool_or(old_tid IS NULL AND new_tid IS NULL),
           CASE WHEN min(statement_index) = max(statement_index) AND NOT bool_or(is_from_trigger) THEN min(statement_index) ELSE -1 END,
           (date_part('timezone', now()) * 1e9)::bigint
    FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number
    GROUP BY leaf_oid;
END $$;

-- Returns those of leaves in which a row version from before oldest_running_xid has been visible since then. A swap,
-- a rename or ATTACH PARTITION makes rows visible later than their xmin says. Each updates one of these catalog rows.
CREATE OR REPLACE FUNCTION pgland.filter_unchanged_tables(leaves oid[], oldest_running_xid xid8) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  next_id xid8 := pg_snapshot_xmax(pg_current_snapshot());
BEGIN
  RETURN ARRAY(SELECT t.oid FROM pg_class t WHERE t.oid = ANY (leaves) AND oldest_running_xid <= pg_current_xact_id() AND NOT EXISTS (
    SELECT FROM pg_class a JOIN pg_namespace n ON n.oid = a.relnamespace
    WHERE a.oid = ANY (t.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(t.oid)))
      AND NOT (pgland.precedes_xid(a.xmin, oldest_running_xid, next_id) AND pgland.precedes_xid(n.xmin, oldest_running_xid, next_id))));
END $$;

-- Returns at least the first row_limit writes of each leaf table and operation, or 2,000 if there
-- are over 400,000 writes in all. It returns as is_compared those that the overwrite rule needs:
-- none to allowed_leaves, all to compared_leaves, and otherwise each update or delete that is not a
-- direct write of one of exempt_statements.
--
-- is_unchanged is true if the replaced version and its table's catalog rows are from before oldest_running_xid, which may be NULL.
-- An update that moves a row to another partition is captured as a delete and an insert.
CREATE OR REPLACE FUNCTION pgland.list_captured_rows(secret text, after_number bigint, row_limit bigint,
  allowed_leaves oid[], compared_leaves oid[], exempt_statements integer[], oldest_running_xid xid8)
RETURNS TABLE (statement integer, is_nested boolean, leaf oid, old_images text, new_images text, is_original boolean, is_compared boolean,
  is_unchanged boolean, is_chunk boolean, number bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan
-- NOT IN takes quadratic time unless the planner expects its hash table to fit.
SET work_mem = '256MB' AS $$
DECLARE
  unchanged_leaves oid[];
  next_id xid8 := pg_snapshot_xmax(pg_current_snapshot());
BEGIN
  PERFORM pgland.require_secret(secret);
  IF oldest_running_xid IS NOT NULL AND cardinality(compared_leaves) > 0 THEN
    unchanged_leaves := pgland.filter_unchanged_tables(ARRAY(
      SELECT DISTINCT leaf_oid FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number), oldest_running_xid);
  END IF;
  IF row_limit > 2000 AND EXISTS (SELECT FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number OFFSET 400000) THEN
    row_limit := 2000;
  END IF;
  RETURN QUERY
    -- The sort would be slow with the rows' text.
    WITH captured AS NOT MATERIALIZED (
      SELECT ctid AS location, capture_number, statement_index, is_from_trigger, leaf_oid, old_tid, new_tid, row_count,
             old_row IS NULL AS is_insert, new_row IS NULL AS is_delete
      FROM pgland.captured_rows WHERE transaction_id = pg_current_xact_id() AND capture_number > after_number)
    SELECT c.statement_index, c.is_from_trigger, c.leaf_oid, pgland.escape_text(whole.old_row), pgland.escape_text(whole.new_row),
           c.is_needed AND NOT c.is_insert
             AND (c.old_tid IS NULL OR (c.leaf_oid, c.old_tid) NOT IN (SELECT leaf_oid, new_tid FROM captured WHERE new_tid IS NOT NULL)),
           c.is_needed,
           -- A frozen version from an earlier epoch can look recent, but no recent one can look old.
           CASE WHEN whole.old_xmin IS NOT NULL AND c.leaf_oid = ANY (unchanged_leaves) THEN pgland.precedes_xid(whole.old_xmin, oldest_running_xid, next_id) ELSE false END,
           c.old_tid IS NULL AND c.new_tid IS NULL, c.capture_number
    FROM (SELECT *,
                 CASE WHEN leaf_oid = ANY (allowed_leaves) THEN false
                      WHEN leaf_oid = ANY (compared_leaves) THEN true
                      ELSE NOT is_insert AND (is_from_trigger OR statement_index <> ALL (exempt_statements))
                 END AS is_needed
          FROM (SELECT *, sum(row_count) OVER (PARTITION BY leaf_oid, is_insert, is_delete
                                               ORDER BY capture_number ROWS UNBOUNDED PRECEDING) - row_count AS earlier_count
                FROM (TABLE captured OFFSET 0) narrow) numbered) c,
      LATERAL (SELECT old_row, new_row, old_xmin FROM pgland.captured_rows WHERE ctid = c.location OFFSET 0) whole
    WHERE c.earlier_count < row_limit OR c.is_needed ORDER BY c.capture_number;
END $$;
