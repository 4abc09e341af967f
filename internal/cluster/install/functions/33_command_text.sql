-- Finds the tables of a DDL command before it runs.
--
-- PostgreSQL refuses SET UNLOGGED, and SET EXPRESSION of a virtual column, on a
-- published table. DROP INDEX CONCURRENTLY commits the loss of a replica identity long
-- before it ends, and UPDATE on a published table fails from then on. Such a table must
-- leave the publication first, but ddl_command_start is told nothing about the command.
-- So must a table that a dump adds to pgland's publication, after its triggers have enrolled it.
-- A table on which a command creates a copy of one of pgland's triggers must first lose those that it has.
--
-- These functions, except list_function_commands, run with the privileges of the command's user.

-- Returns the tokens from byte offset start to the next semicolon. Words are in lowercase,
-- identifiers keep their quotes, and comments are omitted. Every server encoding is a superset of ASCII.
--
-- start can lie in data, where each scan must be short. So the result is empty unless it begins
-- with ALTER TABLE, ALTER PUBLICATION, DROP INDEX or CREATE TRIGGER, and it ends where those words recur, which they do in no command.
CREATE OR REPLACE FUNCTION pgland.list_tokens(source bytea, start integer) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  word_bytes bytea := 'abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_$';
  backslash bytea := decode('5c', 'hex');
  tokens text[] := '{}';
  token text;
  index integer := start + 1;
  token_index integer;
  delimiter bytea;
  depth integer;
BEGIN
  WHILE substr(source, index, 1) NOT IN ('', ';') LOOP
    token_index := index;
    delimiter := substr(source, index, 1);
    index := index + 1;
    IF delimiter <= ' ' THEN
      CONTINUE;
    ELSIF substr(source, token_index, 2) = '--' THEN
      WHILE substr(source, index, 1) NOT IN ('', E'\n', E'\r') LOOP
        index := index + 1;
      END LOOP;
      CONTINUE;
    ELSIF substr(source, token_index, 2) = '/*' THEN
      index := index + 1;
      depth := 1;
      WHILE depth > 0 AND index <= length(source) LOOP
        depth := depth + CASE substr(source, index, 2) WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
        index := index + CASE WHEN substr(source, index, 2) IN ('/*', '*/') THEN 2 ELSE 1 END;
      END LOOP;
      CONTINUE;
    ELSIF delimiter IN ('''', '"', '$') THEN
      IF delimiter = '$' THEN
        index := index + position(delimiter IN substr(source, index, 1000));
        delimiter := substr(source, token_index, index - token_index);
      END IF;
      WHILE index <= length(source) LOOP
        IF substr(source, index, 2) = delimiter || delimiter OR token = 'e' AND delimiter = '''' AND substr(source, index, 1) = backslash THEN
          index := index + 1;
        ELSE
          EXIT WHEN substr(source, index, length(delimiter)) = delimiter;
        END IF;
        index := index + 1;
      END LOOP;
      index := index + length(delimiter);
    ELSIF position(delimiter IN word_bytes) > 0 OR delimiter > '~' THEN
      WHILE index <= length(source) AND (position(substr(source, index, 1) IN word_bytes) > 0 OR substr(source, index, 1) > '~') LOOP
        index := index + 1;
      END LOOP;
    END IF;
    token := convert_from(substr(source, token_index, index - token_index), getdatabaseencoding());
    token := CASE WHEN delimiter IN ('''', '"') THEN token ELSE lower(token COLLATE "C") END;
    tokens := array_append(tokens, token);
    IF cardinality(tokens) <= 2 AND tokens NOT IN ('{alter}', '{alter, table}', '{alter, publication}', '{drop}', '{drop, index}', '{create}', '{create, trigger}') THEN
      RETURN '{}';
    END IF;
    EXIT WHEN cardinality(tokens) > 2 AND token = tokens[2] AND tokens[cardinality(tokens) - 1] = tokens[1];
  END LOOP;
  RETURN tokens;
END $$;

-- Returns the qualified name that follows any IF EXISTS, ONLY and parenthesis at the start of tokens.
CREATE OR REPLACE FUNCTION pgland.parse_relation_name(tokens text[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF tokens[1:2] = '{if, exists}' THEN
    RETURN pgland.parse_relation_name(tokens[3:]);
  ELSIF tokens[1] IN ('only', '(') THEN
    RETURN pgland.parse_relation_name(tokens[2:]);
  ELSIF tokens[1:2] = '{u, &}' AND tokens[4] = 'uescape' THEN
    RETURN pgland.parse_relation_name(unistr(replace(replace(tokens[3], E'\\', E'\\\\'), substr(tokens[5], 2, 1), E'\\')) || tokens[6:]);
  ELSIF tokens[1:2] = '{u, &}' THEN
    RETURN pgland.parse_relation_name(unistr(tokens[3]) || tokens[4:]);
  END IF;
  RETURN tokens[1] || CASE WHEN tokens[2] = '.' THEN '.' || pgland.parse_relation_name(tokens[3:]) ELSE '' END;
EXCEPTION WHEN syntax_error OR data_exception THEN
  RETURN NULL; -- The text was not a command.
END $$;

-- Returns an object with the kind and the relation's name for each such command in
-- source. A command can be quoted in an error context, so each occurrence of keyword is tried.
CREATE OR REPLACE FUNCTION pgland.list_unpublishing_commands(source text, keyword text) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  lowercase_source text := lower(source COLLATE "C");
  source_bytes bytea;
BEGIN
  IF lowercase_source LIKE ANY (CASE keyword WHEN 'create' THEN '{%trigger pgland_%}'::text[]
    ELSE '{%unlogged%, %expression%, %concurrently%, %publication pgland_key%}' END) IS NOT TRUE
  THEN
    RETURN '[]';
  END IF;
  source_bytes := convert_to(source, getdatabaseencoding());
  RETURN (
    WITH commands AS MATERIALIZED (
      SELECT pgland.list_tokens(source_bytes, (sum(octet_length(part) + length(keyword)) OVER (ORDER BY position))::integer - length(keyword)) AS tokens
      FROM string_to_table(lowercase_source, keyword) WITH ORDINALITY parts (part, position))
    SELECT coalesce(jsonb_agg(jsonb_build_object('kind', kind, 'name', pgland.parse_relation_name(tokens[name_index:name_index + 30]))), '[]')
    FROM commands, LATERAL (VALUES ('table', 'alter table % set unlogged%', 3), ('tree', 'alter table % set expression %', 3),
      ('index', 'drop index concurrently %', 4), ('table', 'alter publication pgland_key% add table only %', 6),
      ('table', 'create trigger pgland_% on % pgland . capture_row %', array_position(tokens, 'on') + 1)) kinds (kind, pattern, name_index)
    WHERE array_to_string(tokens, ' ') LIKE pattern);
END $$;

-- An error context names a SQL function, but does not quote its statement. This is list_unpublishing_commands for the
-- bodies of those functions. An administrator can hide bodies, so it then reads only those that the session could run.
CREATE OR REPLACE FUNCTION pgland.list_function_commands(context text, keyword text) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(command), '[]') FROM pg_proc, jsonb_array_elements(pgland.list_unpublishing_commands(prosrc, keyword)) command
    WHERE oid >= 16384 AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') AND strpos(context, proname) > 0
      AND (has_table_privilege(session_user, 'pg_proc', 'SELECT') OR has_function_privilege(session_user, oid, 'EXECUTE') OR pg_has_role(session_user, proowner, 'MEMBER')));
END $$;

-- list_unpublishing_commands for every text that the current command can be part of.
CREATE OR REPLACE FUNCTION pgland.list_current_commands(command_tag text, context text) RETURNS TABLE (kind text, name text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  keyword text := lower(split_part(command_tag, ' ', 1) COLLATE "C");
  -- One query can have thousands of commands, so it is scanned once in each transaction.
  cache_key text := keyword || coalesce(hashtextextended(current_query() COLLATE "C", 0), 0);
  commands jsonb := nullif(current_setting('pgland.scanned_query', true), '')::jsonb -> cache_key;
BEGIN
  IF commands IS NULL THEN
    commands := pgland.list_unpublishing_commands(current_query(), keyword);
    EXECUTE format('SET LOCAL pgland.scanned_query = %L', jsonb_build_object(cache_key, commands));
  END IF;
  commands := commands || pgland.list_unpublishing_commands(context, keyword);
  IF strpos(context, E'\n') > 0 THEN
    commands := commands || pgland.list_function_commands(context, keyword);
  END IF;
  RETURN QUERY SELECT DISTINCT * FROM jsonb_to_recordset(commands) command (kind text, name text);
END $$;

-- Returns the tables that a command of this kind on target must unpublish. An owner has
-- every grant option, and that test does not depend on the transaction's snapshot.
CREATE OR REPLACE FUNCTION pgland.list_command_tables(kind text, target regclass) RETURNS oid[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT oid FROM unnest(CASE kind
    WHEN 'table' THEN ARRAY[target::oid]
    WHEN 'tree' THEN pgland.list_descendants(target)
    ELSE ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = target AND indisreplident) END) oid
  WHERE has_table_privilege(oid, 'TRIGGER WITH GRANT OPTION'));

-- True in a script of pg_dump, which creates pgland's triggers itself. It turns off check_function_bodies and row_security. With --enable-row-security,
-- it sets the second to on, as a migration can, and also sets xmloption. A schema step never restores a dump.
CREATE OR REPLACE FUNCTION pgland.is_restoring_dump() RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('check_function_bodies')::boolean OR starts_with(current_setting('backtrace_functions'), 'pgland_schema_') THEN
    RETURN false; -- The query of pg_settings would keep its lock until the commit.
  END IF;
  RETURN NOT current_setting('row_security')::boolean OR (SELECT bool_and(source = 'session') FROM pg_settings WHERE name IN ('row_security', 'xmloption'));
END $$;

-- Does the work of find_command_tables, in handle_ddl_event, for a user who cannot call pgland's functions.
-- caller has the name of that user, and then the schemas of its search path.
CREATE OR REPLACE FUNCTION pgland.resolve_command_tables(command_tag text, context text, caller name[]) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command record;
  target regclass;
  tables oid[] := '{}';
BEGIN
  FOR command IN SELECT * FROM pgland.list_current_commands(command_tag, context) LOOP
    BEGIN
      target := CASE WHEN cardinality(parse_ident(command.name)) > 1 THEN to_regclass(command.name) ELSE (
        SELECT relation FROM unnest(caller[2:]) WITH ORDINALITY path (schema_name, position), to_regclass(format('%I.%s', schema_name, command.name)) relation
        WHERE relation IS NOT NULL ORDER BY position LIMIT 1) END;
      tables := tables || ARRAY(
        SELECT oid FROM unnest(pgland.list_command_tables(command.kind, target)) oid WHERE has_table_privilege(caller[1], oid, 'TRIGGER WITH GRANT OPTION'));
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported OR invalid_parameter_value THEN
      NULL; -- The command fails in the same way, if it runs.
    END;
  END LOOP;
  RETURN tables;
END $$;

-- Sets pgland.command_tables for handle_ddl_event, whose trigger has a later name. There
-- is no SET clause and no SECURITY DEFINER, because both would change what a name means.
CREATE OR REPLACE FUNCTION pgland.find_command_tables() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
  command pg_catalog.record;
  tables pg_catalog.oid[] := '{}';
BEGIN
  IF pg_catalog.current_setting('pgland.is_enrolling', true) OPERATOR(pg_catalog.=) 'on' THEN
    RETURN;
  ELSIF NOT pg_catalog.has_schema_privilege('pgland', 'USAGE') THEN
    -- After a restore without privileges, the user cannot call the functions below until `pgland init` has run.
    EXECUTE pg_catalog.format('SET LOCAL pgland.command_tables = %L', pg_catalog.concat('caller ', pg_catalog.array_prepend(current_user, pg_catalog.current_schemas(true))));
    RETURN;
  ELSIF TG_TAG OPERATOR(pg_catalog.=) 'CREATE TRIGGER' THEN
    IF pgland.is_restoring_dump() THEN
      SET LOCAL pgland.command_tables = '{}';
      RETURN;
    END IF;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  FOR command IN SELECT * FROM pgland.list_current_commands(TG_TAG, context) LOOP
    BEGIN
      tables := pg_catalog.array_cat(tables, pgland.list_command_tables(command.kind, pg_catalog.to_regclass(command.name)));
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported THEN
      NULL; -- The command fails in the same way, if it runs.
    END;
  END LOOP;
  EXECUTE pg_catalog.format('SET LOCAL pgland.command_tables = %L', tables);
END $$;

CREATE EVENT TRIGGER pgland_ddl_names ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'ALTER PUBLICATION', 'DROP INDEX', 'CREATE TRIGGER')
EXECUTE FUNCTION pgland.find_command_tables();
ALTER EVENT TRIGGER pgland_ddl_names ENABLE ALWAYS;
