-- Describes the temporary table $1. See localFacts.
SELECT json_build_object(
  'table', json_build_object('oid', c.oid::bigint, 'name', relname, 'qualified_name', format('pg_temp.%I', relname), 'columns', (
    SELECT json_agg(json_build_object('name', attname, 'type_oid', atttypid::bigint, 'type_name', format_type(atttypid, atttypmod)) ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)),
  'definitions', ARRAY(
    SELECT concat(quote_ident(attname), ' ', format_type(atttypid, atttypmod), pgland_shadow.format_collation(attcollation), CASE WHEN attnotnull THEN ' NOT NULL' END)
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
  'restriction', CASE
    WHEN relkind <> 'r' OR relhassubclass OR relhasrules OR relhastriggers OR relrowsecurity OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
      THEN 'partitions, inheritance, a foreign key, a rule, a trigger or row security'
    WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                 AND (attgenerated <> '' OR pg_get_serial_sequence(c.oid::regclass::text, attname) IS NOT NULL))
      THEN 'a generated, serial or identity column'
    WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype NOT IN ('n', 'p', 'u'))
      THEN 'a CHECK or exclusion constraint' END)
FROM pg_class c WHERE oid = $1::text::regclass
