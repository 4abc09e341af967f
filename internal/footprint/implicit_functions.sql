-- The names of the user-defined functions that can read tables and that SQL text
-- can invoke without naming them: through an operator, a cast or a domain.
SELECT coalesce(array_agg(DISTINCT p.proname::text), '{}')
FROM (SELECT oprcode::oid AS oid FROM pg_operator WHERE oid >= 16384
      UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384
      UNION SELECT d.refobjid
        FROM (SELECT tableoid, oid FROM pg_constraint WHERE contypid >= 16384
              UNION ALL SELECT tableoid, oid FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL) owners
        JOIN pg_depend d ON d.classid = owners.tableoid AND d.objid = owners.oid AND d.refclassid = 'pg_proc'::regclass) implicit
JOIN pg_proc p ON p.oid = implicit.oid
JOIN pg_language l ON l.oid = p.prolang
WHERE p.oid >= 16384 AND p.provolatile <> 'i' AND l.lanname NOT IN ('c', 'internal')
