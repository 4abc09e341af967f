-- A job's objects use the customer's types, functions, collations and sequences. That must not
-- make a migration fail. So each such dependency is made automatic: DROP then removes the job's
-- object without CASCADE, and the job starts again. It is also moved from the column to its
-- table, so that ALTER DOMAIN does not validate staged rows.

-- Covers the relations in relation_oids with their parts, and the functions in the schema schema_oid.
CREATE OR REPLACE FUNCTION pgland_shadow.loosen_dependencies(relation_oids oid[], schema_oid oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pg_depend d SET deptype = 'a', objsubid = 0
  FROM (SELECT 'pg_class'::regclass::oid, unnest(relation_oids)
        UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = ANY (relation_oids)
        UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = ANY (relation_oids)
        UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = ANY (relation_oids)
        UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = ANY (relation_oids)
        UNION ALL SELECT tableoid, oid FROM pg_proc WHERE schema_oid <> 0 AND pronamespace = schema_oid) own (classid, objid)
  WHERE d.classid = own.classid AND d.objid = own.objid AND d.deptype = 'n' AND d.refclassid <> 'pg_namespace'::regclass;
  -- PostgreSQL asks for CASCADE before it drops a view for its rule, or a column for its generation expression.
  UPDATE pg_depend d SET classid = owner.refclassid, objid = owner.refobjid
  FROM pg_depend owner
  WHERE owner.refclassid = 'pg_class'::regclass AND owner.refobjid = ANY (relation_oids) AND owner.deptype = 'i'
    AND owner.classid IN ('pg_attrdef'::regclass, 'pg_rewrite'::regclass)
    AND d.classid = owner.classid AND d.objid = owner.objid AND d.deptype = 'a' AND d.refobjid <> owner.refobjid;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.loosen_job_dependencies(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.loosen_dependencies(
    ARRAY(SELECT oid FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND split_part(relname, '_', 2) = job::text), 0);
END $$;

-- Covers the temporary objects of the calling runner session.
CREATE OR REPLACE FUNCTION pgland_shadow.loosen_workspace_dependencies() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.loosen_dependencies(ARRAY(SELECT oid FROM pg_class WHERE relnamespace = pg_my_temp_schema()), pg_my_temp_schema())
    WHERE pgland.is_runner();
END $$;

-- Precedes a customer's ALTER TYPE or ALTER DOMAIN, which can fail if any table stores the type inside a value. It drops
-- the jobs' tables that have a column of such a type once no other table has one, as DROP TYPE would.
-- The event does not name its type, so this takes the composite types and domains that the command's text names.
CREATE OR REPLACE FUNCTION pgland_shadow.release_unused_types() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
  table_name text;
  context text;
  containing_oids oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM pgland_shadow.jobs) THEN
    RETURN;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT; -- It has the text of a nested command.
  containing_oids := ARRAY(
    WITH RECURSIVE containing (type_oid) AS (
      SELECT t.oid FROM pg_type t LEFT JOIN pg_class c ON c.oid = typrelid
      WHERE (typtype = 'd' OR relkind = 'c') AND (SELECT pgland_shadow.list_words(concat(current_query(), ' ', context))) @> pgland_shadow.list_words(typname)
      UNION
      SELECT coalesce(c.reltype, objid) FROM containing JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type_oid
        LEFT JOIN pg_class c ON classid = c.tableoid AND objid = c.oid
      WHERE classid = 'pg_type'::regclass OR relkind = 'c')
    TABLE containing);
  FOREACH table_name IN ARRAY ARRAY(
    SELECT DISTINCT c.oid::regclass::text
    FROM pg_class c JOIN pg_depend d ON classid = c.tableoid AND objid = c.oid AND objsubid = 0 AND deptype = 'a'
      JOIN pg_type t ON refclassid = t.tableoid AND refobjid = t.oid JOIN pg_namespace n ON n.oid = typnamespace
    WHERE relkind IN ('r', 'p') AND (relpersistence = 't' OR starts_with(ltrim(relnamespace::regnamespace::text, '"'), 'pgland_shadow')) AND pgland.is_user_schema(nspname)
      AND t.oid = ANY (containing_oids) AND (SELECT typtype IN ('c', 'r', 'm') OR typcategory = 'A' FROM pg_type WHERE oid = pg_basetype(t.oid))
      AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = t.tableoid AND refobjid = t.oid AND classid = c.tableoid AND objsubid > 0
                      AND (SELECT relkind IN ('r', 'p', 'm') FROM pg_class WHERE oid = objid)))
  LOOP
    EXECUTE format('DROP TABLE IF EXISTS %s CASCADE', table_name);
  END LOOP;
END $$;
