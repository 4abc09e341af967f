-- The code that SQL text can invoke without naming it. A declared volatility is
-- trusted only in an extension.
WITH implicit (oid, is_event_trigger) AS (
  SELECT oprcode::oid, false FROM pg_operator WHERE oid >= 16384
  UNION SELECT castfunc, false FROM pg_cast WHERE oid >= 16384
  UNION SELECT amproc::oid, false FROM pg_amproc WHERE oid >= 16384
  UNION SELECT unnest(ARRAY[rngcanonical, rngsubdiff])::oid, false FROM pg_range WHERE rngtypid >= 16384
  UNION SELECT evtfoid, true FROM pg_event_trigger WHERE evtenabled <> 'D' AND evtevent <> 'login'
)
SELECT json_build_object(
  'functions', ARRAY(
    SELECT json_build_object('oid', p.oid::bigint, 'name', p.proname, 'is_event_trigger', is_event_trigger)
    FROM implicit JOIN pg_proc p USING (oid) JOIN pg_language l ON l.oid = p.prolang
    WHERE p.pronamespace <> 'pgland'::regnamespace
      AND NOT ((p.provolatile = 'i' OR l.lanname IN ('c', 'internal'))
        AND EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'))
      -- CREATE TYPE ... AS RANGE adds a cast to its multirange.
      AND NOT (l.lanname = 'internal' AND p.prosrc = 'multirange_constructor1')),
  'domain_expressions', ARRAY(
    SELECT pg_get_expr(conbin, 0) FROM pg_constraint WHERE contypid >= 16384 AND conbin IS NOT NULL
    UNION SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL),
  'extension_names', ARRAY(SELECT extname FROM pg_extension),
  'comparisons', ARRAY(
    SELECT json_build_array(pg_basetype(oprleft)::oid::bigint, pg_basetype(oprright)::oid::bigint)
    FROM pg_operator WHERE oid >= 16384 AND oprleft <> 0 AND oprname IN ('=', '<>', '<', '<=', '>', '>=', '~~', '!~~', '^@')),
  'has_update_rule', EXISTS (SELECT FROM pg_rewrite WHERE oid >= 16384 AND ev_type = '2'),
  'has_nondeterministic_collation', EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic))
