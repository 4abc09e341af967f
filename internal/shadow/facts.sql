WITH tree AS (SELECT relid::oid AS oid, isleaf FROM pg_partition_tree($1::oid) UNION SELECT oid, relkind <> 'p' FROM pg_class WHERE oid = $1::oid),
columns AS (SELECT a.* FROM pg_attribute a JOIN tree ON tree.oid = a.attrelid WHERE a.attnum > 0 AND NOT a.attisdropped)
SELECT json_build_object(
  'leaves', (
    SELECT json_object_agg(c.oid, json_build_object(
        'condition', coalesce(pg_get_partition_constraintdef(c.oid), 'true'),
        'byte_count', pg_total_relation_size(c.oid),
        -- A table that was never analysed is assumed to have 60 rows on a page.
        'row_count', (pg_relation_size(c.oid) / 8192 * CASE WHEN c.relpages > 0 AND c.reltuples > 0 THEN c.reltuples / c.relpages ELSE 60 END)::bigint,
        'indexes', (SELECT json_agg(json_build_object('oid', indexrelid::bigint, 'is_unique', indisunique)) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                    WHERE indrelid = c.oid AND NOT starts_with(i.relname, 'pgland_guard_')),
        'obstacle', pgland_shadow.find_obstacle(c.oid, current_user)))
    FROM tree JOIN pg_class c USING (oid) WHERE isleaf),
  'constrained_columns', ARRAY(
    SELECT DISTINCT attname FROM columns a
    WHERE EXISTS (SELECT FROM pg_constraint WHERE (conrelid = a.attrelid AND contype = 'f' AND a.attnum = ANY (conkey)))
       OR EXISTS (SELECT FROM pg_index i WHERE indrelid = a.attrelid AND (indisunique OR indisexclusion) AND (
            a.attnum = ANY (indkey[0:indnkeyatts - 1]) OR (indisexclusion AND (indexprs IS NOT NULL OR indpred IS NOT NULL)) OR
            (indexprs IS NOT NULL OR indpred IS NOT NULL) AND EXISTS (
              SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = i.indexrelid AND refobjid = a.attrelid AND refobjsubid = a.attnum)))),
  'unique_columns', (
    SELECT json_agg(ARRAY(SELECT attname FROM columns WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])))
    FROM pg_index JOIN tree ON tree.oid = indrelid WHERE indisunique),
  'indexed_columns', ARRAY(
    SELECT attname FROM columns JOIN pg_index ON indrelid = attrelid AND indkey[0] = attnum WHERE attrelid = $1::oid AND indisvalid AND indpred IS NULL),
  'virtual_columns', ARRAY(SELECT attname FROM columns WHERE attrelid = $1::oid AND attgenerated = 'v'),
  'has_exclusion', EXISTS (SELECT FROM pg_index JOIN tree ON tree.oid = indrelid WHERE indisexclusion),
  'can_insert', has_table_privilege($1::oid, 'INSERT'),
  'defaults', (
    SELECT json_object_agg(attname, CASE WHEN attidentity = '' THEN pg_get_expr(adbin, adrelid)
                                         ELSE format('nextval(%L::regclass)', pg_get_serial_sequence(attrelid::regclass::text, attname)) END)
    FROM columns LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = $1::oid AND attgenerated = '' AND (attidentity <> '' OR atthasdef)),
  'sequences', (
    SELECT json_object_agg(attname, s.oid::bigint)
    FROM columns LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum, LATERAL (
      SELECT refobjid AS oid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid
        AND pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', refobjid::regclass)
      UNION SELECT pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass WHERE attidentity <> '') s
    WHERE attrelid = $1::oid),
  'unusable_sequence', (
    SELECT sequence_name FROM columns, pg_get_serial_sequence(attrelid::regclass::text, attname) sequence_name
    WHERE attrelid = $1::oid AND attidentity <> '' AND NOT has_sequence_privilege(sequence_name, 'USAGE, UPDATE') LIMIT 1),
  'obstacle', coalesce(
    (SELECT format('role "%s" cannot read all of it', current_user) FROM pg_class WHERE oid = $1::oid AND (relrowsecurity OR NOT has_table_privilege(oid, 'SELECT'))),
    (SELECT format('role "%s" cannot create temporary tables', current_user) WHERE NOT has_database_privilege(current_database(), 'TEMPORARY')),
    (SELECT 'it is part of an inheritance tree' FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
     WHERE $1::oid IN (inhrelid, inhparent) AND (NOT c.relispartition OR inhdetachpending) LIMIT 1),
    (SELECT format('its constraint %I is NOT VALID, NOT ENFORCED or on only one partition', conname) FROM pg_constraint JOIN tree ON tree.oid = conrelid
     WHERE contype IN ('c', 'n') AND (NOT convalidated OR (contype = 'c' AND conrelid <> $1::oid AND conislocal)) LIMIT 1),
    (SELECT format('its partitions generate column %I differently', attname) FROM columns JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
     WHERE attgenerated <> '' GROUP BY attname HAVING count(DISTINCT pg_get_expr(adbin, adrelid)) > 1 LIMIT 1),
    (SELECT format('the name of its column %I is reserved', attname) FROM columns WHERE starts_with(attname, 'pgland_') LIMIT 1))
)
