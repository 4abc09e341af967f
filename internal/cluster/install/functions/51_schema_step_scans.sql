-- A scan of a schema step has no guards if its code is proven to only compute a value. These functions end that scan
-- before a command that can outdate the proof commits. The step then repeats the proof, and the scan.
--
-- The scan's session holds shared advisory locks of the class 1885826152: the key 0, and the key of each name in its code.
-- The key 1 stands for every name.

CREATE OR REPLACE FUNCTION pgland.get_scan_name_key(name text) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN hashtext(name COLLATE "C") & 0x7fffffff | 2;

-- Precedes the proof. A transaction that has already defined a function ends no scan, so this waits for those.
CREATE OR REPLACE FUNCTION pgland.register_scan_names(names text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  open_ids text[];
BEGIN
  PERFORM pg_advisory_lock_shared(1885826152, key)
  FROM unnest(CASE WHEN cardinality(names) > 200 THEN '{1}' ELSE ARRAY(SELECT pgland.get_scan_name_key(unnest(names))) END || 0) key;
  FOR poll IN 1 .. 75 LOOP
    -- share_function_catalog and share_user_functions take these locks.
    open_ids := ARRAY(
      SELECT virtualtransaction FROM pg_locks
      WHERE locktype = 'advisory' AND classid = 1885826148 AND objid IN (1, 2) AND objsubid = 2 AND mode = 'ShareLock'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND (open_ids IS NULL OR virtualtransaction = ANY (open_ids)));
    IF open_ids = '{}' THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE 'an open transaction has created or altered a function' USING ERRCODE = 'lock_not_available';
END $$;

-- True if no session has called register_scan_names. It keeps no lock.
CREATE OR REPLACE FUNCTION pgland.has_no_scan(OUT is_free boolean) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  is_free := pg_try_advisory_xact_lock(1885826152, 0);
  RAISE SQLSTATE 'PL008'; -- This releases the lock.
EXCEPTION WHEN SQLSTATE 'PL008' THEN
  NULL;
END $$;

-- Called at the end of a command with command_tag.
CREATE OR REPLACE FUNCTION pgland.end_affected_scans(command_tag text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  object_type text := split_part(command_tag, ' ', 2);
  keys oid[];
  scan_pid integer;
BEGIN
  IF object_type NOT IN ('FUNCTION', 'PROCEDURE', 'ROUTINE', 'AGGREGATE', 'VIEW', 'POLICY', 'CAST', 'OPERATOR', 'DOMAIN')
    OR starts_with(command_tag, 'DROP') OR command_tag = 'CREATE DOMAIN' OR pgland.has_no_scan()
  THEN
    RETURN;
  END IF;
  keys := CASE WHEN object_type IN ('CAST', 'OPERATOR', 'DOMAIN') THEN '{0}' ELSE 1::oid || ARRAY(
    SELECT pgland.get_scan_name_key(unnest((pg_identify_object_as_address(classid, objid, 0)).object_names[2:]))::oid FROM pg_event_trigger_ddl_commands()) END;
  FOR scan_pid IN
    SELECT DISTINCT pid FROM pg_locks
    WHERE locktype = 'advisory' AND classid = 1885826152 AND objid = ANY (keys) AND objsubid = 2 AND mode = 'ShareLock' AND granted AND pid <> pg_backend_pid()
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
  LOOP
    -- The guards of another migration's step disable pg_terminate_backend, and that step can wait.
    IF starts_with(current_setting('backtrace_functions'), 'pgland_schema_') THEN
      RAISE 'the scan of another migration can run the code that this step changes' USING ERRCODE = 'lock_not_available';
    END IF;
    PERFORM pg_terminate_backend(scan_pid);
  END LOOP;
END $$;

-- Undoes each call of register_scan_names. The session keeps the advisory locks of its step's tables.
CREATE OR REPLACE FUNCTION pgland.release_scan_names() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  has_released boolean := true;
BEGIN
  -- A session can hold one lock several times.
  WHILE has_released LOOP
    SELECT bool_or(pg_advisory_unlock_shared(1885826152, objid::integer)) INTO has_released FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND classid = 1885826152 AND objsubid = 2 AND mode = 'ShareLock';
  END LOOP;
END $$;
