-- An error can quote any value that its role could read. So a proposal is stored with
-- all of that access, and its error texts are hidden once the role has lost any of it.

-- Returns every relation and SECURITY DEFINER function of the application, with what reader can read of it.
--
-- column_names is NULL for all columns, and empty without access. restriction identifies the version of a view or of the
-- policies that apply. is_implied is true for a partition of a table that reader can read in full.
CREATE OR REPLACE FUNCTION pgland.list_read_access(reader name)
RETURNS TABLE (object_oid oid, object_name text, column_names name[], restriction text, is_implied boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  role_oid oid := to_regrole(quote_ident(reader));
  bypasses_row_security boolean := (SELECT rolbypassrls FROM pg_roles WHERE oid = role_oid);
  readable_roots oid[] := ARRAY(SELECT partrelid FROM pg_partitioned_table WHERE pgland.can_role_read_table(role_oid, partrelid));
  schemas oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE pgland.is_user_schema(nspname));
BEGIN
  RETURN QUERY
    SELECT c.oid, format('%s.%I', relnamespace::regnamespace, relname),
      CASE WHEN has_readable_root THEN NULL
           WHEN (has_schema_privilege(role_oid, relnamespace, 'USAGE') AND has_any_column_privilege(role_oid, c.oid, 'SELECT')) IS NOT TRUE THEN '{}'
           WHEN NOT has_table_privilege(role_oid, c.oid, 'SELECT')
           THEN ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND has_column_privilege(role_oid, attrelid, attnum, 'SELECT') ORDER BY attnum) END,
      CASE WHEN has_readable_root THEN NULL
           WHEN relkind = 'v' THEN concat_ws(' ', relowner, reloptions, (SELECT r.xmin FROM pg_rewrite r WHERE ev_class = c.oid AND rulename = '_RETURN'))
           -- pg_get_expr would wait for a lock on the table.
           WHEN relrowsecurity AND NOT bypasses_row_security AND (relforcerowsecurity OR NOT pg_has_role(role_oid, relowner, 'USAGE'))
           THEN encode(sha256(convert_to(ARRAY(
             SELECT (polpermissive, polqual::text) FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*')
               AND EXISTS (SELECT FROM unnest(polroles) grantee WHERE grantee = 0 OR pg_has_role(role_oid, grantee, 'USAGE'))
             ORDER BY polname)::text, getdatabaseencoding())), 'hex') END,
      has_readable_root
    FROM pg_class c, coalesce(relispartition AND pg_partition_root(c.oid) = ANY (readable_roots), false) has_readable_root
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't' AND relnamespace = ANY (schemas)
    UNION ALL
    SELECT oid, oid::regprocedure::text,
      CASE WHEN (has_schema_privilege(role_oid, pronamespace, 'USAGE') AND has_function_privilege(role_oid, oid, 'EXECUTE')) IS NOT TRUE THEN '{}'::name[] END, NULL, false
    FROM pg_proc WHERE oid >= 16384 AND prosecdef AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype) AND pronamespace = ANY (schemas);
END $$;

CREATE OR REPLACE FUNCTION pgland.describe_read_access(reader name) RETURNS jsonb LANGUAGE sql STABLE
RETURN (SELECT coalesce(jsonb_agg(jsonb_strip_nulls(to_jsonb(a) - 'is_implied') ORDER BY object_oid), '[]')
        FROM pgland.list_read_access(reader) a WHERE column_names IS DISTINCT FROM '{}' AND NOT is_implied);

-- Returns the ID of a row of pgland.read_access. It reuses none that delete_read_access can delete.
CREATE OR REPLACE FUNCTION pgland.save_read_access(readable_objects jsonb) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  identity text := pgland.get_database_identity();
  access_digest bytea := sha256(convert_to(identity || readable_objects::text, getdatabaseencoding()));
  access_id bigint := (SELECT id FROM pgland.read_access WHERE digest = access_digest AND created_at > now() - interval '1 day' LIMIT 1);
BEGIN
  IF access_id IS NULL THEN
    INSERT INTO pgland.read_access (digest, database_identity, objects) VALUES (access_digest, identity, readable_objects) RETURNING id INTO access_id;
  END IF;
  RETURN access_id;
END $$;

CREATE OR REPLACE FUNCTION pgland.delete_read_access() RETURNS void LANGUAGE sql
BEGIN ATOMIC
  DELETE FROM pgland.read_access WHERE created_at < now() - interval '2 days' AND NOT EXISTS (SELECT FROM pgland.proposal_read_access WHERE read_access_id = id OFFSET 0);
END;

-- Adds to proposal the access branch_objects, or if that is NULL its role's present access.
CREATE OR REPLACE FUNCTION pgland.add_read_access(proposal text, branch_objects jsonb, object_oids oid[], has_refusal boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  added pgland.proposal_read_access;
BEGIN
  SELECT coalesce(series_id, id), pgland.save_read_access(coalesce(branch_objects, pgland.describe_read_access(role_name))),
    -- Without a stored rehearsal or a branch's result, the used objects are unknown.
    CASE WHEN rehearsal_count > 0 OR branch_objects IS NOT NULL THEN object_oids END, has_refusal AND branch_objects IS NOT NULL AND series_id IS NULL
  INTO added FROM pgland.proposals WHERE id = proposal;
  INSERT INTO pgland.proposal_read_access SELECT added.*
  WHERE NOT EXISTS (SELECT FROM pgland.proposal_read_access a WHERE a.proposal_id = added.proposal_id AND a = added);
END $$;

-- Returns an object of which the role of proposal can now read less than it could, or NULL. refusal_object considers
-- only the access that the refusal's text can have used, and used_object only the objects that the proposal can have used. A dropped object counts if the proposal can have used it.
CREATE OR REPLACE FUNCTION pgland.find_lost_access(proposal text, OUT lost_object text, OUT refusal_object text, OUT used_object text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  identity text := pgland.get_database_identity();
  owner_id text;
  reader name;
BEGIN
  SELECT coalesce(series_id, id), role_name INTO owner_id, reader FROM pgland.proposals WHERE id = proposal;
  WITH links AS (SELECT * FROM pgland.proposal_read_access WHERE proposal_id = owner_id),
  earlier AS MATERIALIZED (
    SELECT id, o.*, CASE WHEN database_identity = identity THEN object_oid::text ELSE object_name END AS key,
      EXISTS (SELECT FROM links WHERE used_oids IS NULL OR object_oid = ANY (used_oids)) AS is_used
    FROM pgland.read_access, jsonb_to_recordset(objects) o (object_oid oid, object_name text, column_names name[], restriction text)
    WHERE id = ANY (ARRAY(SELECT read_access_id FROM links))),
  present AS MATERIALIZED (SELECT *, unnest(ARRAY[object_oid::text, object_name]) AS key FROM pgland.list_read_access(reader))
  SELECT min(e.object_name), min(e.object_name) FILTER (WHERE e.id = ALL (SELECT read_access_id FROM links WHERE is_refusal_source)),
    min(e.object_name) FILTER (WHERE e.is_used)
  INTO lost_object, refusal_object, used_object FROM earlier e LEFT JOIN present p USING (key)
  WHERE CASE WHEN p.key IS NULL THEN e.is_used
             ELSE (p.column_names IS NULL OR p.column_names @> e.column_names) IS NOT TRUE OR (p.restriction IS NULL OR p.restriction = e.restriction) IS NOT TRUE END;
END $$;

-- Returns a table that the role of proposal cannot read in full, and whose values an error can quote, or NULL. error_table is the
-- schema and name in the error. function_oids has the trigger functions and SECURITY DEFINER functions in its context: the first kind
-- sees its table's rows, and the second what its owner, or that of any other such function that the proposal can call, can read. object_oids is that of add_read_access.
-- With is_complete it has every object of the failed execution, so those of the stored rehearsals do not count.
CREATE OR REPLACE FUNCTION pgland.find_unreadable_error_source(proposal text, error_table text, function_oids oid[], object_oids oid[], is_complete boolean) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  role_oid oid;
  owner_id text;
  is_any_used boolean;
  definer_owners oid[];
BEGIN
  SELECT to_regrole(quote_ident(role_name)), coalesce(series_id, id), object_oids IS NULL OR rehearsal_count = 0 AND object_oids = '{}'
  INTO role_oid, owner_id, is_any_used FROM pgland.proposals WHERE id = proposal;
  IF is_complete THEN
    is_any_used := object_oids IS NULL;
  ELSE
    is_any_used := is_any_used OR EXISTS (SELECT FROM pgland.proposal_read_access WHERE proposal_id = owner_id AND used_oids IS NULL);
    object_oids := object_oids || ARRAY(SELECT unnest(used_oids) FROM pgland.proposal_read_access WHERE proposal_id = owner_id);
  END IF;
  IF EXISTS (SELECT FROM pg_proc WHERE oid = ANY (function_oids) AND prosecdef) THEN
    definer_owners := ARRAY(SELECT DISTINCT proowner FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE prosecdef AND pgland.is_user_schema(nspname) AND (is_any_used OR p.oid = ANY (function_oids || object_oids)));
  END IF;
  RETURN (
    SELECT min(root::text) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, coalesce(pg_partition_root(c.oid), c.oid::regclass) root
    WHERE relkind IN ('r', 'p', 'm', 'f', 'v') AND relpersistence <> 't' AND pgland.is_user_schema(nspname)
      AND (nspname || '.' || relname = error_table OR (is_any_used OR ARRAY[c.oid, root::oid] && object_oids) AND (
        EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgfoid = ANY (function_oids))
        OR EXISTS (SELECT FROM unnest(definer_owners) owner_oid WHERE has_any_column_privilege(owner_oid, c.oid, 'SELECT'))))
      AND NOT pgland.can_role_read_table(role_oid, root));
END $$;

-- The proposals that an earlier version stored.
WITH roles AS MATERIALIZED (
  SELECT role_name, pgland.save_read_access(pgland.describe_read_access(role_name)) AS access_id
  FROM pgland.proposals JOIN pgland.proposal_read_access ON proposal_id = id WHERE read_access_id IS NULL GROUP BY role_name)
UPDATE pgland.proposal_read_access SET read_access_id = access_id FROM pgland.proposals JOIN roles USING (role_name) WHERE proposal_id = id AND read_access_id IS NULL;
