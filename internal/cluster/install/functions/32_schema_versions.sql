-- Schema versions.
--
-- The database's version counts every schema change, and says whether a cached catalog
-- is current. The version of a set of relations and functions changes only with a
-- command that can affect one of them. The OID 0 stands for every object.

CREATE OR REPLACE FUNCTION pgland.count_schema_changes() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT coalesce(sum(change_count), 0) FROM pgland.schema_changes);

-- Every execution calls this, so none runs without pgland's own triggers. No event
-- reports that an event trigger was disabled.
CREATE OR REPLACE FUNCTION pgland.get_schema_version() RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT count(*) FROM pg_event_trigger WHERE evtfoid = 'pgland.handle_ddl_event'::regproc AND evtenabled = 'A') < 3
    OR NOT (pgland.has_gate_trigger('pgland.gate_tickets') AND pgland.has_gate_trigger('pgland.deferred_tickets') AND pgland.has_ticket_view_triggers())
  THEN
    RAISE 'a trigger that detects schema changes or fences commits is disabled or missing: run `pgland doctor`' USING ERRCODE = 'PL002';
  END IF;
  RETURN pgland.count_schema_changes();
END $$;

-- Returns the version of objects, or the database's if objects is NULL. Compare
-- results only for equality. They include the OIDs of all objects with the same
-- names, because a new one can hide another, and a dropped one loses its count.
CREATE OR REPLACE FUNCTION pgland.get_object_version(objects oid[]) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF objects IS NULL THEN
    RETURN pgland.count_schema_changes() + pgland.hash_unreported_state(NULL, NULL);
  END IF;
  RETURN (SELECT coalesce(sum(change_count), 0) FROM pgland.object_changes WHERE object_oid = ANY (objects || 0::oid))
    + pgland.hash_unreported_state(objects, NULL)
    + (SELECT coalesce(sum(hashoid(oid)), 0) FROM pg_class
       WHERE relname = ANY (ARRAY(SELECT relname FROM pg_class WHERE oid = ANY (objects)))
         AND pgland.is_user_schema((SELECT nspname FROM pg_namespace WHERE oid = relnamespace))
         AND oid NOT IN (SELECT object_oid FROM pgland.pending_objects WHERE kind = 'created_table'))
    + (SELECT coalesce(sum(hashoid(oid)), 0) FROM pg_proc
       WHERE proname = ANY (ARRAY(SELECT proname FROM pg_proc WHERE oid = ANY (objects)))
         AND pgland.is_user_schema((SELECT nspname FROM pg_namespace WHERE oid = pronamespace))
         -- The copies of disable_functions have other OIDs in each execution.
         AND NOT starts_with(prosrc, 'BEGIN PERFORM pgland.reject_call('));
END $$;

-- Refers to pg_logical_emit_message by its OID, which disable_functions leaves to superusers.
CREATE OR REPLACE FUNCTION pgland.emit_schema_message(object_oid oid) RETURNS pg_lsn LANGUAGE sql
RETURN pg_logical_emit_message(true, 'pgland.schema', object_oid::text);

CREATE OR REPLACE FUNCTION pgland.record_schema_change(objects oid[] DEFAULT '{0}') RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO pgland.schema_changes VALUES (1);
  INSERT INTO pgland.object_changes SELECT unnest(objects), 1;
  PERFORM pgland.emit_schema_message(object) FROM unnest(objects) object;
  PERFORM pgland.register_write();
END $$;

-- Each change adds rows, so that two never wait for each other. This merges them, and keeps every version.
CREATE OR REPLACE FUNCTION pgland.merge_schema_changes() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT count(*) FROM pgland.schema_changes) <= 1 THEN
    RETURN;
  END IF;
  WITH merged AS (DELETE FROM pgland.schema_changes RETURNING change_count)
  INSERT INTO pgland.schema_changes SELECT sum(change_count) FROM merged HAVING count(*) > 0;
  DELETE FROM pgland.object_changes
  WHERE object_oid <> 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = object_oid) AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = object_oid);
  WITH merged AS (
    DELETE FROM pgland.object_changes
    WHERE object_oid IN (SELECT object_oid FROM pgland.object_changes GROUP BY object_oid HAVING count(*) > 1) RETURNING *)
  INSERT INTO pgland.object_changes SELECT object_oid, sum(change_count) FROM merged GROUP BY object_oid;
END $$;

-- Returns the relations that a command on target affects: its table, that table's
-- ancestors and descendants, and those that it references by a new or altered foreign key.
CREATE OR REPLACE FUNCTION pgland.list_related_relations(target oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  -- A composite type can be used anywhere.
  table_oid oid := (SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = target), target) FROM pg_class WHERE oid = target AND relkind <> 'c');
BEGIN
  IF table_oid IS NULL THEN
    RETURN array_remove(ARRAY[0, target], NULL); -- The transaction's snapshot can be older than target.
  END IF;
  RETURN ARRAY(
    WITH RECURSIVE tables (oid) AS (
      SELECT table_oid UNION SELECT confrelid FROM pg_constraint WHERE conrelid = table_oid AND contype = 'f' AND age(xmin) <= 0
    ), ancestors (oid) AS (
      TABLE tables UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = ancestors.oid)
    TABLE ancestors) || pgland.list_descendants(table_oid);
END $$;

-- In ddl_command_end, returns the objects that the command affects. A kind of command
-- that is not listed affects all. GRANT only makes a failing statement succeed.
CREATE OR REPLACE FUNCTION pgland.list_altered_objects() RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT unnest(CASE
      WHEN command_tag IN ('COMMENT', 'ALTER DEFAULT PRIVILEGES') OR classid = 'pg_statistic_ext'::regclass
        OR command_tag = 'GRANT' AND object_type <> 'SCHEMA'
        OR command_tag = 'CREATE SCHEMA' AND classid = 'pg_namespace'::regclass THEN '{}'
      WHEN command_tag IN ('CREATE TYPE', 'CREATE DOMAIN') THEN ARRAY(
        SELECT 0::oid FROM pg_type created JOIN pg_type other USING (typname) WHERE created.oid = objid AND other.oid <> objid)
      -- The event does not name the objects of a REVOKE, but their rows are new.
      WHEN command_tag = 'REVOKE' AND object_type IN ('TABLE', 'SEQUENCE', 'FUNCTION', 'PROCEDURE', 'ROUTINE') THEN ARRAY(
        SELECT CASE WHEN oid >= 16384 THEN oid ELSE 0 END FROM (
          SELECT oid FROM pg_class WHERE relacl IS NOT NULL AND age(xmin) <= 0
          UNION ALL SELECT attrelid FROM pg_attribute WHERE object_type = 'TABLE' AND age(xmin) <= 0
          UNION ALL SELECT oid FROM pg_proc WHERE age(xmin) <= 0) revoked)
      WHEN classid = 'pg_class'::regclass THEN pgland.list_related_relations(objid)
      WHEN classid = 'pg_trigger'::regclass THEN pgland.list_related_relations((SELECT tgrelid FROM pg_trigger WHERE oid = objid LIMIT 1))
      WHEN classid = 'pg_policy'::regclass THEN pgland.list_related_relations((SELECT polrelid FROM pg_policy WHERE oid = objid LIMIT 1))
      WHEN classid = 'pg_rewrite'::regclass THEN pgland.list_related_relations((SELECT ev_class FROM pg_rewrite WHERE oid = objid LIMIT 1))
      WHEN classid = 'pg_constraint'::regclass THEN pgland.list_related_relations((SELECT conrelid FROM pg_constraint WHERE oid = objid LIMIT 1))
      -- A function can hide a built-in one, or be called through an operator, a cast or a type.
      WHEN classid = 'pg_proc'::regclass
        AND NOT EXISTS (SELECT FROM pg_proc altered JOIN pg_proc other USING (proname) WHERE altered.oid = objid AND other.oid < 16384)
        AND NOT EXISTS (SELECT FROM pg_depend d WHERE refclassid = c.classid AND refobjid = c.objid
                          AND d.classid <> ALL ('{pg_trigger, pg_class, pg_attrdef, pg_policy, pg_rewrite}'::regclass[])) THEN ARRAY[objid]
      ELSE '{0}' END)
    FROM pg_event_trigger_ddl_commands() c);
END $$;

-- list_altered_objects for sql_drop. The event also lists whatever used a dropped type or schema.
CREATE OR REPLACE FUNCTION pgland.list_dropped_objects() RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT unnest(CASE
      -- The table of a dropped index is among those that are locked.
      WHEN object_type = 'index' AND (original OR normal) THEN ARRAY(
        SELECT relation FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'))
      WHEN object_type IN ('index', 'toast table') THEN '{}'
      WHEN classid IN ('pg_class'::regclass, 'pg_proc'::regclass) AND object_type <> 'composite type column' THEN ARRAY[objid]
      WHEN object_type IN ('trigger', 'policy', 'rule', 'table constraint', 'default value', 'publication relation')
        THEN array_remove(ARRAY[to_regclass(quote_ident(address_names[1]) || '.' || quote_ident(address_names[2]))::oid], NULL)
      WHEN classid = ANY ('{pg_type, pg_namespace, pg_statistic_ext, pg_default_acl}'::regclass[]) THEN '{}'
      ELSE '{0}' END)
    FROM pg_event_trigger_dropped_objects());
END $$;

-- True if one of objects, or any if that is NULL, is an IMMUTABLE function that could read a table or a setting.
CREATE OR REPLACE FUNCTION pgland.has_immutable_function(objects oid[]) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
  SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  JOIN pg_namespace n ON n.oid = pronamespace
  WHERE (objects IS NULL OR p.oid = ANY (objects)) AND p.oid >= 16384 AND provolatile = 'i' AND lanname NOT IN ('c', 'internal') AND pgland.is_user_schema(nspname));
