-- Returns the conditions of the domains in each user-defined type named $1, and in its element, field and base types.
WITH RECURSIVE types (oid) AS (
  SELECT oid FROM pg_type WHERE typname = $1::text::name AND oid >= 16384
  UNION
  SELECT d.refobjid FROM types JOIN pg_type t USING (oid), LATERAL (VALUES ('pg_type'::regclass, t.oid), ('pg_class', t.typrelid)) own (classid, objid)
    JOIN pg_depend d USING (classid, objid)
  WHERE d.refclassid = 'pg_type'::regclass)
SELECT pg_get_expr(conbin, 0) FROM pg_constraint WHERE contypid IN (TABLE types) AND contype = 'c'
