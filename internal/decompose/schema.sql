SELECT json_build_object(
  'functions', (
    SELECT json_object_agg(proname, overloads) FROM (
      SELECT p.proname, json_agg(json_build_object(
          'oid', p.oid::bigint,
          'is_built_in', p.oid < 16384,
          'is_aggregate', p.prokind IN ('a', 'w'),
          'volatility', p.provolatile,
          'language', l.lanname,
          'has_own_context', p.prosecdef OR p.proconfig IS NOT NULL,
          'definition', CASE WHEN p.oid >= 16384 AND p.prokind = 'f' AND l.lanname IN ('sql', 'plpgsql') AND n.nspname <> 'pgland'
                             THEN pg_get_functiondef(p.oid) END)) AS overloads
      FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang JOIN pg_namespace n ON n.oid = p.pronamespace
      WHERE n.nspname <> 'pgland_clock' AND NOT starts_with(n.nspname, 'pgland_shadow')
      GROUP BY p.proname) named),
  'operators', (
    SELECT json_object_agg(oprname, names) FROM (
      SELECT oprname, json_agg(DISTINCT proname) AS names
      FROM pg_operator o JOIN pg_proc p ON p.oid = o.oprcode WHERE o.oid >= 16384 GROUP BY oprname) named),
  'cast_functions', ARRAY(SELECT DISTINCT proname FROM pg_cast c JOIN pg_proc p ON p.oid = c.castfunc WHERE c.oid >= 16384),
  'triggers', (
    SELECT json_agg(json_build_object(
        'table_oid', t.tgrelid::bigint, 'function_oid', p.oid::bigint, 'function_name', p.proname,
        'definition', pg_get_triggerdef(t.oid)) ORDER BY t.tgname)
    FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid JOIN pg_namespace n ON n.oid = p.pronamespace
    WHERE NOT t.tgisinternal AND t.tgenabled IN ('O', 'A') AND n.nspname NOT IN ('pgland', 'pgland_shadow')),
  'views', (
    SELECT json_agg(json_build_object(
        'schema', n.nspname, 'name', c.relname, 'is_visible', pg_table_is_visible(c.oid), 'definition', pg_get_viewdef(c.oid)))
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_rewrite r ON r.ev_class = c.oid AND r.ev_type = '1'
    WHERE c.relkind = 'v' AND c.oid >= 16384 AND strpos(r.ev_action, ':hasAggs true') > 0 AND has_table_privilege(c.oid, 'SELECT')),
  'rule_table_oids', ARRAY(SELECT DISTINCT ev_class::bigint FROM pg_rewrite WHERE ev_type <> '1')
)
