-- Reports whether the printed definition of view $1 can resolve to another operator under the session's search path.
-- NULLIF, IS DISTINCT FROM, CASE ... WHEN, a row comparison and USING cannot name their operator's schema.
SELECT EXISTS (
  SELECT FROM pg_catalog.pg_rewrite r JOIN pg_catalog.pg_depend ON classid OPERATOR(pg_catalog.=) r.tableoid AND objid OPERATOR(pg_catalog.=) r.oid
  WHERE ev_class OPERATOR(pg_catalog.=) $1::pg_catalog.oid AND refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_operator'::pg_catalog.regclass
    AND NOT pg_catalog.pg_operator_is_visible(refobjid)
    AND ev_action::pg_catalog.text OPERATOR(pg_catalog.~) '[{](NULLIFEXPR|DISTINCTEXPR|CASEEXPR :casetype [0-9]+ :casecollid [0-9]+ :arg [{][A-Z]+|ROWCOMPAREEXPR) |:usingClause [(]')
