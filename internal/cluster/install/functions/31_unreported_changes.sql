-- Catalog changes that fire no event trigger, and so are compared by content: the first
-- commit of DETACH PARTITION CONCURRENTLY, REASSIGN OWNED, and changes of roles.

-- Returns the partitions among objects, or all if that is NULL, that their parents no longer show.
CREATE OR REPLACE FUNCTION pgland.list_detaching_partitions(objects oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF objects IS NULL THEN
    RETURN ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhdetachpending ORDER BY 1);
  END IF;
  RETURN ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhrelid = ANY (objects) AND inhdetachpending ORDER BY 1);
END $$;

-- Returns a hash of the state of objects, or of all if that is NULL, that such a change can alter.
-- An owner decides which rows are visible if the object is a view, a SECURITY DEFINER function or
-- a table with row security. So do the attributes and memberships of that owner and of reader_name,
-- which may be NULL. The result is 0 if no object is affected.
CREATE OR REPLACE FUNCTION pgland.hash_unreported_state(objects oid[], reader_name name) RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  detaching_hash bigint := (SELECT coalesce(sum(hashoid(oid)), 0) FROM unnest(pgland.list_detaching_partitions(objects)) oid);
  owner_oids oid[];
  owner_hash bigint;
BEGIN
  IF objects IS NULL THEN
    objects := ARRAY(
      SELECT oid FROM pg_class WHERE oid >= 16384 AND (relrowsecurity OR relkind = 'v') UNION ALL SELECT oid FROM pg_proc WHERE oid >= 16384 AND prosecdef);
  END IF;
  SELECT array_agg(DISTINCT owner_oid), sum(hashtext(concat_ws(' ', oid, owner_oid))) INTO owner_oids, owner_hash
  FROM (
    SELECT oid, relowner, relnamespace FROM pg_class WHERE oid = ANY (objects) AND (relrowsecurity OR relkind = 'v')
    UNION ALL
    -- The copies of disable_functions exist only inside an execution.
    SELECT oid, proowner, pronamespace FROM pg_proc WHERE oid = ANY (objects) AND prosecdef AND NOT starts_with(prosrc, 'BEGIN PERFORM pgland.reject_call(')
  ) owned (oid, owner_oid, schema_oid)
  WHERE oid >= 16384 AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = schema_oid));
  IF owner_oids IS NULL THEN
    RETURN detaching_hash;
  END IF;
  RETURN detaching_hash + owner_hash + (
    WITH RECURSIVE inherited (member_oid, role_oid) AS (
      SELECT oid, oid FROM pg_roles WHERE oid = ANY (owner_oids) OR rolname = reader_name
      UNION
      SELECT member_oid, roleid FROM inherited JOIN pg_auth_members ON member = role_oid AND inherit_option)
    SELECT coalesce(sum(hashtext(concat_ws(' ', member_oid, role_oid, rolname, rolsuper, rolbypassrls))), 0)
    FROM inherited JOIN pg_roles ON oid = role_oid WHERE NOT starts_with(rolname, 'pgland_dump_'));
END $$;

-- Counts the tables of a catalog. EXPLAIN ANALYZE creates one without an event trigger.
CREATE OR REPLACE FUNCTION pgland.count_user_tables() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'f', 'm') AND pgland.is_user_schema(nspname));
