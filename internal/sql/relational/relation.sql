-- Describes the relation whose OID is $1.
WITH RECURSIVE family (oid) AS (
  SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid
), members AS (
  SELECT oid, relkind, relpersistence, reltuples, relpages FROM pg_class WHERE oid = ANY (ARRAY(SELECT oid FROM family))
), indexes AS (
  SELECT i.*, ARRAY(
      SELECT attname FROM unnest(i.indkey[0:i.indnkeyatts - 1]) WITH ORDINALITY k (number, position)
      JOIN pg_attribute ON attrelid = i.indrelid AND attnum = k.number ORDER BY k.position) AS column_names
  FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
  WHERE i.indrelid = $1::oid AND i.indisvalid AND i.indpred IS NULL AND i.indexprs IS NULL
    AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
    AND NOT EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (i.indclass) AND NOT opcdefault)
)
SELECT json_build_object(
  'oid', c.oid::bigint,
  'schema', names.schema_name,
  'bound_name', c.relname,
  'name', format('%I.%I', names.schema_name, c.relname),
  'source', format('%I.%I', names.schema_name, c.relname),
  -- A transaction has this lock on each table that it has created. describeRelation excludes the other locked tables.
  'kind', CASE WHEN c.relpersistence = 't'
    OR c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') THEN 'temporary' ELSE 'table' END,
  'leaf_oids', ARRAY(SELECT oid::bigint FROM members WHERE relkind <> 'p' ORDER BY 1),
  'obstacle', CASE
    WHEN c.oid < 16384 THEN 'a system relation'
    WHEN EXISTS (SELECT FROM members WHERE relkind NOT IN ('r', 'p', 'm', 'v')) THEN 'a foreign table or a sequence'
    WHEN EXISTS (SELECT FROM members WHERE relpersistence = 'u') THEN 'unlogged' END,
  'definition', CASE WHEN c.relkind = 'v' AND c.oid >= 16384 THEN pg_get_viewdef(c.oid) END,
  'has_rules', c.relhasrules,
  'has_row_security', c.relrowsecurity,
  'policies', ARRAY(SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = c.oid AND polname <> 'pgland_runner' AND polqual IS NOT NULL AND row_security_active(c.oid)),
  'has_command_policies', row_security_active(c.oid) AND EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', 'w', 'd')),
  'key', identity.column_names,
  'is_key_unique', identity.column_names IS NOT NULL AND (c.relkind = 'p' OR (SELECT count(*) FROM members) = 1),
  'indexed_columns', (SELECT column_names FROM indexes ORDER BY indisunique DESC, indexrelid LIMIT 1),
  'leading_columns', ARRAY(SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0] WHERE indrelid = c.oid AND indisvalid),
  'expression_columns', ARRAY(
    SELECT attname FROM pg_index
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid
    JOIN pg_attribute ON attrelid = indrelid AND attnum = refobjsubid
    WHERE indrelid = c.oid AND indisvalid AND indkey[0] = 0),
  'page_count', (SELECT greatest(max(relpages), 0) FROM members),
  'row_count', (SELECT coalesce(sum(greatest(reltuples, 0)), 0)::bigint FROM members WHERE relkind <> 'p'),
  'columns', (
    SELECT json_agg(json_build_object(
        'name', attname,
        'type_oids', ARRAY[atttypid::bigint, attcollation::bigint],
        'has_money', (atttypid IN ('money'::regtype, 'money[]'::regtype) OR atttypid >= 16384) AND 'money'::regtype IN (
          WITH RECURSIVE parts (oid) AS (
            SELECT atttypid UNION SELECT part FROM parts JOIN pg_type t USING (oid), unnest(ARRAY[t.typbasetype, t.typelem]
              || ARRAY(SELECT field.atttypid FROM pg_attribute field WHERE field.attrelid = t.typrelid)
              || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) part)
          TABLE parts),
        'is_in_feed', attnum > 0 AND attgenerated = '') ORDER BY attnum < 0, attnum)
    FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped AND (attnum > 0 OR attname IN ('tableoid', 'ctid'))))
FROM pg_class c
CROSS JOIN LATERAL (SELECT CASE WHEN c.relpersistence = 't' THEN 'pg_temp' ELSE nspname END FROM pg_namespace WHERE oid = c.relnamespace) names (schema_name)
LEFT JOIN (SELECT column_names FROM indexes WHERE indisreplident OR indisprimary AND indimmediate ORDER BY indisreplident DESC LIMIT 1) identity ON true
WHERE c.oid = $1::oid
