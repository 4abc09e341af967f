-- PostgreSQL records no dependency for a function whose body is a string. For policies and declarations, such a
-- function uses every object whose name is a word of that string, also in a literal or a comment, and in any schema.

-- Returns the words of source as written and in lower case, and the contents of its pairs of double quotes.
CREATE OR REPLACE FUNCTION pgland.list_source_words(source text) RETURNS name[] LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- This replaces every ASCII character that an unquoted name cannot contain. A dollar sign can be part of a name or of a quote.
  spaced text COLLATE "C" := regexp_replace(source COLLATE "C", E'[\t-\r!-#%-/:-@[-^`{-~]+', ' ', 'g');
BEGIN
  IF strpos(spaced, '$') > 0 THEN
    spaced := spaced || ' ' || replace(spaced, '$', ' ');
  END IF;
  RETURN array_remove(string_to_array(concat_ws(' ', spaced, nullif(lower(spaced), spaced)), ' ') || string_to_array(source, '"'), '')::name[];
END $$;

-- Returns the tables whose columns, triggers, indexes, defaults, constraints, rules or policies can use one of the given objects, at any depth.
-- names has the names of those objects and of new functions, relations and types. Dynamic SQL and a language that is not analyzed can call any of function_oids.
CREATE OR REPLACE FUNCTION pgland.list_dependent_tables(function_oids oid[], type_oids oid[], view_oids oid[], names name[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE code AS MATERIALIZED (
      SELECT p.oid, lanname, prosrc, pgland.list_source_words(prosrc) AS words
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
      WHERE pgland.is_user_schema(nspname) AND lanname NOT IN ('c', 'internal')),
    named_uses (class_oid, object_oid, user_oid) AS MATERIALIZED (
      SELECT DISTINCT class_oid, object_oid, user_oid FROM (SELECT oid, unnest(words) FROM code) uses (user_oid, name) JOIN (
        SELECT tableoid, oid, proname FROM pg_proc WHERE oid >= 16384 AND prorettype <> 'trigger'::regtype
        UNION ALL SELECT tableoid, oid, relname FROM pg_class WHERE oid >= 16384 AND relkind IN ('v', 'c')
        UNION ALL SELECT tableoid, oid, typname FROM pg_type WHERE oid >= 16384 AND typtype = 'd') used (class_oid, object_oid, name) USING (name)),
    dependents (class_oid, object_oid) AS (
      SELECT 'pg_proc'::regclass::oid, unnest(function_oids)
      UNION SELECT 'pg_type'::regclass, unnest(type_oids)
      UNION SELECT 'pg_class'::regclass, unnest(view_oids)
      UNION SELECT 'pg_proc'::regclass, oid FROM code WHERE words && names OR (lanname NOT IN ('sql', 'plpgsql') OR 'execute' = ANY (words))
        AND EXISTS (SELECT FROM pg_proc WHERE oid = ANY (function_oids) AND prorettype <> 'trigger'::regtype)
      UNION
      SELECT edges.* FROM dependents d, LATERAL (
        -- A change that reaches a table ends there, except for the columns that have its row type.
        SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (d.class_oid, d.object_oid)
          AND NOT EXISTS (SELECT FROM pg_class WHERE d.class_oid = 'pg_class'::regclass AND oid = d.object_oid AND relkind IN ('r', 'p'))
        UNION ALL
        -- These are the objects that own a trigger, an index, a default, a constraint, a rule or a policy, and the composite type of a column.
        SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (d.class_oid, d.object_oid) AND deptype IN ('a', 'i', 'P')
          AND classid NOT IN ('pg_type'::regclass, 'pg_proc'::regclass)
        UNION ALL
        SELECT 'pg_class'::regclass, attrelid FROM pg_class c JOIN pg_attribute ON atttypid = c.reltype
        WHERE d.class_oid = 'pg_class'::regclass AND c.oid = d.object_oid AND relkind IN ('r', 'p')
        UNION ALL
        SELECT 'pg_proc'::regclass, user_oid FROM named_uses u WHERE (u.class_oid, u.object_oid) = (d.class_oid, d.object_oid)
        UNION ALL
        -- Code can read a column of a changed type without naming that type.
        SELECT readers.* FROM pg_depend typed JOIN pg_class c ON c.oid = typed.objid, LATERAL (
          SELECT 'pg_proc'::regclass::oid, code.oid FROM code WHERE relname = ANY (words)
          UNION ALL
          SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND refobjsubid = typed.objsubid) readers
        WHERE d.class_oid = 'pg_type'::regclass AND (typed.refclassid, typed.refobjid) = (d.class_oid, d.object_oid)
          AND typed.classid = 'pg_class'::regclass AND typed.objsubid > 0
        UNION ALL
        SELECT 'pg_proc'::regclass, code.oid FROM pg_operator o, code
        WHERE d.class_oid = 'pg_operator'::regclass AND o.oid = d.object_oid AND strpos(prosrc, oprname::text COLLATE "C") > 0) edges)
    SELECT oid FROM pg_class WHERE relkind IN ('r', 'p') AND oid IN (SELECT object_oid FROM dependents WHERE class_oid = 'pg_class'::regclass));
END $$;

-- Describes each function of the application that function_oid can call by name, at any depth. It ignores the replacements of pgland.replace_functions.
CREATE OR REPLACE FUNCTION pgland.describe_called_functions(function_oid oid) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  found_oids oid[] := ARRAY[function_oid];
  descriptions text[] := '{}';
  caller record;
  words name[];
BEGIN
  WHILE cardinality(descriptions) < cardinality(found_oids) LOOP
    SELECT p.oid, p.proconfig, p.provolatile, p.proisstrict, coalesce(original.prosecdef, p.prosecdef) AS is_definer,
        concat(coalesce(original.prosrc, p.prosrc), ' ', pg_get_function_sqlbody(p.oid), ' ', pg_get_function_arguments(p.oid)) AS source
      INTO caller FROM pg_proc p
      LEFT JOIN pg_proc original ON original.proname = ('pgland_original_' || p.oid)::name AND original.pronamespace = 'pgland'::regnamespace
      WHERE p.oid = found_oids[cardinality(descriptions) + 1];
    descriptions := descriptions || concat_ws(' ', caller.oid::regprocedure, caller.proconfig, caller.provolatile, caller.proisstrict, caller.is_definer, caller.source);
    words := pgland.list_source_words(caller.source);
    found_oids := found_oids || ARRAY(
      SELECT p.oid FROM pg_proc p
      WHERE proname = ANY (words) AND p.oid::bigint >= 16384 AND p.oid <> ALL (found_oids) AND prorettype <> 'trigger'::regtype
        AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = pronamespace))
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'));
  END LOOP;
  RETURN ARRAY(SELECT description FROM unnest(descriptions[2:]) description ORDER BY description COLLATE "C");
END $$;

CREATE OR REPLACE FUNCTION pgland.list_named_objects(names name[]) RETURNS TABLE (class_oid oid, object_oid oid, identity text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
  RETURN QUERY SELECT catalog_oid, oid, pgland.escape_text(concat(catalog_oid::regclass, ' ', (pg_identify_object(catalog_oid, oid, 0)).identity)) FROM (
    SELECT tableoid, oid FROM pg_proc WHERE proname = ANY (names)
    UNION ALL SELECT tableoid, oid FROM pg_type WHERE typname = ANY (names)
    UNION ALL SELECT tableoid, oid FROM pg_class WHERE relname = ANY (names) AND relkind = 'v') objects (catalog_oid, oid);
END $$;

-- Returns the names under which policies count table_oids: those of their roots, and of the tables from which they inherit.
CREATE OR REPLACE FUNCTION pgland.list_counted_names(table_oids oid[]) RETURNS text[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE changed (oid) AS (SELECT unnest(table_oids) UNION SELECT inhparent FROM changed JOIN pg_inherits ON inhrelid = changed.oid)
    SELECT pgland.format_table_name(nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p') AND c.oid IN (SELECT coalesce(pg_partition_root(oid), oid) FROM changed));
END $$;

-- list_dependent_tables for the objects with the given results of list_named_objects.
CREATE OR REPLACE FUNCTION pgland.list_affected_tables(identities text[], names name[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT pgland.list_dependent_tables(array_agg(object_oid) FILTER (WHERE class_oid = 'pg_proc'::regclass),
      array_agg(object_oid) FILTER (WHERE class_oid = 'pg_type'::regclass), array_agg(object_oid) FILTER (WHERE class_oid = 'pg_class'::regclass), names)
    FROM pgland.list_named_objects(names) WHERE identity = ANY (identities));
END $$;

-- Returns the descendants of the tables with the given quoted names.
CREATE OR REPLACE FUNCTION pgland.list_inheriting_tables(table_names text[]) RETURNS oid[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE descendants (oid) AS (
      SELECT inhrelid FROM unnest(table_names) name JOIN pg_inherits ON inhparent = to_regclass(name)
      UNION SELECT inhrelid FROM descendants JOIN pg_inherits ON inhparent = oid)
    TABLE descendants);
END $$;

-- Returns a table of list_affected_tables, or a descendant of altered_tables outside inheriting_tables, that the report of a migration
-- lacks, if that has a window, or a requirement which the migration does not match.
-- proposal is the migration or one of its parts. Only the service role and a schema session get a result.
CREATE OR REPLACE FUNCTION pgland.find_unreviewed_table(secret text, proposal text, identities text[], names name[], altered_tables text[], inheriting_tables text[]) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  migration text := (SELECT coalesce(series_id, id) FROM pgland.proposals WHERE id = proposal);
  reported_names text[] := ARRAY(SELECT target FROM pgland.list_rehearsed_counts(migration) WHERE kind NOT IN ('effects', 'advanced_sequence'));
  covered_names text[];
  reached_oids oid[];
BEGIN
  IF session_user <> 'pgland' THEN
    PERFORM pgland.require_schema_secret(secret);
  END IF;
  covered_names := ARRAY(
    SELECT unnest(pgland.add_current_names(tables, table_oids)) FROM pgland.approval_requirements
    WHERE min_rows = 0 AND name NOT IN (SELECT name FROM pgland.list_matching_requirements(migration))
    UNION SELECT unnest(pgland.add_current_names(tables, table_oids)) FROM pgland.landing_windows
    -- A window for '*' applies already, unless another one takes its place for the reported tables.
    WHERE EXISTS (SELECT FROM pgland.landing_windows WHERE tables <> '{*}')
    EXCEPT SELECT unnest(reported_names));
  IF covered_names = '{}' THEN
    RETURN NULL;
  END IF;
  reached_oids := ARRAY(SELECT unnest(pgland.list_inheriting_tables(altered_tables)) EXCEPT SELECT to_regclass(unnest(inheriting_tables))::oid);
  IF names <> '{}' THEN
    reached_oids := reached_oids || pgland.list_affected_tables(identities, names);
  END IF;
  RETURN (SELECT min(name) FROM unnest(pgland.list_counted_names(reached_oids)) name
          WHERE covered_names && ARRAY[name, '*'] AND name <> ALL (reported_names));
END $$;
