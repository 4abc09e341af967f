-- Every permanent relation with the name $1, in any schema.
SELECT coalesce(json_agg(json_build_object(
  'oid', c.oid::bigint,
  'schema', n.nspname,
  'is_visible', pg_table_is_visible(c.oid),
  'has_schema_usage', has_schema_privilege(n.oid, 'USAGE'),
  'is_sequence', c.relkind = 'S',
  'view_definition', CASE WHEN c.relkind = 'v' AND pgland.is_user_schema(n.nspname) THEN pg_get_viewdef(c.oid) END,
  'intercepts_writes', c.relhastriggers
    OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_type <> '1')
    OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = c.oid))), '[]')
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relname = $1::name AND c.relpersistence <> 't' AND c.relkind IN ('r', 'p', 'f', 'm', 'v', 'S')
