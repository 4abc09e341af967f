-- Administrators' declarations about tables, columns, functions, login triggers and publications.
--
--   1. A declaration is in effect only while its object has the stored OID, name and definition digest.
--   2. A restore changes OIDs, so `pgland init` then binds each declaration to the object with its name and digest.
--      PostgreSQL can print a definition differently once it has parsed its own output, so that form has a second digest.
--   3. The leader clears the OID of a declaration that is no longer in effect, and step 2 skips those.

-- Returns the objects of object_type that a declaration can name. It has no SET clause, so that the planner inlines it.
CREATE OR REPLACE FUNCTION pgland.list_declarable_objects(object_type text)
RETURNS TABLE (object_oid oid, column_number smallint, object_name text, name_parts name[], function_oid oid) LANGUAGE sql STABLE AS $$
  SELECT c.oid, 0::smallint, format('%I.%I', nspname, relname) || CASE object_type WHEN 'column' THEN '.*' ELSE '' END, ARRAY[nspname, relname], NULL::oid
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE object_type IN ('table', 'column') AND relkind IN ('r', 'p') AND NOT relispartition AND pgland.is_user_schema(nspname)
  UNION ALL
  SELECT c.oid, attnum, format('%I.%I.%I', nspname, relname, attname), ARRAY[nspname, relname, attname], NULL::oid
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
  WHERE object_type = 'column' AND relkind IN ('r', 'p') AND NOT relispartition AND pgland.is_user_schema(nspname)
  UNION ALL
  SELECT t.oid, 0::smallint, format('%I.%I.%I', nspname, relname, tgname), ARRAY[nspname, relname, tgname], tgfoid
  FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE object_type = 'trigger' AND relkind IN ('r', 'p') AND NOT relispartition AND pgland.is_user_schema(nspname)
    AND NOT tgisinternal AND NOT starts_with(tgname, 'pgland_')
  UNION ALL
  SELECT p.oid, 0::smallint, (pg_identify_object('pg_proc'::regclass, p.oid, 0)).identity, ARRAY[nspname, proname], p.oid
  FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE object_type = 'function' AND prokind <> 'a'
  UNION ALL
  SELECT oid, 0::smallint, quote_ident(evtname), ARRAY[evtname], evtfoid
  FROM pg_event_trigger WHERE object_type = 'login trigger' AND evtevent = 'login'
  UNION ALL
  SELECT oid, 0::smallint, quote_ident(pubname), ARRAY[pubname], NULL::oid
  FROM pg_publication WHERE object_type = 'publication' AND pubname NOT IN ('pgland_keyed', 'pgland_keyless')
$$;

-- Covers a function, those that it calls and, unless trigger_oid is NULL, its trigger. Returns an empty value if function_oid is NULL.
-- With is_earlier_format it covers only the function. The settings fix how the constants in a definition are printed.
CREATE OR REPLACE FUNCTION pgland.compute_definition_digest(function_oid oid, trigger_oid oid DEFAULT NULL, is_earlier_format boolean DEFAULT false) RETURNS bytea
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' SET extra_float_digits = 1 SET bytea_output = 'hex' AS $$
DECLARE
  definition text := pg_get_functiondef(function_oid);
BEGIN
  IF definition IS NOT NULL AND NOT is_earlier_format THEN
    definition := ROW(definition, pg_get_triggerdef(trigger_oid), pgland.describe_called_functions(function_oid))::text;
  END IF;
  RETURN coalesce(sha256(convert_to(definition, getdatabaseencoding())), '');
END $$;

-- True if the object has no constant whose input can run the check of a domain.
CREATE OR REPLACE FUNCTION pgland.can_reparse_object(class_oid oid, object_oid oid) RETURNS boolean LANGUAGE sql STABLE
RETURN NOT EXISTS (
  SELECT FROM pg_depend JOIN pg_type used ON used.oid = refobjid LEFT JOIN pg_type element ON element.oid = used.typelem
  WHERE (classid, objid, refclassid) = (class_oid, object_oid, 'pg_type'::regclass) AND (used.typtype NOT IN ('b', 'e', 'd') OR element.typtype NOT IN ('b', 'e')));

-- Returns what compute_definition_digest would after the restore of a dump, or NULL if that is unknown. It has the same settings.
-- It creates the definitions again in a subtransaction that it rolls back, and the trigger on a temporary table, so that no writer waits.
CREATE OR REPLACE FUNCTION pgland.compute_restored_digest(function_oid oid, trigger_oid oid) RETURNS bytea
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' SET extra_float_digits = 1 SET bytea_output = 'hex'
SET event_triggers = off SET check_function_bodies = off SET lock_timeout = '5s' AS $$
DECLARE
  copy_clause constant text := ' ON pg_temp.pgland_reparsed ';
  called text[] := pgland.describe_called_functions(function_oid);
  trigger_text text := pg_get_triggerdef(trigger_oid);
  target regclass := (SELECT tgrelid FROM pg_trigger WHERE oid = trigger_oid AND tgqual IS NOT NULL AND pgland.can_reparse_object(tableoid, oid));
  table_clause text := format(' ON %s ', target);
  definition text;
  digest bytea;
BEGIN
  FOR definition IN
    SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL AND pgland.can_reparse_object(tableoid, oid)
      AND (oid = function_oid OR EXISTS (SELECT FROM unnest(called) description WHERE starts_with(description, oid::regprocedure || ' ')))
  LOOP
    EXECUTE definition;
  END LOOP;
  IF target IS NOT NULL THEN
    BEGIN
      EXECUTE format('CREATE TEMPORARY TABLE pgland_reparsed (LIKE %s)', target);
      EXECUTE overlay(trigger_text PLACING copy_clause FROM strpos(trigger_text, table_clause) FOR length(table_clause));
      definition := (SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = to_regclass('pg_temp.pgland_reparsed'));
      trigger_text := left(trigger_text, strpos(trigger_text, table_clause) - 1) || table_clause
        || substr(definition, strpos(trigger_text, table_clause) + length(copy_clause));
    EXCEPTION WHEN undefined_function THEN
      NULL; -- The condition passes a whole row to a function.
    END;
  END IF;
  digest := sha256(convert_to(ROW(pg_get_functiondef(function_oid), trigger_text, pgland.describe_called_functions(function_oid))::text, getdatabaseencoding()));
  RAISE 'roll back';
EXCEPTION WHEN OTHERS THEN
  RETURN digest;
END $$;

CREATE OR REPLACE FUNCTION pgland.set_restored_digest() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  trigger_oid oid := CASE NEW.object_type WHEN 'trigger' THEN NEW.object_oid END;
  function_oid oid := (SELECT o.function_oid FROM pgland.list_declarable_objects(NEW.object_type) o WHERE o.object_oid = NEW.object_oid);
  digest bytea;
BEGIN
  -- The definition must be the declared one before and after.
  IF pgland.compute_definition_digest(function_oid, trigger_oid) = NEW.definition_digest THEN
    digest := pgland.compute_restored_digest(function_oid, trigger_oid);
  END IF;
  NEW.restored_digest := CASE WHEN pgland.compute_definition_digest(function_oid, trigger_oid) = NEW.definition_digest THEN digest END;
  RETURN NEW;
END $$;

CREATE TRIGGER set_restored_digest BEFORE INSERT OR UPDATE OF definition_digest ON pgland.declarations FOR EACH ROW
  WHEN (NEW.definition_digest <> '' AND NEW.object_oid IS NOT NULL) EXECUTE FUNCTION pgland.set_restored_digest();

-- Returns the declarations that are in effect. Every role can call it, because it returns only names from the catalog.
-- only_kind and only_oid, unless they have their defaults, save the computation of other declarations' digests.
CREATE OR REPLACE FUNCTION pgland.list_declarations(only_kind text DEFAULT '', only_oid oid DEFAULT 0)
RETURNS TABLE (kind text, object_name text, object_oid oid, table_name text, column_name text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.declarations) THEN
    RETURN QUERY SELECT d.kind, d.object_name, d.object_oid,
        CASE WHEN d.object_type IN ('table', 'column') THEN pgland.format_table_name(o.name_parts[1], o.name_parts[2]) END, o.name_parts[3]::text
      FROM pgland.declarations d, LATERAL (
        SELECT * FROM pgland.list_declarable_objects(d.object_type) c WHERE c.object_oid = d.object_oid AND c.column_number = d.column_number OFFSET 0) o
      WHERE only_kind IN ('', d.kind) AND only_oid IN (0, d.object_oid) AND o.object_name = d.object_name
        AND pgland.compute_definition_digest(o.function_oid, CASE d.object_type WHEN 'trigger' THEN o.object_oid END) IN (d.definition_digest, d.restored_digest);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland.expire_declarations() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pgland.declarations SET object_oid = NULL
  WHERE object_oid IS NOT NULL AND (kind, object_name) NOT IN (SELECT kind, object_name FROM pgland.list_declarations())
    AND (SELECT pgland.find_restore_cause()) IS NULL;
END $$;

-- Runs in the transaction that drops or alters table_oids. A table or a column has no digest, so a dump
-- that precedes expire_declarations would give its declaration to another one with that name.
CREATE OR REPLACE FUNCTION pgland.expire_table_declarations(table_oids oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
  IF EXISTS (SELECT FROM pgland.declarations WHERE object_type IN ('table', 'column') AND object_oid = ANY (table_oids)) AND NOT pgland.has_foreign_oids() THEN
    UPDATE pgland.declarations d SET object_oid = NULL
    WHERE object_type IN ('table', 'column') AND object_oid = ANY (table_oids)
      AND NOT EXISTS (SELECT FROM pgland.list_declarations(d.kind, d.object_oid) effective WHERE effective.object_name = d.object_name);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland.rebind_declarations() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
  UPDATE pgland.declarations d SET object_oid = o.object_oid, column_number = o.column_number
  FROM (SELECT DISTINCT object_type FROM pgland.declarations) t, pgland.list_declarable_objects(t.object_type) o
  WHERE d.object_oid IS NOT NULL AND d.object_type = t.object_type AND d.object_name = o.object_name
$$;

-- A landing that has read a declaration verifies the versions of its objects when it commits.
-- pgland_shadow.verify_copies and each login test the other types of object again.
CREATE OR REPLACE FUNCTION pgland.record_declaration_removal() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland.record_schema_change(ARRAY(
    SELECT relid::oid FROM pg_partition_tree(target) WHERE OLD.object_type <> 'function' UNION SELECT target))
  FROM coalesce((SELECT tgrelid FROM pg_trigger WHERE OLD.object_type = 'trigger' AND oid = OLD.object_oid), OLD.object_oid) target;
  RETURN NULL;
END $$;

CREATE TRIGGER record_removal AFTER DELETE ON pgland.declarations FOR EACH ROW
  WHEN (OLD.object_oid IS NOT NULL AND OLD.object_type IN ('table', 'column', 'trigger', 'function')) EXECUTE FUNCTION pgland.record_declaration_removal();

-- The declarations that an earlier version stored. They are found by name, because a restore can have changed the OIDs.
UPDATE pgland.declarations d SET definition_digest = pgland.compute_definition_digest(o.function_oid, CASE d.object_type WHEN 'trigger' THEN o.object_oid END)
FROM (SELECT DISTINCT object_type FROM pgland.declarations WHERE definition_digest <> '') t, pgland.list_declarable_objects(t.object_type) o
WHERE d.object_oid IS NOT NULL AND d.object_type = t.object_type AND d.object_name = o.object_name
  AND d.definition_digest = CASE WHEN d.object_name = o.object_name THEN pgland.compute_definition_digest(o.function_oid, NULL, true) END;
