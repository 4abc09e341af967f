-- Describes the functions whose OIDs are in $1.
SELECT json_agg(json_build_object(
    'oid', p.oid::bigint,
    'schema', (SELECT nspname FROM pg_namespace WHERE oid = p.pronamespace),
    'name', p.proname,
    'kind', p.prokind,
    'volatility', p.provolatile,
    'language', l.lanname,
    'argument_count', p.pronargs,
    'returns_set', p.proretset,
    'is_built_in', p.oid < 16384,
    'is_operator_or_cast', EXISTS (SELECT FROM pg_operator WHERE oprcode = p.oid) OR EXISTS (SELECT FROM pg_cast WHERE castfunc = p.oid),
    'definition', CASE WHEN p.oid >= 16384 AND p.prokind = 'f' AND l.lanname IN ('sql', 'plpgsql') THEN pg_get_functiondef(p.oid) END
  ) ORDER BY p.oid)
FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
WHERE p.oid = ANY ($1::oid[])
