-- Returns the functions that a name can denote. $1 is the kind of name, $2 its schema or '',
-- and $3 the name or an OID. If $4 is true, the name is resolved under an unknown search path.
WITH candidates (oid) AS (
  SELECT CASE WHEN $1 = 'oid' THEN $3::text::oid END
  UNION
  SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
  WHERE $1 = 'function' AND proname = $3::text::name AND CASE WHEN $2 <> '' THEN nspname = $2 ELSE $4 OR pg_function_is_visible(p.oid) END
    AND NOT starts_with(nspname, 'pgland_shadow_') AND NOT starts_with(nspname, 'pg_temp_')
  UNION
  SELECT oprcode FROM pg_operator WHERE $1 = 'operator' AND oprname = $3::text::name AND oid >= 16384
  UNION
  -- Casts, and the comparisons of CASE, BETWEEN, DISTINCT and ORDER BY, are called without being named.
  SELECT castfunc FROM pg_cast WHERE $1 = 'implicit' AND oid >= 16384
  UNION
  SELECT oprcode FROM pg_operator WHERE $1 = 'implicit' AND oprname IN ('=', '<>', '<', '<=', '>', '>=') AND oid >= 16384)
SELECT coalesce(json_agg(json_build_object(
    'oid', p.oid::bigint,
    'name', proname,
    'is_built_in', p.oid < 16384 AND pronamespace = 'pg_catalog'::regnamespace,
    'is_aggregate', prokind IN ('a', 'w'),
    'is_pure', pgland.is_pure_function(p.oid),
    'extension', (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e'),
    'signature', (pg_identify_object(p.tableoid, p.oid, 0)).identity,
    'is_strict', proisstrict,
    'volatility', provolatile,
    'language', lanname,
    'min_argument_count', pronargs - pronargdefaults,
    'max_argument_count', CASE WHEN provariadic = 0 THEN pronargs ELSE 100 END,
    'is_definer', prosecdef,
    'settings', proconfig,
    'called_oids', CASE WHEN prosqlbody IS NOT NULL THEN ARRAY(
      SELECT refobjid::bigint FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND refclassid = p.tableoid) END,
    'definition', CASE WHEN p.oid >= 16384 AND prokind = 'f' AND lanname IN ('sql', 'plpgsql') AND pgland.is_user_schema(nspname)
                       THEN pg_get_functiondef(p.oid) END) ORDER BY p.oid), '[]')
FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
WHERE p.oid = ANY (ARRAY(TABLE candidates))
