-- The guard fails a query that would read a swapped table with a snapshot from before the swap.
--
-- It is the expression of an extended statistics object, guard_J_T. The expression is IMMUTABLE, so
-- PostgreSQL evaluates it whenever it plans a scan of the table, with the caller's snapshot. The
-- swap invalidates every plan.

-- Returns the words of source in lower case, including those in comments and literals.
CREATE OR REPLACE FUNCTION pgland_shadow.list_words(source text) RETURNS text[] LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN array_remove(string_to_array(translate(lower(source COLLATE "C"), E'\t\n\r\f\x0b!"#$%&''()*+,-./:;<=>?@[\\]^`{|}~', repeat(' ', 36)), ' '), '');

-- Returns source without its string literals, quoted identifiers and comments. It returns all of source if a backslash
-- could hide a delimiter, if a dollar sign follows a word, if one is not closed, or if it has very many.
CREATE OR REPLACE FUNCTION pgland_shadow.remove_literals(source text) RETURNS text LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  max_token_count constant integer := 1000;
  rest text COLLATE "C" := source;
  kept text := '';
  start integer;
  delimiter text;
  length integer;
BEGIN
  -- The scan takes quadratic time, and the caller seeks only these words.
  IF NOT pgland_shadow.list_words(source) && '{copy, create, declare, execute, explain, refresh, into}' THEN
    RETURN source;
  END IF;
  FOR token_count IN 1..max_token_count LOOP
    start := least(nullif(strpos(rest, ''''), 0), nullif(strpos(rest, '"'), 0), nullif(strpos(rest, '--'), 0), nullif(strpos(rest, '/*'), 0), nullif(strpos(rest, '$'), 0));
    kept := kept || coalesce(left(rest, start - 1), rest);
    IF start IS NULL THEN
      RETURN kept;
    END IF;
    rest := substr(rest, start);
    delimiter := CASE left(rest, 1) WHEN '-' THEN E'\n' WHEN '/' THEN '*/' WHEN '$' THEN '$' || split_part(rest, '$', 2) || '$' ELSE left(rest, 1) END;
    IF left(rest, 1) = '$' AND substr(rest, 2, 1) BETWEEN '0' AND '9' THEN
      kept := kept || ' '; -- This is a parameter.
      rest := substr(rest, 2);
      CONTINUE;
    ELSIF left(rest, 1) = '$' AND (pgland_shadow.list_words(right(kept, 1)) <> '{}' OR translate(lower(delimiter COLLATE "C"), '$_0123456789abcdefghijklmnopqrstuvwxyz', '') <> '') THEN
      RETURN source;
    END IF;
    kept := kept || ' ';
    rest := substr(rest, 1 + length(delimiter));
    length := CASE delimiter WHEN E'\n' THEN strpos(translate(rest, E'\r', E'\n') || E'\n', E'\n') ELSE strpos(rest, delimiter) END;
    -- Comments can be nested.
    IF length = 0 OR strpos(left(rest, length), CASE delimiter WHEN '''' THEN E'\\''' WHEN '*/' THEN '/*' END) > 0 THEN
      RETURN source;
    END IF;
    rest := substr(rest, length + length(delimiter));
  END LOOP;
  RETURN source;
END $$;

-- False if no query of the session's open cursors names a function that could run SQL without a frame in the error context.
-- That includes the queries of the views and the SQL functions that they name, because those can be inlined.
CREATE OR REPLACE FUNCTION pgland_shadow.may_fetch_from_compiled_function() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own_schemas oid[] := ARRAY['pgland'::regnamespace, 'pgland_shadow'::regnamespace];
  words text[] := (SELECT pgland_shadow.list_words(string_agg(statement, ' ')) FROM pg_cursor() WHERE name <> '');
  reached_words text[];
  has_compiled_function boolean;
BEGIN
  WHILE words IS NOT NULL LOOP
    IF EXISTS (SELECT FROM unnest(words) word WHERE strpos(word, '_to_xml') > 0 OR word IN ('ts_stat', 'ts_rewrite')) THEN
      RETURN true;
    END IF;
    -- A parsed query has the OID of each function that it calls, and depends on its relations.
    WITH named (class_oid, object_oid, is_compiled, source, tree) AS MATERIALIZED (
      SELECT p.tableoid, p.oid, lanname <> 'sql', prosrc, concat(prosqlbody, proargdefaults) FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND NOT lanispl AND pronamespace <> ALL (own_schemas) AND words @> pgland_shadow.list_words(proname)
      UNION ALL
      SELECT r.tableoid, r.oid, false, '', ev_action::text FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
      WHERE r.oid >= 16384 AND relnamespace <> ALL (own_schemas) AND words @> pgland_shadow.list_words(relname))
    SELECT bool_or(is_compiled), pgland_shadow.list_words(string_agg(concat_ws(' ', source,
        (SELECT string_agg(relname, ' ') FROM pg_depend JOIN pg_class c ON refclassid = c.tableoid AND refobjid = c.oid WHERE classid = class_oid AND objid = object_oid),
        (SELECT string_agg((SELECT proname FROM pg_proc WHERE oid = split_part(fields, ' ', 1)::oid), ' ')
         FROM unnest((string_to_array(tree, ' :funcid '))[2:]) fields)), ' '))
      INTO has_compiled_function, reached_words FROM named;
    IF has_compiled_function THEN
      RETURN true;
    END IF;
    words := CASE WHEN NOT words @> reached_words THEN words || reached_words END;
  END LOOP;
  RETURN false;
END $$;

-- False if the PL/pgSQL code in source has no exception handler that matches SQLSTATE 40001.
CREATE OR REPLACE FUNCTION pgland_shadow.may_catch_guard_error(source text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN (SELECT words @> '{exception, when}' AND words && '{others, serialization_failure, transaction_rollback, 40001, 40000}' FROM pgland_shadow.list_words(source) words);

-- True if a PL/pgSQL function or a DO block in frames, an error context, may catch SQLSTATE 40001.
CREATE OR REPLACE FUNCTION pgland_shadow.is_under_handler(frames text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  prefix constant text := 'PL/pgSQL function ';
  function_names name[] := ARRAY(
    SELECT parts[cardinality(parts)] FROM (SELECT line FROM string_to_table(frames, E'\n') line WHERE starts_with(line, prefix) OFFSET 0) lines,
      parse_ident(substr(line, length(prefix) + 1), false) parts);
BEGIN
  RETURN ('inline_code_block' = ANY (function_names) AND pgland_shadow.may_catch_guard_error(concat(current_query(), ' ', frames)))
    OR EXISTS (SELECT FROM pg_proc WHERE proname = ANY (function_names) AND pgland_shadow.may_catch_guard_error(prosrc));
END $$;

-- False if source, in the procedural language language_name, has no handler that matches SQLSTATE 57014.
CREATE OR REPLACE FUNCTION pgland_shadow.may_catch_cancellation(source text, language_name name) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN (
  SELECT CASE
    WHEN language_name = 'plpgsql' THEN words @> '{exception, when}' AND words && '{query_canceled, operator_intervention, 57014, 57000}'
    WHEN starts_with(language_name, 'plpython') THEN words && '{except, finally, import}'
    WHEN starts_with(language_name, 'plperl') OR starts_with(language_name, 'pltcl') THEN words && '{catch, eval, try}'
    ELSE true END
  FROM pgland_shadow.list_words(source) words);

-- True if a function or a DO block in frames, an error context, may catch SQLSTATE 57014. Outside PL/pgSQL, such a handler also catches 40001.
CREATE OR REPLACE FUNCTION pgland_shadow.is_under_cancellation_handler(frames text, includes_plpgsql boolean) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT includes_plpgsql AND frames NOT LIKE ALL ('{%PL/Python%, %PL/Perl%, %PL/Tcl%}') THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
      SELECT FROM (VALUES ('PL/pgSQL function inline_code_block', 'plpgsql'), ('PL/Python anonymous code block', 'plpython'),
                          ('PL/Perl anonymous code block', 'plperl')) blocks (frame, language_name)
      WHERE strpos(frames, frame) > 0 AND (includes_plpgsql OR language_name <> 'plpgsql')
        AND pgland_shadow.may_catch_cancellation(concat(current_query(), ' ', frames), language_name::name))
    OR EXISTS (
      SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE CASE WHEN p.oid < 16384 OR NOT lanispl OR pronamespace IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) THEN false
                 WHEN lanname = 'plpgsql' THEN includes_plpgsql AND strpos(frames, quote_ident(proname) || '(') > 0
                 ELSE strpos(frames, 'function "' || proname || '"') > 0 END
        AND pgland_shadow.may_catch_cancellation(prosrc, lanname));
END $$;

-- True if the caller is planning the client's own query, or is in ANALYZE. The memory in which
-- the planner evaluates an expression then belongs to the protocol message, and not to a portal.
CREATE OR REPLACE FUNCTION pgland_shadow.is_planning_client_query() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement_id text := date_part('epoch', statement_timestamp());
  message_names text[] := '{MessageContext, per-parsetree message context}';
BEGIN
  IF current_setting('pgland.planned_statement', true) = statement_id THEN
    RETURN true; -- This is another partition or table of the same query.
  END IF;
  -- PostgreSQL 17 names the parent, and 18 lists the ancestors.
  RETURN (
    WITH contexts AS MATERIALIZED (
      SELECT name, to_jsonb(c) AS fields FROM pg_get_backend_memory_contexts() c WHERE name = ANY (message_names || '{ExecutorState, Analyze}'))
    SELECT set_config('pgland.planned_statement', statement_id, true) FROM contexts own, contexts message
    WHERE message.name = ANY (message_names) AND (own.name = 'Analyze' OR own.name = 'ExecutorState'
      AND (own.fields ->> 'parent' = message.name OR (own.fields -> 'path') - -1 = message.fields -> 'path')) LIMIT 1) IS NOT NULL;
END $$;

-- True if the query that is being planned in READ COMMITTED is known to take a new snapshot
-- before it executes. frames is the error context of the planner's callers, innermost first.
-- A function that is not volatile keeps its caller's snapshot, and a utility command its own.
CREATE OR REPLACE FUNCTION pgland_shadow.renews_snapshot(frames text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lines text[] := string_to_array(frames, E'\n');
  caller_index integer := (SELECT min(index) FROM unnest(lines) WITH ORDINALITY frame (line, index)
                           WHERE line ^@ ANY ('{PL/pgSQL function, SQL function, PL/Python function, PL/Perl function}'));
  caller text := coalesce(lines[caller_index], '');
  -- Such a function calls a C function only through a query.
  is_script boolean := caller ^@ ANY ('{PL/Python function, PL/Perl function}');
  query_lines text[] := lines[:coalesce(caller_index - 1, cardinality(lines))];
  words text[] := pgland_shadow.list_words(array_to_string(query_lines, ' '));
  query text := array_to_string(query_lines, E'\n');
  caller_name text[];
BEGIN
  IF caller = '' AND NOT starts_with(frames, 'SQL ') THEN
    RETURN pgland_shadow.is_planning_client_query();
  END IF;
  -- Only a volatile function or a foreign key can write or lock rows.
  IF words[2] = 'statement' AND (words[3] IN ('insert', 'update', 'delete', 'merge') OR lines[1] LIKE '% FOR KEY SHARE OF x%') THEN
    RETURN true;
  END IF;
  -- A C function such as query_to_xml has no frame, so the caller must have run the query itself.
  IF caller = '' OR EXISTS (SELECT FROM unnest(query_lines[2:]) line WHERE line ^@ ANY ('{"SQL ", "PL/pgSQL "}'))
    OR words[2] = 'statement' AND NOT is_script AND caller NOT LIKE ALL ('{% at SQL statement, % at PERFORM, % at EXECUTE, % at FOR over %, % at RETURN QUERY, % at OPEN}')
  THEN
    RETURN false;
  END IF;
  caller_name := parse_ident(substr(caller, strpos(caller, 'function ') + 9), false);
  -- A loop's fetch has no frame either. While a cursor is open, the query may be a C function's, unless it is that of a loop.
  IF (is_script OR caller LIKE '% at FOR over %') AND EXISTS (SELECT FROM pg_cursor() WHERE name <> '') AND NOT EXISTS (
    SELECT FROM (SELECT prosrc FROM pg_proc WHERE proname = caller_name[cardinality(caller_name)]::name
                 UNION ALL SELECT current_query() WHERE caller_name = '{inline_code_block}') code
    WHERE NOT is_script AND EXISTS (
      SELECT FROM (VALUES (ARRAY['', 'in'] || words[3:] || 'loop'::text), (ARRAY['', 'cursor', 'for'] || words[3:] || ''::text)) forms (form)
      WHERE strpos(array_to_string(pgland_shadow.list_words(prosrc), ' '), array_to_string(form, ' ')) > 0))
  THEN
    IF pgland_shadow.may_fetch_from_compiled_function() THEN
      RETURN false;
    END IF;
  END IF;
  -- The frame has the query between double quotes.
  IF query ^@ ANY ('{"SQL statement \"", "SQL expression \"", "PL/pgSQL expression \"", "PL/pgSQL assignment \""}') AND right(query, 1) = '"' THEN
    words := pgland_shadow.list_words(pgland_shadow.remove_literals(left(substr(query, strpos(query, '"') + 1), -1)));
  END IF;
  RETURN (
    SELECT bool_and(is_volatile AND NOT used && '{copy, create, declare, execute, explain, refresh}' AND (used && '{insert, merge}' OR 'into' <> ALL (used)))
    FROM (SELECT true, words UNION ALL
          SELECT provolatile = 'v', CASE WHEN lanispl THEN '{}' ELSE pgland_shadow.list_words(pgland_shadow.remove_literals(prosrc)) END
          FROM pg_proc JOIN pg_language l ON l.oid = prolang
          WHERE proname = caller_name[cardinality(caller_name)]::name AND lanname NOT IN ('c', 'internal')) code (is_volatile, used));
END $$;

-- Makes the session plan its statements again, also the one that is being planned.
CREATE OR REPLACE FUNCTION pgland_shadow.discard_plans() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DISCARD PLANS;
EXCEPTION WHEN invalid_transaction_state OR insufficient_privilege THEN
  NULL; -- A parallel query and a maintenance command cannot discard plans.
END $$;

-- A function that is not volatile is being planned with a snapshot that the guard accepts. If the session may
-- still hold an older one, in a cursor or an outer statement, the function's next call must be planned again.
CREATE OR REPLACE FUNCTION pgland_shadow.discard_reusable_plan(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  setting text := 'pgland.first_transaction_after_job_' || job;
  transaction_start text := date_part('epoch', now());
BEGIN
  -- Only the first transaction in which the session meets the swap can have begun before it.
  IF coalesce(nullif(current_setting(setting, true), ''), set_config(setting, transaction_start, false)) <> transaction_start THEN
    RETURN;
  END IF;
  PERFORM pg_stat_clear_snapshot();
  IF (SELECT age(backend_xmin) >= age(transaction_id::xid) FROM pg_stat_get_activity(pg_backend_pid()), pgland_shadow.jobs WHERE id = job) THEN
    PERFORM pgland_shadow.discard_plans();
  END IF;
EXCEPTION WHEN invalid_transaction_state OR insufficient_privilege THEN
  NULL; -- A parallel query cannot change a setting.
END $$;

-- True if the caller's snapshot sees the start of a mirror that ran until the swap, and no placeholder in leaf.
CREATE OR REPLACE FUNCTION pgland_shadow.sees_mirrored_rows(job bigint, leaf regclass) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND mirror_start_id = -pg_sequence_last_value(to_regclass('pgland_shadow.state_' || job)))
    AND NOT EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id = job AND kind = 'placeholder' AND live_oid = leaf);
END $$;

-- True if the snapshot of a REPEATABLE READ or SERIALIZABLE transaction does not see the swap. A foreign key's
-- queries, and the functions that they call, are planned under the latest snapshot. A volatile function is not.
CREATE OR REPLACE FUNCTION pgland_shadow.is_transaction_older(job bigint) RETURNS boolean LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND transaction_id IS NULL);
EXCEPTION WHEN invalid_transaction_state THEN
  RETURN false; -- A parallel query of a command that writes cannot begin another command. The caller has tested its snapshot.
END $$;

-- Follows the swap of leaf. It returns false, or raises an error for a snapshot that does not see the swap.
-- The mirror helps only a READ COMMITTED statement. A longer transaction can have read the old file, and its predicate locks are on that.
CREATE OR REPLACE FUNCTION pgland_shadow.reject_old_snapshot(job bigint, leaf regclass, is_scan boolean) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' SET jit = off
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  is_old boolean;
  frames text;
  is_handled boolean;
BEGIN
  -- A cached plan does not evaluate the guard, and the session's next transaction could import an older snapshot.
  IF pgland_shadow.can_import_old_snapshot(job) THEN
    PERFORM pgland_shadow.discard_plans();
  END IF;
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    GET DIAGNOSTICS frames = PG_CONTEXT;
    frames := array_to_string((string_to_array(frames, E'\n'))[3:], E'\n'); -- Omits this function and guard_J.
    -- The sessions that the swap has blocked all run this at once, so the usual cases come first, and need few plans.
    IF NOT is_scan OR split_part(frames, E'\n', 1) LIKE 'SQL statement "SELECT 1 FROM % FOR KEY SHARE OF x%' THEN
      RETURN false;
    END IF;
    PERFORM FROM pgland_shadow.jobs WHERE id = job AND transaction_id IS NULL;
    is_old := FOUND;
    IF frames = '' THEN
      IF NOT is_old OR pgland_shadow.is_planning_client_query() THEN
        RETURN false;
      END IF;
    ELSIF pgland_shadow.renews_snapshot(frames) THEN
      RETURN false;
    END IF;
    is_old := is_old AND NOT pgland_shadow.sees_mirrored_rows(job, leaf);
    IF frames = '' AND NOT is_old THEN
      RETURN false;
    END IF;
    PERFORM pgland_shadow.discard_reusable_plan(job);
  ELSE
    is_old := EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND transaction_id IS NULL) OR pgland_shadow.is_transaction_older(job);
  END IF;
  IF NOT is_old THEN
    RETURN false;
  END IF;
  -- A handler would turn the error into a wrong result, and OTHERS does not match a cancellation.
  GET DIAGNOSTICS frames = PG_CONTEXT;
  frames := array_to_string((string_to_array(frames, E'\n'))[2:], E'\n');
  is_handled := pgland_shadow.is_under_handler(frames);
  -- No handler catches the end of the session.
  IF pgland_shadow.is_under_cancellation_handler(frames, is_handled) THEN
    RAISE WARNING 'terminating the session, because a pgland landing replaced table % after its snapshot was taken', leaf
      USING DETAIL = 'An exception handler could catch any error.', HINT = 'Connect again, and retry the transaction.';
    PERFORM pg_terminate_backend(pg_backend_pid());
  END IF;
  RAISE 'could not serialize access due to a concurrent pgland landing'
    USING ERRCODE = CASE WHEN is_handled THEN 'query_canceled' ELSE 'serialization_failure' END,
    DETAIL = 'The table was replaced after this snapshot was taken.', HINT = 'The transaction might succeed if retried.';
END $$;

-- Compiles and plans what the guard runs after the swap of job. That takes a session about 3 ms, and all of them would do it at once.
-- The log's trigger calls this in one transaction of 100. Another isolation level could get a predicate lock or the guard's error.
CREATE OR REPLACE FUNCTION pgland_shadow.warm_guard(job bigint) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    PERFORM pgland_shadow.reject_old_snapshot(job, NULL, false), pgland_shadow.is_planning_client_query(), (SELECT transaction_id FROM pgland_shadow.jobs WHERE id = job);
  END IF;
  RETURN false;
EXCEPTION WHEN OTHERS THEN
  RETURN false; -- In a restored dump, the trigger's owner can lack the privileges.
END $$;

-- The swap renames the index of the gate to swapped_J. Until then, guard_J reads no table. In a restored dump the
-- gate has another OID, and guard_J uses nothing in this schema, which may be incomplete or inaccessible there.
CREATE OR REPLACE FUNCTION pgland_shadow.create_guard_function(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($sql$
    CREATE FUNCTION pgland_shadow.guard_%1$s(leaf regclass, is_scan boolean) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $body$BEGIN
      IF pg_catalog.strpos(%2$L::pg_catalog.oid::pg_catalog.regclass::pg_catalog.text, 'gate_%1$s') OPERATOR(pg_catalog.=) 0 THEN
        RETURN false;
      END IF;
      RETURN pg_catalog.to_regclass('pgland_shadow.swapped_%1$s') IS NOT NULL AND pgland_shadow.reject_old_snapshot(%1$s, leaf, is_scan);
    END$body$;
    GRANT EXECUTE ON FUNCTION pgland_shadow.guard_%1$s TO PUBLIC$sql$, job, ('pgland_shadow.gate_' || job)::regclass::oid);
END $$;

-- Creates the guard of leaf on the table holder. An INSERT plans no scan, and ON CONFLICT can read a row
-- without firing an AFTER trigger, so a BEFORE trigger also calls it. That runs in customers' transactions.
CREATE OR REPLACE FUNCTION pgland_shadow.create_guard(job bigint, leaf oid, holder regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('CREATE STATISTICS pgland_shadow.guard_%1$s_%2$s ON (pgland_shadow.guard_%1$s(%2$s::oid, true)) FROM %3$s;
                  ALTER STATISTICS pgland_shadow.guard_%1$s_%2$s SET STATISTICS 0', job, leaf, holder);
  EXECUTE format($sql$
    CREATE OR REPLACE FUNCTION pgland_shadow.guard_%1$s_%2$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $body$BEGIN
      IF pgland_shadow.guard_%1$s(%2$L::pg_catalog.regclass, false) THEN NULL; END IF;
      RETURN NEW;
    END$body$;
    REVOKE ALL ON FUNCTION pgland_shadow.guard_%1$s_%2$s FROM PUBLIC;
    CREATE TRIGGER guard_%2$s BEFORE INSERT ON %3$s FOR EACH ROW EXECUTE FUNCTION pgland_shadow.guard_%1$s_%2$s()$sql$, job, leaf, holder);
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.move_guard(guard_name text, target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  WITH moved AS (UPDATE pg_statistic_ext SET stxrelid = target WHERE stxname = guard_name::name AND stxnamespace = 'pgland_shadow'::regnamespace RETURNING oid)
  UPDATE pg_depend SET refobjid = target WHERE classid = 'pg_statistic_ext'::regclass AND objid = (TABLE moved) AND refclassid = 'pg_class'::regclass;
END $$;

-- A planner that has listed a statistics object fails if that is dropped, so the guard only moves away.
CREATE OR REPLACE FUNCTION pgland_shadow.detach_guard(job bigint, target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  guard_names name[] := ARRAY(SELECT stxname FROM pg_statistic_ext WHERE stxrelid = target AND stxnamespace = 'pgland_shadow'::regnamespace);
  own_name name := (SELECT name FROM unnest(guard_names) name WHERE split_part(name, '_', 2) = job::text);
BEGIN
  IF own_name IS NULL THEN
    RETURN; -- A job of an earlier schema version has no guard, and may have no gate.
  END IF;
  PERFORM pgland_shadow.move_guard(own_name, 'pgland_shadow.gate_' || job);
  -- A later job may rely on the same column.
  IF guard_names = ARRAY[own_name] THEN
    UPDATE pg_attribute SET attlen = 4 WHERE attrelid = target AND attisdropped AND attbyval AND attlen = 3;
  END IF;
END $$;

-- Raises an error if a command waits for the caller that the guard or a marker could fail.
-- The error's column is the command's keyword. A command that a marker would fail counts even if it is not in keywords.
CREATE OR REPLACE FUNCTION pgland_shadow.yield_to_commands(keywords text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  waiting record;
BEGIN
  SELECT pid, keyword INTO waiting
    FROM pg_stat_get_activity(NULL) activity, (
      SELECT unnest(keywords), NULL UNION ALL VALUES ('copy', 'AccessShareLock'), ('cluster', 'AccessExclusiveLock'), ('vacuum', 'AccessExclusiveLock')) listed (keyword, lock_mode)
    WHERE CASE WHEN wait_event = 'relation' AND starts_with(lower(left(ltrim(query, E' \t\r\n'), 8)), keyword) THEN pg_backend_pid() = ANY (pg_blocking_pids(pid))
      AND (lock_mode IS NULL OR EXISTS (SELECT FROM pg_locks l WHERE l.pid = activity.pid AND NOT granted AND mode = lock_mode)) END;
  IF FOUND THEN
    RAISE 'process % waits in % with a snapshot from before the swap', waiting.pid, upper(waiting.keyword)
      USING ERRCODE = 'lock_not_available', COLUMN = waiting.keyword;
  END IF;
END $$;

-- Describes an open transaction, at least min_age old, that has a predicate lock on a page or tuple of table_oids or of their indexes, and no
-- other lock on those tables. ROLLBACK TO SAVEPOINT leaves it so. A swap moves the rows, and later writers would not conflict with that lock.
-- A committed transaction's locks matter only to writers whose snapshots are older than the swap, and the guard rejects those.
CREATE OR REPLACE FUNCTION pgland_shadow.find_predicate_lock_holder(table_oids oid[], min_age interval) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation_oids oid[] := table_oids || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (table_oids));
  database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  -- This is faster than the grouping, and a swap runs it under its locks.
  IF NOT EXISTS (SELECT FROM pg_lock_status() WHERE mode = 'SIReadLock') THEN
    RETURN NULL;
  END IF;
  RETURN (
    SELECT format('%s has a predicate lock on %s', coalesce('the SERIALIZABLE transaction of process ' || pid, 'a prepared transaction'), relation::regclass)
    FROM (SELECT min(pid) AS pid, min(relation) FILTER (WHERE locktype IN ('page', 'tuple') AND mode = 'SIReadLock' AND relation = ANY (relation_oids)) AS relation
          FROM pg_locks WHERE granted AND (database = database_oid OR locktype IN ('virtualxid', 'transactionid')) GROUP BY virtualtransaction
          HAVING bool_or(locktype IN ('virtualxid', 'transactionid')) AND bool_or(mode <> 'SIReadLock' AND relation = ANY (table_oids)) IS NOT TRUE) holder
    WHERE CASE WHEN relation IS NULL THEN false WHEN pid IS NULL OR min_age = '0' THEN true
               ELSE (SELECT xact_start < now() - min_age FROM pg_stat_get_activity(holder.pid)) END LIMIT 1);
END $$;
