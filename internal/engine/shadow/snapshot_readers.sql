-- Lists the functions that are not volatile and may read one of the leaf tables $1: directly, through a
-- parent, a view or a row security policy, or in dynamic SQL.
WITH RECURSIVE reached (oid, has_whole_rows) AS (
  SELECT coalesce(relid::oid, leaf), false FROM unnest($1::oid[]) leaf LEFT JOIN pg_partition_ancestors(leaf) ON true
  UNION
  SELECT coalesce(ev_class, polrelid),
    has_whole_rows OR (relkind <> 'v' AND strpos(concat(ev_action, polqual), format(':varattno 0 :vartype %s ', reltype)) > 0)
  FROM reached JOIN pg_class USING (oid) JOIN pg_depend ON refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = reached.oid
    LEFT JOIN pg_rewrite r ON classid = r.tableoid AND objid = r.oid LEFT JOIN pg_policy p ON classid = p.tableoid AND objid = p.oid
), functions AS MATERIALIZED (
  SELECT p.oid, lanname, pgland_shadow.list_words(coalesce(pg_get_function_sqlbody(p.oid), prosrc)) AS words
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
  WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND provolatile <> 'v' AND pgland.is_user_schema(nspname)
), names AS MATERIALIZED (
  SELECT pgland_shadow.list_words(relname) AS words, has_whole_rows FROM reached JOIN pg_class USING (oid) UNION SELECT '{execute}', false)
SELECT p.oid::regprocedure::text, pg_get_functiondef(p.oid), bool_or(names.words <> '{execute}' AND CASE
    WHEN lanname IN ('plpgsql', 'sql') THEN pgland_shadow.may_catch_guard_error(prosrc) ELSE pgland_shadow.may_catch_cancellation(prosrc, lanname) END),
  bool_or(has_whole_rows)
FROM functions JOIN names ON functions.words @> names.words JOIN pg_proc p ON p.oid = functions.oid GROUP BY p.oid ORDER BY 1
