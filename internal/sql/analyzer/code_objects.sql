-- The objects that an execution can use although no plan names them. A function that
-- this transaction has disabled has a name and an OID that last only until it ends.
SELECT json_agg(oid::bigint)
FROM (SELECT oid FROM pg_proc WHERE proname <> ALL (ARRAY(SELECT proname FROM pg_proc WHERE oid >= 16384 AND pgland.is_own_version(xmin)))
      UNION ALL SELECT oid FROM pg_class WHERE relkind IN ('v', 'c', 'S') AND relpersistence <> 't') objects
WHERE oid >= 16384
