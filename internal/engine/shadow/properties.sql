-- Describes a catalog property of table $1, or of its partitions, that allowlist $2 lacks.
-- Every column of each catalog row is enumerated, as is the class of each dependent object.
WITH tree AS (SELECT relid::oid AS oid FROM pg_partition_tree($1::oid) UNION SELECT $1::oid),
objects (kind, name, properties) AS (
  SELECT 'table', relname, to_jsonb(c) FROM pg_class c JOIN tree USING (oid)
  UNION ALL
  SELECT 'column', attname, to_jsonb(a) FROM pg_attribute a JOIN tree ON tree.oid = attrelid WHERE attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT 'index', relname, to_jsonb(i) || jsonb_build_object('amname', amname)
  FROM pg_index i JOIN tree ON tree.oid = indrelid JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam
  UNION ALL
  SELECT 'constraint', conname, to_jsonb(k) FROM pg_constraint k WHERE conrelid IN (TABLE tree) OR confrelid IN (TABLE tree)
  UNION ALL
  SELECT 'trigger', tgname, to_jsonb(t) || jsonb_build_object('is_inactive_constraint', tgisinternal AND tgenabled NOT IN ('O', 'A'))
  FROM pg_trigger t JOIN tree ON tree.oid = tgrelid
  UNION ALL
  SELECT 'partition key', relname, to_jsonb(p) FROM pg_partitioned_table p JOIN tree ON tree.oid = partrelid JOIN pg_class c USING (oid)
  UNION ALL
  SELECT 'child table', relname, to_jsonb(i) || jsonb_build_object('relispartition', relispartition)
  FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid WHERE inhrelid IN (TABLE tree) OR inhparent IN (TABLE tree)
  UNION ALL
  SELECT 'rule', rulename, jsonb_build_object('ev_type', ev_type) FROM pg_rewrite JOIN tree ON tree.oid = ev_class
  UNION ALL
  SELECT 'dependency', objid::text::name, jsonb_build_object('classid', (SELECT relname FROM pg_class WHERE oid = classid))
  FROM pg_depend JOIN tree ON tree.oid = refobjid WHERE refclassid = 'pg_catalog.pg_class'::regclass)
SELECT coalesce((
  SELECT format('the %s %I has %s = %s', kind, name, key, coalesce(value, 'NULL'))
  FROM objects, jsonb_each_text(properties), LATERAL (SELECT (SELECT $2::jsonb) -> kind -> key) allowlist (allowed)
  WHERE (allowed = '[]' OR allowed ? coalesce(value, 'NULL')) IS NOT TRUE LIMIT 1), '')
