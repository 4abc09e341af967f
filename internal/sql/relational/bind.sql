-- Describes pg_temp.pgland_bound(). pg_depend omits built-in objects, so the OIDs
-- come from the tokens of the stored query tree, in which names escape their spaces.
WITH bound AS (SELECT oid, prosqlbody FROM pg_proc WHERE oid = 'pg_temp.pgland_bound()'::regprocedure),
fields AS MATERIALIZED (
  SELECT DISTINCT split_part(field, ' ', 1) = 'relid' AS is_relation, rtrim(split_part(field, ' ', 2), '})')::oid AS object_oid
  FROM bound, string_to_table(prosqlbody::text, ' :') field
  WHERE split_part(field, ' ', 1) IN ('relid', 'funcid', 'opfuncid', 'aggfnoid', 'winfnoid')
  UNION
  SELECT false, (SELECT oprcode::oid FROM pg_operator WHERE oid = operator_oid::oid)
  FROM bound, string_to_table(prosqlbody::text, ' :') field, string_to_table(btrim(substr(field, 6), '(o )'), ' ') operator_oid
  WHERE split_part(field, ' ', 1) IN ('opno', 'opnos')
)
SELECT json_build_object(
  'sql', pg_get_function_sqlbody(bound.oid),
  'relation_oids', ARRAY(SELECT object_oid::bigint FROM fields WHERE is_relation AND object_oid <> 0 ORDER BY 1)),
  ARRAY(SELECT object_oid FROM fields WHERE NOT is_relation)
FROM bound
