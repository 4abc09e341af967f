WITH unvalidated_types AS MATERIALIZED (SELECT array_agg(type_oid) AS oids, array_agg(base_oid) AS base_oids FROM pgland.list_unvalidated_types())
SELECT pgland.escape_text(json_build_object(
  'schema_version', pgland.get_schema_version(),
  'settings_digest', current_setting('pgland.settings_digest', true),
  'has_standard_settings', pgland.has_standard_settings(),
  'detaching_oids', pgland.list_detaching_partitions(NULL)::bigint[],
  'search_path', current_schemas(false),
  'tables', (SELECT json_agg(described ORDER BY described.oid) FROM (
    SELECT
      c.oid::bigint AS oid,
      n.nspname AS schema,
      c.relname AS name,
      pgland.format_table_name(n.nspname, c.relname) AS qualified_name,
      c.relkind AS kind,
      coalesce(pg_partition_root(c.oid)::oid, c.oid)::bigint AS root_oid,
      ARRAY(SELECT inhrelid::bigint FROM pg_inherits WHERE inhparent = c.oid AND c.relhassubclass ORDER BY 1) AS child_oids,
      (SELECT json_agg(json_build_object(
          'name', a.attname,
          'number', a.attnum,
          'type_oid', a.atttypid::bigint,
          'type_name', format_type(a.atttypid, a.atttypmod),
          'output_function', (SELECT typoutput FROM pg_type WHERE oid = a.atttypid),
          'is_not_null', a.attnotnull AND a.attnum <> ALL (unvalidated.column_numbers),
          'is_generated', a.attgenerated <> '',
          'has_default', a.atthasdef OR a.attidentity <> '',
          'type_members', {type_members},
          'is_virtual', a.attgenerated = 'v',
          'is_deterministic', coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = a.attcollation), true)
        ) ORDER BY a.attnum)
        FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped) AS columns,
      ARRAY(SELECT {column_version} FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum) AS column_versions,
      c.relfilenode::bigint AS file_node,
      pgland.describe_base_columns(c.oid, unvalidated_types.oids, unvalidated_types.base_oids) AS base_columns,
      CASE WHEN NOT has_table_privilege(c.oid, 'SELECT') AND has_any_column_privilege(c.oid, 'SELECT') THEN pgland.describe_granted_columns(c.oid) END AS granted_columns,
      (SELECT pgland.list_column_names(c.oid, i.indkey[0:i.indnkeyatts - 1])
        FROM pg_index i
        WHERE i.indrelid = c.oid AND i.indisunique AND i.indisvalid AND i.indpred IS NULL AND i.indexprs IS NULL
          AND NOT EXISTS (SELECT FROM pg_attribute a
            WHERE a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
              AND (NOT a.attnotnull OR a.attnum = ANY (unvalidated.column_numbers)))
        ORDER BY i.indisprimary DESC, i.indisreplident DESC, i.indexrelid LIMIT 1) AS key,
      (SELECT json_agg(pgland.list_column_names(c.oid, i.indkey[0:i.indnkeyatts - 1]) ORDER BY i.indisprimary DESC, i.indisreplident DESC, i.indexrelid)
        FROM pg_index i WHERE i.indrelid = c.oid AND i.indisunique AND i.indisvalid AND i.indpred IS NULL AND i.indexprs IS NULL) AS unique_keys,
      (SELECT json_agg(json_build_object(
          'columns', pgland.list_column_names(c.oid, CASE
            WHEN i.indexprs IS NULL THEN i.indkey[0:i.indnkeyatts - 1]
            WHEN strpos(i.indexprs, ':varattno 0 ') = 0 THEN i.indkey[0:i.indnkeyatts - 1] || ARRAY(
              SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND strpos(i.indexprs, format(':varattno %s ', attnum)) > 0) END),
          'is_partial', i.indpred IS NOT NULL OR NOT i.indisvalid OR i.indisexclusion,
          'has_custom_equality', i.indexprs IS NOT NULL OR i.indisexclusion OR i.indnullsnotdistinct
            OR EXISTS (SELECT FROM pg_collation WHERE oid = ANY (i.indcollation) AND NOT collisdeterministic)
            OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (i.indclass) AND NOT opcdefault)) ORDER BY i.indexrelid)
        FROM pg_index i WHERE i.indrelid = c.oid AND (i.indisunique OR i.indisexclusion)
          AND NOT (SELECT relispartition FROM pg_class WHERE oid = i.indexrelid)) AS conflict_keys,
      (SELECT pgland.list_column_names(c.oid, i.indkey[0:i.indnkeyatts - 1])
        FROM pg_index i WHERE i.indexrelid = pgland.find_identity_index(c.oid)) AS replica_identity,
      c.relreplident = 'f' AS has_full_identity,
      (SELECT json_agg(json_build_object(
          'columns', pgland.list_column_names(c.oid, k.conkey),
          'referenced_oid', k.confrelid::bigint,
          'referenced_columns', pgland.list_column_names(k.confrelid, k.confkey),
          'on_update', k.confupdtype,
          'on_delete', k.confdeltype
        ) ORDER BY k.oid)
        FROM pg_constraint k
        WHERE k.conrelid = c.oid AND k.contype = 'f'
          -- A reference to a partitioned table has one more row per referenced partition.
          AND NOT EXISTS (SELECT FROM pg_constraint p WHERE p.oid = k.conparentid AND p.conrelid = c.oid)) AS foreign_keys,
      c.relrowsecurity AS has_row_security,
      c.relhasrules AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '3') AS has_insert_rule,
      c.relkind IN ('p', 'm') OR coalesce(e.is_enrolled, false) AS is_enrolled,
      coalesce(e.coverage, 'none') AS coverage
    FROM pg_class c
    JOIN pg_namespace n ON n.oid = c.relnamespace
    -- Since PostgreSQL 18, a NOT NULL constraint can be NOT VALID, so that its column has NULLs.
    CROSS JOIN LATERAL (SELECT ARRAY(SELECT conkey[1] FROM pg_constraint WHERE conrelid = c.oid AND contype = 'n' AND NOT convalidated)) unvalidated (column_numbers)
    CROSS JOIN unvalidated_types
    LEFT JOIN pgland.enrolment e ON e.table_oid = c.oid
    WHERE c.relkind IN ('r', 'p', 'f', 'm') AND pgland.is_user_schema(n.nspname)
  ) described)
)::text)::json
