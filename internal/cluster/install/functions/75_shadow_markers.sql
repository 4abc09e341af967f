-- Markers make COPY fail if its snapshot is older than a swap. See markers.go.
--
-- Every copy has a last column pgland_marker, which is NULL except in one row of each leaf.
-- The swap's transaction removes that value, and gives the live table the column as a dropped
-- one with an invalid length. COPY fetches every attribute of a row, whatever its column list is,
-- so it fails on the marked version, which only older snapshots see.

-- Returns the number of the marker column in the copy of target. That of an earlier swap is
-- reused if it is the last, because a query that fetches a later column would fail too.
CREATE OR REPLACE FUNCTION pgland_shadow.get_marker_number(target regclass) RETURNS integer LANGUAGE sql STABLE
RETURN (SELECT attnum + (NOT (attisdropped AND attname = ('pgland_marker_' || attnum)::name))::integer
        FROM pg_attribute WHERE attrelid = target ORDER BY attnum DESC LIMIT 1);

-- Precedes the superuser's write of a copy. The live table's owner owns the copy, and could have attached code to it.
-- The lock keeps that from happening afterwards.
CREATE OR REPLACE FUNCTION pgland_shadow.require_plain_copy(copy regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', copy);
  IF EXISTS (SELECT FROM pg_class WHERE oid = copy AND (relhasrules OR relhassubclass OR relchecks > 0 OR relnamespace <> 'pgland_shadow'::regnamespace))
    -- Only a superuser can attach one of pgland's SECURITY DEFINER functions.
    OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = copy AND NOT (prosecdef AND pronamespace = 'pgland_shadow'::regnamespace))
    OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = copy) OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = copy)
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = copy AND attname = 'pgland_marker' AND atttypid <> 'integer'::regtype)
    OR EXISTS (SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = copy AND starts_with(relname, 'marker_')
               AND (indexprs IS NOT NULL OR pg_get_expr(indpred, indrelid) <> '(pgland_marker IS NOT NULL)'))
  THEN
    RAISE 'the shadow table % was altered', copy USING ERRCODE = 'PL004';
  END IF;
END $$;

-- Marks one of the first rows of the leaf copy. It returns false if that has no unmarked row. It runs as the caller,
-- and keeps the caller's search_path for the copy's index expressions.
CREATE OR REPLACE FUNCTION pgland_shadow.mark_row(copy regclass) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
  marked_count bigint;
BEGIN
  EXECUTE pg_catalog.format('UPDATE %s SET pgland_marker = 1
    WHERE ctid OPERATOR(pg_catalog.=) (SELECT ctid FROM (SELECT ctid FROM %1$s WHERE pgland_marker IS NULL LIMIT 1000) first_rows ORDER BY pg_catalog.hashtid(ctid) LIMIT 1)', copy);
  GET DIAGNOSTICS marked_count = ROW_COUNT;
  RETURN marked_count OPERATOR(pg_catalog.>) 0;
END $$;

-- Inserts a row of NULLs with the marker 0 into the leaf copy if is_added, or else deletes it. The catalog
-- changes, which no other session sees, exempt it from constraints and indexes, so no user-defined code runs.
CREATE OR REPLACE FUNCTION pgland_shadow.write_placeholder(copy regclass, is_added boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  required_numbers smallint[] := ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = copy AND attnum > 0 AND attnotnull);
  index_oids oid[];
  is_partition boolean;
BEGIN
  PERFORM pgland_shadow.require_plain_copy(copy);
  index_oids := ARRAY(SELECT oid FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = copy AND indislive AND NOT starts_with(relname, 'marker_'));
  is_partition := (SELECT relispartition FROM pg_class WHERE oid = copy);
  UPDATE pg_attribute SET attnotnull = false WHERE attrelid = copy AND attnum = ANY (required_numbers);
  UPDATE pg_index SET indislive = false WHERE indexrelid = ANY (index_oids);
  UPDATE pg_class SET relispartition = false WHERE oid = copy;
  -- A field of a NULL row has its domain's type already, so no constraint is evaluated.
  EXECUTE CASE WHEN NOT is_added THEN format('DELETE FROM ONLY %s WHERE pgland_marker = 0', copy) ELSE (
    SELECT format('INSERT INTO %s SELECT %s', copy,
      string_agg(CASE attname WHEN 'pgland_marker' THEN '0' ELSE format('(NULL::%s).%I', copy, attname) END, ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = copy AND attnum > 0 AND NOT attisdropped) END;
  UPDATE pg_attribute SET attnotnull = true WHERE attrelid = copy AND attnum = ANY (required_numbers);
  UPDATE pg_index SET indislive = true WHERE indexrelid = ANY (index_oids);
  UPDATE pg_class SET relispartition = is_partition WHERE oid = copy;
END $$;

-- Makes pg_dump omit the placeholders, which a restore would reject. It applies the conditions of every extension's
-- configuration tables, whether or not those are members, and every database has the extension plpgsql.
CREATE OR REPLACE FUNCTION pgland_shadow.update_dump_filters() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  listed_oids oid[] := (SELECT extconfig FROM pg_extension WHERE extname = 'plpgsql' FOR UPDATE);
  copy_oids oid[] := (SELECT array_agg(own_oid ORDER BY own_oid) FROM pgland_shadow.relations WHERE kind = 'placeholder');
BEGIN
  UPDATE pg_extension SET extconfig = copy_oids, extcondition = (SELECT array_agg('WHERE pgland_marker IS DISTINCT FROM 0'::text) FROM unnest(copy_oids))
    WHERE extname = 'plpgsql' AND listed_oids IS DISTINCT FROM copy_oids;
END $$;

-- Gives placeholders to the copies of added_oids, and removes those of removed_oids.
-- Once the barrier has passed, every snapshot sees that.
CREATE OR REPLACE FUNCTION pgland_shadow.change_placeholders(job bigint, added_oids oid[], removed_oids oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
  copy regclass;
BEGIN
  PERFORM pgland_shadow.require_service(), pgland_shadow.hold_job(job);
  FOR copy IN DELETE FROM pgland_shadow.relations WHERE job_id = job AND kind = 'placeholder' AND live_oid = ANY (removed_oids) RETURNING own_oid LOOP
    PERFORM pgland_shadow.write_placeholder(copy, false);
  END LOOP;
  FOR copy IN
    INSERT INTO pgland_shadow.relations SELECT job, 'placeholder', live_oid, own_oid, live_filenode FROM pgland_shadow.relations
    WHERE job_id = job AND kind = 'table' AND live_oid = ANY (added_oids) ON CONFLICT DO NOTHING RETURNING own_oid
  LOOP
    PERFORM pgland_shadow.write_placeholder(copy, true);
  END LOOP;
  PERFORM pgland_shadow.update_dump_filters() WHERE cardinality(added_oids || removed_oids) > 0;
  EXECUTE format('INSERT INTO pgland_shadow.barrier_%s DEFAULT VALUES', job);
END $$;

-- The part of a swap that makes the marked versions unreadable. detach_guard restores the length.
CREATE OR REPLACE FUNCTION pgland_shadow.activate_markers(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pgland.is_supported_version() THEN
    RAISE 'pgland cannot swap tables on PostgreSQL %', current_setting('server_version') USING ERRCODE = 'feature_not_supported';
  END IF;
  UPDATE pg_attribute SET attlen = 3 FROM pgland_shadow.relations, pg_class copy
    WHERE job_id = job AND kind = 'table' AND copy.oid = own_oid AND attrelid = live_oid AND attnum = copy.relnatts;
  INSERT INTO pg_attribute
    SELECT dropped.* FROM pgland_shadow.relations, pg_class live, pg_attribute marker, jsonb_populate_record(marker, jsonb_build_object(
      'attrelid', live_oid, 'attname', 'pgland_marker_' || marker.attnum, 'atttypid', 0, 'attisdropped', true, 'attlen', 3, 'attinhcount', 0, 'attislocal', true)) dropped
    WHERE job_id = job AND kind = 'table' AND live.oid = live_oid AND marker.attrelid = own_oid AND marker.attnum = (live.relnatts + 1)::smallint;
END $$;
