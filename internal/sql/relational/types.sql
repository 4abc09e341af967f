-- Describes types. $1 has the OID of a type and that of a collation for each.
WITH RECURSIVE requested (position, type_oid, collation_oid) AS (
  SELECT position, ($1::oid[])[position], ($1::oid[])[position + 1] FROM generate_series(1, cardinality($1::oid[]), 2) position
  UNION ALL
  SELECT position, typbasetype, collation_oid FROM requested, LATERAL (SELECT typbasetype FROM pg_type WHERE oid = type_oid AND typtype = 'd' OFFSET 0) domains
)
SELECT coalesce(json_agg(json_build_object(
    'name', format('%s.%I', t.typnamespace::regnamespace, t.typname),
    'collation', CASE WHEN k.collname <> 'default' THEN format('%s.%I', k.collnamespace::regnamespace, k.collname) END,
    'equality', CASE WHEN t.typtype = 'e' OR t.oid = 'varchar'::regtype THEN 'OPERATOR("pg_catalog".=)' ELSE (
      SELECT format('OPERATOR("%s".%s)', replace(n.nspname, '"', '""'), o.oprname)
      FROM pg_opclass c
      JOIN pg_amop a ON a.amopfamily = c.opcfamily AND a.amoplefttype = t.oid AND a.amoprighttype = t.oid AND a.amopstrategy = 3
      JOIN pg_operator o ON o.oid = a.amopopr
      JOIN pg_namespace n ON n.oid = o.oprnamespace
      WHERE c.opcintype = t.oid AND c.opcdefault AND c.opcmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')) END,
    'is_canonical', coalesce(k.collisdeterministic, true) AND (t.typtype = 'e' OR t.oid = ANY (
      '{bool, bytea, date, int2, int4, int8, name, oid, text, tid, time, timestamp, timestamptz, uuid, varchar}'::regtype[])),
    'is_array', t.typcategory = 'A') ORDER BY position), '[]')
FROM requested
CROSS JOIN LATERAL (SELECT * FROM pg_type WHERE oid = type_oid AND typtype <> 'd' OFFSET 0) t
LEFT JOIN LATERAL (SELECT * FROM pg_collation WHERE oid = collation_oid AND t.typcollation <> 0 OFFSET 0) k ON true
