-- Recorded branches: their records, and the functions that record and replay them.
--
-- SQLSTATE PL010: a recorded read has another result.

-- Says for each table of a session's temporary schema whether it has pages. target is 0 without such a schema.
CREATE OR REPLACE FUNCTION pgland.list_temporary_tables(target oid) RETURNS jsonb LANGUAGE sql
RETURN (SELECT coalesce(jsonb_object_agg(relname, pg_relation_size(oid) > 0), '{}') FROM pg_class WHERE target <> 0 AND relnamespace = target AND relkind = 'r');

-- Returns what a statement of a client's session can change besides rows. The settings are those in a JSON array of
-- names, because pg_settings omits custom ones, and every other that the session has set and that a landing does not control.
CREATE OR REPLACE FUNCTION pgland.read_session_state(names jsonb) RETURNS jsonb LANGUAGE sql
RETURN jsonb_build_object(
  'settings', (
    SELECT jsonb_object_agg(name, coalesce(current_setting(name, true), '')) FROM (
      SELECT jsonb_array_elements_text(names)
      UNION SELECT lower(name) FROM pg_settings
      WHERE source IN ('client', 'session') AND NOT pgland.is_reserved_setting(name) AND name <> 'temp_buffers') recorded (name)),
  'temporary_schema_oid', pg_my_temp_schema()::bigint,
  'temporary_tables', pgland.list_temporary_tables(pg_my_temp_schema()),
  'cursors', (SELECT jsonb_agg(name) FROM pg_cursors),
  'scan_count', (SELECT sum(pg_stat_get_xact_numscans(oid)) FROM pg_class WHERE oid >= 16384),
  'write_count', (
    SELECT sum(1 + pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation) + pg_stat_get_xact_tuples_deleted(relation))
    FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation >= 16384 AND relation NOT IN (SELECT seqrelid FROM pg_sequence)));

-- Runs on a branch, in the client's session, before each statement that can be
-- recorded. One transaction at a time holds the advisory lock and may write, so
-- the order of commits is a serial order.
CREATE OR REPLACE FUNCTION pgland.inspect_statement(request jsonb) RETURNS jsonb LANGUAGE plpgsql SET lock_timeout = '60s' AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
  functions record;
BEGIN
  SELECT coalesce(bool_or(oid >= first_user_oid), false) AS has_user_function,
         coalesce(bool_or(oid >= first_user_oid AND provolatile = 'v'), false) AS may_write,
         coalesce(bool_or(proretset), false) AS has_set_function,
         min(proname::text) FILTER (WHERE oid < first_user_oid AND provolatile = 'v') AS volatile_name
    INTO functions
    FROM pg_catalog.pg_proc WHERE proname = ANY (ARRAY(SELECT jsonb_array_elements_text(request->'functions')::name));
  IF (functions.may_write OR (request->'needs_lock')::boolean) AND NOT pg_try_advisory_xact_lock(1885826145, 1) THEN
    BEGIN
      PERFORM pg_advisory_xact_lock(1885826145, 1);
    EXCEPTION WHEN lock_not_available THEN
      RAISE 'another connection has had a writing transaction open on this branch for 60 seconds'
        USING ERRCODE = 'lock_not_available', HINT = 'A recorded branch runs one writing transaction at a time.';
    END;
  END IF;
  RETURN jsonb_build_object(
    'may_write', functions.may_write,
    'volatile_function', functions.volatile_name,
    'reads_data', functions.has_user_function OR EXISTS (
      SELECT FROM pg_catalog.pg_class
      WHERE oid >= first_user_oid AND relname = ANY (ARRAY(SELECT jsonb_array_elements_text(request->'relations')::name))),
    'has_ordered_source', functions.has_set_function OR EXISTS (
      WITH RECURSIVE views (oid) AS (
        SELECT oid FROM pg_catalog.pg_class
        WHERE oid >= first_user_oid AND relkind = 'v' AND relname = ANY (ARRAY(SELECT jsonb_array_elements_text(request->'relations')::name))
        UNION
        SELECT refobjid FROM views JOIN pg_catalog.pg_rewrite r ON ev_class = views.oid
        JOIN pg_catalog.pg_depend ON classid = r.tableoid AND objid = r.oid AND refclassid = 'pg_catalog.pg_class'::regclass)
      SELECT FROM views JOIN pg_catalog.pg_rewrite ON ev_class = views.oid
      WHERE ev_action::text LIKE ANY (ARRAY['%:sortClause ({%', '%:setOperations {%', '%:funcretset true%'])),
    'isolation', current_setting('transaction_isolation'),
    'clock_microseconds', (extract(epoch FROM clock_timestamp()) * 1000000)::bigint,
    'now', now()::text,
    'local_now', localtimestamp::text,
    'positions', CASE WHEN functions.may_write OR (request->'needs_lock')::boolean THEN pgland.list_sequence_positions() END) || pgland.read_session_state(request->'settings');
END $$;

-- The text of the users' functions, defaults, constraints, policies, trigger conditions, views and rules.
CREATE OR REPLACE FUNCTION pgland.list_stored_code() RETURNS SETOF text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH user_schemas AS (SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname)),
       user_relations AS (SELECT oid FROM pg_class WHERE relnamespace IN (TABLE user_schemas))
  SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE pronamespace IN (TABLE user_schemas)
  UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN (TABLE user_relations)
  UNION ALL SELECT typdefault FROM pg_type WHERE typdefault IS NOT NULL AND typnamespace IN (TABLE user_schemas)
  UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c' AND connamespace IN (TABLE user_schemas)
  UNION ALL SELECT concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE polrelid IN (TABLE user_relations)
  UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgqual IS NOT NULL AND NOT starts_with(tgname, 'pgland_') AND tgrelid IN (TABLE user_relations)
  UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class IN (TABLE user_relations)
$$;

-- Each ascending sequence that fills a column, and its last value.
CREATE OR REPLACE FUNCTION pgland.list_column_sequences() RETURNS TABLE (sequence_oid oid, table_oid oid, number integer, last bigint)
LANGUAGE sql
BEGIN ATOMIC
  SELECT seqrelid, table_oid, number, coalesce(pg_sequence_last_value(seqrelid), greatest(seqstart, -9223372036854775807) - 1)
  FROM (SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'i' AND refobjsubid > 0
        UNION
        SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON pg_attrdef.oid = objid
        WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass) uses (sequence_oid, table_oid, number)
  JOIN pg_sequence ON seqrelid = sequence_oid
  JOIN pg_class ON pg_class.oid = seqrelid
  WHERE seqincrement > 0 AND relpersistence <> 't';
END;

-- currval, or NULL if the session has not drawn from target.
CREATE OR REPLACE FUNCTION pgland.find_current_value(target oid) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN currval(target);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland.list_sequence_positions() RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(jsonb_build_object(
      'table_oid', table_oid::bigint, 'number', number, 'sequence_oid', sequence_oid::bigint, 'increment', seqincrement, 'last', last,
      'session_last', coalesce(CASE WHEN seqcache > 1 THEN pgland.find_current_value(sequence_oid) END, last))), '[]')
    FROM pgland.list_column_sequences() JOIN pg_sequence ON seqrelid = sequence_oid WHERE has_any_column_privilege(session_user, table_oid, 'SELECT, INSERT'));
END $$;

-- The sequences of the columns that an insert returns and does not supply.
CREATE OR REPLACE FUNCTION pgland.list_returned_sequences(request jsonb) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(returned || jsonb_build_object('sequence_oid', sequence_oid::bigint, 'position', last, 'increment', seqincrement)), '[]')
    FROM pgland.list_column_sequences() JOIN pg_sequence ON seqrelid = sequence_oid JOIN pg_attribute ON attrelid = table_oid AND attnum = number,
         jsonb_build_object('table_oid', table_oid::bigint, 'number', number) returned
    WHERE request -> 'returned' @> jsonb_build_array(returned) AND NOT request -> 'supplied' ? attname
      AND has_column_privilege(session_user, table_oid, attnum, 'INSERT'));
END $$;

-- Records that branches of owner_name use drawn_count values of a sequence. It returns false instead if that would bring
-- them above 1% of its range, or all branches above 5%. A column that the sequence fills can have a smaller range.
CREATE OR REPLACE FUNCTION pgland.charge_reserved_keys(definition pg_sequence, owner_name text, drawn_count numeric) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  name text := definition.seqrelid::regclass;
  max_value numeric := least(definition.seqmax, (
    SELECT min(CASE pg_basetype(atttypid) WHEN 'smallint'::regtype THEN 0x7fff WHEN 'integer'::regtype THEN 0x7fffffff END)
    FROM pgland.list_column_sequences() JOIN pg_attribute ON attrelid = table_oid AND attnum = number WHERE sequence_oid = definition.seqrelid));
  share numeric := drawn_count * definition.seqincrement / greatest(max_value - definition.seqstart, 1);
BEGIN
  PERFORM pg_advisory_xact_lock(1885826160, definition.seqrelid::integer);
  IF (SELECT coalesce(sum(range_share), 0) + share > 0.05 OR coalesce(sum(range_share) FILTER (WHERE principal = owner_name), 0) + share > 0.01
      FROM pgland.reserved_keys WHERE sequence_name = name)
  THEN
    RETURN false;
  END IF;
  INSERT INTO pgland.reserved_keys VALUES (name, owner_name, share)
    ON CONFLICT (sequence_name, principal) DO UPDATE SET range_share = reserved_keys.range_share + share;
  RETURN true;
END $$;

-- Runs on the primary. Takes key_count consecutive values above branch_position out of
-- a sequence, and returns the first and the last. It returns NULL rather than use up
-- a noticeable part of the sequence.
CREATE OR REPLACE FUNCTION pgland.reserve_keys(target oid, branch_position bigint, key_count integer, branch_id text DEFAULT NULL) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition pg_sequence := (SELECT s FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid WHERE seqrelid = target AND relpersistence = 'p');
  last_key numeric;
  drawn_count numeric;
BEGIN
  IF session_user <> 'pgland' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  last_key := coalesce(pg_sequence_last_value(definition.seqrelid), definition.seqstart::numeric - 1);
  drawn_count := key_count + ceil(greatest(branch_position - last_key, 0) / definition.seqincrement);
  IF (drawn_count <= least(1000000, (definition.seqmax - last_key) / definition.seqincrement / 100) AND NOT definition.seqcycle) IS NOT TRUE THEN
    RETURN NULL;
  ELSIF NOT pgland.charge_reserved_keys(definition, coalesce((SELECT principal FROM pgland.recorded_branches WHERE id = branch_id), ''), drawn_count) THEN
    RETURN NULL;
  END IF;
  -- One nextval takes the whole block into this session's cache. ALTER SEQUENCE would
  -- block customers, so the cache size is changed in a subtransaction that rolls back.
  BEGIN
    DISCARD SEQUENCES;
    UPDATE pg_sequence SET seqcache = drawn_count WHERE seqrelid = target AND seqincrement = definition.seqincrement;
    last_key := CASE WHEN FOUND THEN nextval(target) + (drawn_count - 1) * definition.seqincrement END;
    RAISE SQLSTATE 'PL011';
  EXCEPTION WHEN SQLSTATE 'PL011' THEN
    DISCARD SEQUENCES;
  END;
  RETURN CASE WHEN last_key <= pg_sequence_last_value(target)
    THEN jsonb_build_object('first', (last_key - (key_count - 1) * definition.seqincrement)::bigint, 'last', last_key::bigint) END;
END $$;

-- Only a branch has no WAL senders.
CREATE OR REPLACE FUNCTION pgland.advance_branch_sequence(target oid, next_key bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('max_wal_senders') <> '0' OR pgland.is_runner() THEN
    RAISE 'only a recorded branch can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  PERFORM setval(target, next_key, false);
END $$;

-- The remaining functions run in proposals. A row is given in the text format of a record.

-- changed_columns has the TABLE.COLUMN of each column that differs. It is NULL if those are unknown.
CREATE OR REPLACE FUNCTION pgland.raise_stale_read(label text, difference text, changed_columns text[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF starts_with(label, 'the order of ') THEN
    RAISE 'the session''s rows would not follow %: a row has a higher key than the one that the session reserved', label USING ERRCODE = 'PL010',
      HINT = format('Repeat the work on a new branch, without RETURNING. If no consumer polls for the rows above the last key that it read, run `pgland branch propose` with --unordered %s.',
        substr(label, length('the order of ') + 1));
  END IF;
  RAISE 'the result of % changed since the client read it: %', label, difference USING ERRCODE = 'PL010',
    HINT = 'Repeat the work on a new branch. If no write depends on ' || CASE
      WHEN changed_columns IS NOT NULL THEN format('%s, run `pgland branch propose` with --unasserted %s.',
        array_to_string(changed_columns, ' or '), array_to_string(changed_columns, ' --unasserted '))
      WHEN starts_with(label, 'statement ') THEN format('this result, run `pgland branch propose` with --unasserted %s.', split_part(label, ' ', 2))
      ELSE 'this result, remove the assertion.' END;
END $$;

-- Returns for each column of records the sum of the first 32 bits of its fields' SHA-256 hashes.
CREATE OR REPLACE FUNCTION pgland.hash_columns(records text[]) RETURNS bigint[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT sum(('x' || left(encode(sha256(convert_to(field[1], 'UTF8')), 'hex'), 8))::bit(32)::bigint)::bigint
  FROM unnest(records) record_text, regexp_matches(substr(record_text, 2), '("(?:[^"]|"")*"|[^,")]*)[,)]', 'g') WITH ORDINALITY fields (field, number)
  GROUP BY number ORDER BY number);

-- Returns the elements of column_names whose values in actual do not have expected_hashes. It returns
-- NULL if there are none, or if one is empty, as for an expression.
CREATE OR REPLACE FUNCTION pgland.list_changed_columns(actual text[], column_names text[], expected_hashes bigint[]) RETURNS text[] LANGUAGE sql STABLE
RETURN (
  SELECT array_agg(DISTINCT name) FROM unnest(column_names, pgland.hash_columns(actual), expected_hashes) hashes (name, actual_hash, expected_hash)
  WHERE actual_hash <> expected_hash HAVING bool_and(name <> ''));

-- Follows a statement that is expected to fail.
CREATE OR REPLACE FUNCTION pgland.assert_failure(label text, expected_sqlstate text) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM pgland.raise_stale_read(label, format('it failed with SQLSTATE %s and now succeeds', expected_sqlstate));
END $$;

CREATE OR REPLACE FUNCTION pgland.assert_row_count(label text, actual bigint, expected bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF actual IS DISTINCT FROM expected THEN
    PERFORM pgland.raise_stale_read(label, format('the row count was %s and is now %s', expected, actual));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland.assert_rows(label text, actual text[], expected text[], is_ordered boolean DEFAULT false, column_names text[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  missing_row text;
  added_row text;
BEGIN
  IF coalesce(actual, '{}') = expected THEN
    RETURN;
  END IF;
  missing_row := (SELECT unnest(expected) EXCEPT ALL SELECT unnest(actual) ORDER BY 1 LIMIT 1);
  added_row := (SELECT unnest(actual) EXCEPT ALL SELECT unnest(expected) ORDER BY 1 LIMIT 1);
  IF missing_row IS NOT NULL OR added_row IS NOT NULL THEN
    PERFORM pgland.raise_stale_read(label, format('it had %s and now has %s',
      coalesce('the row ' || left(missing_row, 300), 'fewer rows'), coalesce('the row ' || left(added_row, 300), 'fewer rows')),
      CASE WHEN cardinality(actual) = cardinality(expected) THEN pgland.list_changed_columns(actual, column_names, pgland.hash_columns(expected)) END);
  ELSIF is_ordered IS NOT FALSE THEN
    PERFORM pgland.raise_stale_read(label, 'the same rows are in another order');
  END IF;
END $$;

-- expected is the SHA-256 hash of the rows' SHA-256 hashes, which are sorted unless is_ordered.
CREATE OR REPLACE FUNCTION pgland.assert_digest(label text, actual text[], row_count bigint, expected text, is_ordered boolean DEFAULT false,
  column_names text[] DEFAULT NULL, column_hashes bigint[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM pgland.assert_row_count(label, coalesce(cardinality(actual), 0), row_count);
  IF expected IS DISTINCT FROM (
    SELECT encode(sha256(coalesce(string_agg(row_hash, '' ORDER BY CASE WHEN is_ordered THEN row_number END, row_hash), '')), 'hex')
    FROM (SELECT sha256(convert_to(row_text, 'UTF8')) AS row_hash, row_number
          FROM unnest(actual) WITH ORDINALITY numbered (row_text, row_number)) hashes)
  THEN
    PERFORM pgland.raise_stale_read(label, format('its %s rows have other values or another order', row_count),
      CASE WHEN column_hashes IS NOT NULL THEN pgland.list_changed_columns(actual, column_names, column_hashes) END);
  END IF;
END $$;
