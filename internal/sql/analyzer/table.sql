-- The details of the table table_oid. Triggers, constraints and indexes are those of
-- its whole partition tree.
-- pg_partition_tree would lock every partition, which counts as an access.
-- With IN instead of an array, the planner scans whole catalogs for each table.
WITH RECURSIVE descendants AS (
  SELECT oid, oid = table_oid AS is_part_of_table FROM coalesce(pg_partition_root(table_oid)::oid, table_oid) oid
  UNION ALL
  SELECT inhrelid, is_part_of_table OR inhrelid = table_oid FROM descendants JOIN pg_inherits ON inhparent = descendants.oid
), tree AS (
  SELECT oid FROM descendants
)
SELECT json_build_object(
  'estimated_row_count', (SELECT sum(greatest(reltuples, 0)) FROM pg_class
    WHERE relkind <> 'p' AND oid = ANY (ARRAY(SELECT oid FROM descendants WHERE is_part_of_table))),
  'has_rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = table_oid AND ev_type <> '1'),
  'attributes', (
    SELECT json_object_agg(a.attname, json_build_object(
      'base_type_oid', t.oid::bigint,
      'base_type_name', format_type(t.oid, -1),
      'is_enum', t.typtype = 'e' AND t.oid = a.atttypid,
      'is_identity', a.attidentity <> '',
      'identity_sequence', (SELECT objid::regclass::text FROM pg_depend WHERE a.attidentity <> '' AND classid = 'pg_class'::regclass
        AND refclassid = 'pg_class'::regclass AND refobjid = coalesce(pg_partition_root(a.attrelid), a.attrelid) AND deptype = 'i'
        AND refobjsubid = (SELECT attnum FROM pg_attribute WHERE attrelid = refobjid AND attname = a.attname)),
      'collation', (SELECT format('%s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = a.attcollation),
      'domain_checks', ARRAY(SELECT pg_get_expr(conbin, 0) FROM pg_constraint
        WHERE t.oid <> a.atttypid AND contypid > 0 AND contype = 'c' AND pg_basetype(contypid) = t.oid),
      'domain_default', (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = a.atttypid AND d.adbin IS NULL),
      'default', pg_get_expr(d.adbin, d.adrelid)))
    FROM pg_attribute a
    JOIN pg_type t ON t.oid = pg_basetype(a.atttypid)
    LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
    WHERE a.attrelid = table_oid AND a.attnum > 0 AND NOT a.attisdropped),
  'policies', ARRAY(
    SELECT pg_get_expr(expression, polrelid)
    FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) expressions (expression)
    WHERE polrelid = table_oid AND polname <> 'pgland_runner' AND expression IS NOT NULL),
  'partition_columns', ARRAY(
    SELECT DISTINCT attname FROM pg_partitioned_table
    JOIN pg_attribute ON attrelid = partrelid AND attnum > 0 AND (attnum = ANY (partattrs) OR partexprs IS NOT NULL)
    WHERE partrelid = ANY (ARRAY(TABLE tree))),
  'triggers', ARRAY(
    SELECT json_build_object('definition', pg_get_triggerdef(g.oid), 'function_name', p.proname, 'function_oid', p.oid::bigint,
      'table_oid', g.tgrelid::bigint,
      'is_conditional', ARRAY(TABLE tree) <> ARRAY(SELECT t FROM unnest(ARRAY(TABLE tree)) t WHERE EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = t AND tgname = g.tgname AND tgfoid = g.tgfoid
          AND tgenabled IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END))))
    FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
    WHERE g.tgrelid = ANY (ARRAY(TABLE tree)) AND NOT g.tgisinternal AND g.tgparentid = 0
      AND p.pronamespace NOT IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace)
    ORDER BY g.oid),
  'unique_indexes', ARRAY(
    SELECT DISTINCT jsonb_build_object(
      'columns', ARRAY(SELECT attname FROM pg_attribute
        WHERE attrelid = i.indrelid AND attnum = ANY (i.indkey[0:i.indnkeyatts - 1]) ORDER BY 1),
      'expression_columns', ARRAY(SELECT DISTINCT attname FROM pg_depend
        JOIN pg_attribute ON attrelid = i.indrelid AND attnum > 0 AND NOT attisdropped AND refobjsubid IN (0, attnum)
        WHERE (i.indexprs IS NOT NULL OR i.indpred IS NOT NULL) AND deptype IN ('a', 'n')
          AND classid = 'pg_class'::regclass AND objid = i.indexrelid AND refobjid = i.indrelid
          AND (refobjsubid > 0 OR strpos(concat(i.indexprs, i.indpred), ':varattno 0 ') > 0) ORDER BY 1),
      'is_deferrable', NOT i.indimmediate,
      'predicate', pg_get_expr(i.indpred, i.indrelid),
      'expressions', pg_get_expr(i.indexprs, i.indrelid),
      -- Another collation or operator class can consider different values equal.
      'has_custom_comparison', i.indisexclusion
        OR EXISTS (SELECT FROM pg_collation WHERE oid = ANY (i.indcollation) AND NOT collisdeterministic)
        OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (i.indclass) AND NOT opcdefault),
      'has_custom_equality', i.indisexclusion OR i.indnullsnotdistinct
        OR EXISTS (SELECT FROM pg_collation WHERE oid = ANY (i.indcollation) AND NOT collisdeterministic)
        OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (i.indclass) AND NOT opcdefault))
    FROM pg_index i WHERE i.indrelid = ANY (ARRAY(TABLE tree)) AND (i.indisunique OR i.indisexclusion)
      -- An inheritance child has its own definition, and can have further columns.
      AND (i.indrelid = table_oid OR pg_partition_root(table_oid) IS NOT NULL)),
  'indexes', (
    SELECT json_object_agg(c.relname, json_build_object(
      'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = i.indrelid AND attnum > 0 AND NOT attisdropped
        AND (attnum = ANY (i.indkey[0:i.indnkeyatts - 1]) OR strpos(concat(i.indexprs, i.indpred), ':varattno 0 ') > 0
             OR strpos(concat(i.indexprs, i.indpred), format(':varattno %s ', attnum)) > 0)),
      'predicate', pg_get_expr(i.indpred, i.indrelid)))
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid WHERE i.indrelid = table_oid),
  -- What a write of a row evaluates.
  'expressions', ARRAY(
    SELECT DISTINCT 'ROW(' || pg_get_expr(tree, owner_oid) || ')'
    FROM (SELECT adbin, adrelid FROM pg_attrdef WHERE adrelid = ANY (ARRAY(TABLE tree))
          UNION ALL SELECT conbin, conrelid FROM pg_constraint WHERE conrelid = ANY (ARRAY(TABLE tree))
          UNION ALL SELECT indexprs, indrelid FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE tree))
          UNION ALL SELECT indpred, indrelid FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE tree))
          UNION ALL SELECT partexprs, partrelid FROM pg_partitioned_table WHERE partrelid = ANY (ARRAY(TABLE tree))) stored (tree, owner_oid)
    WHERE tree IS NOT NULL
    -- The NOT NULL constraints that the root does not have.
    UNION SELECT format('ROW(%I IS NOT NULL)', member.attname) FROM pg_attribute member
    JOIN pg_attribute root ON root.attrelid = coalesce(pg_partition_root(table_oid)::oid, table_oid) AND root.attname = member.attname
    WHERE member.attrelid = ANY (ARRAY(TABLE tree)) AND member.attnotnull AND NOT root.attnotnull))
