-- Every function with the name $1, in any schema.
SELECT coalesce(json_agg(json_build_object(
  'oid', p.oid::bigint,
  'name', p.proname,
  'is_builtin', p.oid < 16384,
  'language', l.lanname,
  'volatility', p.provolatile,
  'accepts_null', NOT p.proisstrict,
  'extension', (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'),
  'is_pure', pgland.is_pure_function(p.oid),
  'is_trigger', p.prorettype IN ('trigger'::regtype, 'event_trigger'::regtype),
  'is_definer', p.prosecdef,
  'setting_names', ARRAY(SELECT pg_catalog.split_part(setting, '=', 1) FROM pg_catalog.unnest(p.proconfig) setting),
  'definition', CASE WHEN p.oid >= 16384 AND p.prokind <> 'a' AND l.lanname IN ('sql', 'plpgsql')
    -- Such a function is opaque, so that its execution calls pgland.protect_hidden_rows.
    AND NOT EXISTS (SELECT FROM pg_catalog.unnest(p.proconfig) setting WHERE pg_catalog.starts_with(setting, 'session_authorization='))
    THEN pg_get_functiondef(p.oid) END,
  -- The functions that an aggregate runs.
  'component_names', ARRAY(SELECT c.proname FROM pg_aggregate g JOIN pg_proc c ON c.oid IN (
    aggtransfn, aggfinalfn, aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn)
    WHERE g.aggfnoid = p.oid AND p.oid >= 16384),
  'is_aggregate', p.prokind = 'a') ORDER BY p.oid), '[]')
FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
WHERE p.proname = $1::name
  -- These stand in for the built-in functions of the same name.
