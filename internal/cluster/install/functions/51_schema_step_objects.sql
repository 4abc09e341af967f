-- The objects on which a schema step depends, and those that an unfinished step has built.

-- The form of a marker is pgland_PROPOSAL_STATEMENT_BUILD.
CREATE OR REPLACE FUNCTION pgland.is_step_marker(marker text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN marker COLLATE "C" ~ '^pgland_[[:alnum:]_]+_[0-9]+_[0-9]+$';

-- Returns the indexes and constraints of steps that have not committed. An index has its marker as its name, and a constraint as its comment.
CREATE OR REPLACE FUNCTION pgland.list_step_builds()
RETURNS TABLE (marker text, object_oid oid, object_name text, table_oid oid, table_name text, referenced_table_name text, is_index boolean, is_valid boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN QUERY
    SELECT relname::text, oid, oid::regclass::text, indrelid, indrelid::regclass::text, NULL, true, indisvalid FROM pg_class JOIN pg_index ON indexrelid = oid
    WHERE relname >= 'pgland_' AND relname < 'pgland`' AND pgland.is_step_marker(relname) AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace))
    UNION ALL
    SELECT description, oid, conname::text, conrelid, conrelid::regclass::text, nullif(confrelid, 0)::regclass::text, false, convalidated
    FROM pg_description JOIN pg_constraint ON oid = objoid
    WHERE objoid >= 16384 AND classoid = 'pg_constraint'::regclass AND conrelid <> 0 AND pgland.is_step_marker(description);
END $$;

-- Returns tables with their ancestors and descendants.
CREATE OR REPLACE FUNCTION pgland.list_inheritance_family(tables oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE ancestors (oid) AS (SELECT unnest(tables) UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid),
    descendants (oid) AS (SELECT unnest(tables) UNION SELECT inhrelid FROM descendants JOIN pg_inherits ON inhparent = oid)
    TABLE ancestors UNION TABLE descendants);
END $$;

-- Describes each object that one of names can denote, as `identity: digest`. The result has no OID, and nothing of list_step_builds.
--
-- For complete_names, it adds the unnamed columns, indexes, constraints, ancestors and descendants of a table, and the dependents of a function.
CREATE OR REPLACE FUNCTION pgland.describe_step_dependencies(search_schemas name[], names name[], complete_names name[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET quote_all_identifiers = off SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' SET extra_float_digits = 1 SET bytea_output = 'hex' AS $$
DECLARE
  schema_oids oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE nspname = ANY (search_schemas || names) AND pgland.is_user_schema(nspname));
  complete_oids oid[] := pgland.list_inheritance_family(ARRAY(SELECT oid FROM pg_class WHERE relname = ANY (complete_names) AND relnamespace = ANY (schema_oids)));
  relation_oids oid[] := complete_oids || ARRAY(
    SELECT oid FROM pg_class WHERE relname = ANY (names) AND relnamespace = ANY (schema_oids) UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (complete_oids));
  build_oids oid[] := ARRAY(SELECT object_oid FROM pgland.list_step_builds());
BEGIN
  RETURN ARRAY(
    SELECT pgland.escape_text(identity) || ': ' || left(encode(sha256(textsend(definition)), 'hex'), 16) FROM (
      SELECT 'the search path', array_to_string(ARRAY(SELECT nspname FROM unnest(search_schemas) nspname WHERE NOT starts_with(nspname, 'pg_temp')), ',')
      UNION ALL
      SELECT oid::regclass::text, concat_ws(' ', relkind, CASE WHEN relkind IN ('i', 'I') THEN pg_get_indexdef(oid) WHEN relkind = 'v' THEN pg_get_viewdef(oid) END,
        (SELECT indisvalid FROM pg_index WHERE indexrelid = c.oid), ARRAY(SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno))
      FROM pg_class c WHERE oid = ANY (relation_oids) AND oid <> ALL (build_oids)
      UNION ALL
      SELECT format('the column %s.%I', attrelid::regclass, attname),
        concat_ws(' ', format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid))
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = ANY (relation_oids) AND relkind NOT IN ('i', 'I') AND attnum > 0 AND NOT attisdropped AND (attrelid = ANY (complete_oids) OR attname = ANY (names))
      UNION ALL
      -- A step's own validation removes NOT VALID.
      SELECT format('the constraint %I of %s', conname, conrelid::regclass), replace(pg_get_constraintdef(oid), ' NOT VALID', '')
      FROM pg_constraint WHERE conrelid = ANY (relation_oids) AND conislocal AND oid <> ALL (build_oids) AND (conrelid = ANY (complete_oids) OR conname = ANY (names))
      UNION ALL
      SELECT format('the trigger %I of %s', tgname, tgrelid::regclass), concat_ws(' ', pg_get_triggerdef(oid), tgenabled)
      FROM pg_trigger WHERE tgrelid = ANY (relation_oids) AND tgname = ANY (names)
      UNION ALL
      SELECT 'the function ' || oid::regprocedure::text, concat_ws(' ', CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END, CASE WHEN proname = ANY (complete_names) THEN ARRAY(
        SELECT pg_describe_object(classid, objid, objsubid) FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid AND objid <> ALL (build_oids) ORDER BY 1) END)
      FROM pg_proc p WHERE proname = ANY (names) AND pronamespace = ANY (schema_oids)
      UNION ALL
      SELECT 'the type ' || oid::regtype::text, concat_ws(' ', typtype, format_type(typbasetype, typtypmod), typnotnull, pg_get_expr(typdefaultbin, 0),
        ARRAY(SELECT pg_get_constraintdef(c.oid) FROM pg_constraint c WHERE contypid = t.oid ORDER BY conname))
      FROM pg_type t WHERE typname = ANY (names) AND typnamespace = ANY (schema_oids) AND typrelid = 0
    ) objects (identity, definition) ORDER BY identity COLLATE "C");
END $$;
