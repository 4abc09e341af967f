-- Describes root table $1, whose key has the columns $2. See tableFacts.
WITH tree AS (SELECT relid::oid AS oid, isleaf FROM pg_partition_tree($1::oid) UNION SELECT oid, relkind <> 'p' FROM pg_class WHERE oid = $1::oid),
columns AS NOT MATERIALIZED (SELECT a.* FROM pg_attribute a JOIN tree ON tree.oid = a.attrelid WHERE a.attnum > 0 AND NOT a.attisdropped),
-- PostgreSQL neither maintains nor reads an index that is not ready.
indexes AS (
  SELECT i.*, c.relname, pgland.list_column_names(indrelid, indkey[0:indnkeyatts - 1]) AS plain_columns,
         indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
           AND pgland.list_column_names(indrelid, indkey[0:indnkeyatts - 1]) = $2::text[]::name[] AS is_key
  FROM pg_index i JOIN tree ON tree.oid = indrelid JOIN pg_class c ON c.oid = indexrelid
  WHERE indisready),
entries AS (
  SELECT indexrelid, position, oprnamespace::regnamespace::text AS operator_schema,
         opcdefault AND oprname = '=' AND indcollation[position] = coalesce(a.attcollation, indcollation[position]) AS is_standard,
         coalesce(quote_ident(attname),
           format('(%s)%s', pg_get_indexdef(indexrelid, position + 1, false), pgland_shadow.format_collation(indcollation[position]))) AS expression
  FROM indexes CROSS JOIN generate_series(0, indnkeyatts - 1) position JOIN pg_opclass c ON c.oid = indclass[position]
    JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3
    JOIN pg_operator o ON o.oid = amopopr LEFT JOIN pg_attribute a ON attrelid = indrelid AND attnum = indkey[position]
  WHERE indisunique AND indrelid = $1::oid)
SELECT json_build_object(
  'leaves', (
    SELECT json_object_agg(c.oid, json_build_object(
        'condition', coalesce(pg_get_partition_constraintdef(c.oid), 'true'),
        'byte_count', pg_total_relation_size(c.oid),
        -- A table that was never analysed is assumed to have 60 rows on a page.
        'row_count', (pg_relation_size(c.oid) / 8192 * CASE WHEN c.relpages > 0 AND c.reltuples > 0 THEN c.reltuples / c.relpages ELSE 60 END)::bigint,
        'restriction', pgland_shadow.find_restriction(c.oid, current_user)))
    FROM tree JOIN pg_class c USING (oid) WHERE isleaf),
  'columns', (
    SELECT json_object_agg(attname, json_build_object(
        'type_name', typname,
        'timestamp_type', (
          WITH RECURSIVE bases (oid, modifier) AS (
            SELECT atttypid, atttypmod UNION ALL SELECT typbasetype, typtypmod FROM bases JOIN pg_type USING (oid) WHERE typtype = 'd')
          SELECT format_type(oid, modifier) FROM bases WHERE oid IN ('pg_catalog.timestamptz'::regtype, 'pg_catalog.timestamp'::regtype)),
        'is_text_or_number', pg_basetype(atttypid) = ANY ('{pg_catalog.text, pg_catalog.varchar, pg_catalog.int4, pg_catalog.int8, pg_catalog.numeric, pg_catalog.float8}'::regtype[]),
        'is_json', pg_basetype(atttypid) IN ('pg_catalog.json'::regtype, 'pg_catalog.jsonb'::regtype),
        'is_virtual', attgenerated = 'v',
        'forbids_toast', attstorage = 'p' AND typstorage <> 'p',
        'generation', CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END,
        'inputs', pgland.list_column_names(attrelid, ARRAY(
          SELECT refobjsubid::smallint FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refobjid = attrelid)),
        'default', CASE WHEN attidentity <> '' THEN format('nextval(%L::regclass)', serial.name)
                        WHEN attgenerated = '' THEN coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), quote_literal(typdefault)) END,
        'sequence_oid', coalesce(serial.name::regclass::oid, (
          SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid
            AND pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', refobjid::regclass)))::bigint,
        'unusable_sequence', CASE WHEN NOT has_sequence_privilege(serial.name, 'USAGE, UPDATE') THEN serial.name END))
    FROM columns JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum,
      LATERAL (SELECT CASE WHEN attidentity <> '' THEN pg_get_serial_sequence(attrelid::regclass::text, attname) END) serial (name)
    WHERE attrelid = $1::oid),
  'indexes', (
    SELECT json_agg(json_build_object(
        'oid', indexrelid::bigint,
        'name', relname,
        'table_oid', indrelid::bigint,
        'is_key', is_key,
        'is_unique', indisunique,
        'is_exclusion', indisexclusion,
        'is_deferrable', NOT indimmediate,
        'needs_rows', (SELECT amname = 'ivfflat' FROM pg_class index_class JOIN pg_am am ON am.oid = index_class.relam WHERE index_class.oid = indexrelid),
        'is_inherited', EXISTS (SELECT FROM pg_inherits WHERE inhrelid = indexrelid),
        'predicate', coalesce(pg_get_expr(indpred, indrelid), 'true'),
        'expressions', pg_get_expr(indexprs, indrelid),
        -- An expression can read the whole row, which leaves no dependency on a column.
        'columns', CASE WHEN strpos(concat(indexprs, indpred), ':varattno 0 ') > 0 THEN pgland.list_column_names(indrelid, NULL)
                        ELSE plain_columns || pgland.list_column_names(indrelid, ARRAY(
                          SELECT refobjsubid::smallint FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid
                            AND (indexprs IS NOT NULL OR indpred IS NOT NULL))) END,
        'entries', (SELECT json_agg(e ORDER BY position) FROM entries e WHERE e.indexrelid = i.indexrelid
                    HAVING bool_and(is_standard) AND count(*) = indnkeyatts AND (is_key OR NOT indnullsnotdistinct))) ORDER BY indexrelid)
    FROM indexes i),
  'constraints', (
    SELECT json_agg(json_build_object(
        'name', conname,
        'table_oid', conrelid::bigint,
        'not_null_column', CASE WHEN contype = 'n' THEN (pgland.list_column_names(conrelid, conkey))[1] END,
        'condition', coalesce(pg_get_expr(conbin, conrelid), format('num_nulls(%I) = 0', coalesce((pgland.list_column_names(conrelid, conkey))[1], ''))),
        'scope', coalesce(pg_get_partition_constraintdef(conrelid), 'true'),
        'reads_time', EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = conrelid AND attnum = ANY (conkey) AND typcategory IN ('D', 'R')),
        'is_valid', convalidated))
    FROM pg_constraint k JOIN tree ON tree.oid = conrelid
    WHERE (contype = 'c' OR (contype = 'n' AND NOT convalidated)) AND (conrelid = $1::oid OR coninhcount = 0)
      AND (to_jsonb(k) ->> 'conenforced')::boolean IS NOT FALSE),
  'foreign_keys', (
    SELECT json_agg(json_build_object(
        'name', conname,
        'child_oid', conrelid::bigint,
        'child_columns', pgland.list_column_names(conrelid, conkey),
        'parent_oid', confrelid::bigint,
        'parent_columns', pgland.list_column_names(confrelid, confkey),
        'cleared_columns', pgland.list_column_names(conrelid, coalesce(confdelsetcols, conkey)),
        'on_delete', confdeltype,
        'is_match_full', confmatchtype = 'f',
        'is_deferrable', condeferrable,
        'is_deferred', condeferred,
        'condition', conditions[1],
        'parent_condition', conditions[2]) ORDER BY k.oid)
    FROM pg_constraint k, LATERAL (SELECT ARRAY(
      -- These are the comparisons that PostgreSQL's own triggers make.
      SELECT CASE WHEN bool_and(p.attcollation = c.attcollation) THEN string_agg(format('parent.%I%s OPERATOR(%s.%s) %s.%I%s',
               p.attname, '::' || format_type(nullif(oprleft, p.atttypid), -1), oprnamespace::regnamespace, oprname,
               alias, c.attname, '::' || format_type(nullif(oprright, c.atttypid), -1)), ' AND ') END
      FROM (VALUES ('child', conrelid, conkey, conpfeqop), ('logged', confrelid, confkey, conppeqop)) side (alias, table_oid, numbers, operator_oids),
        unnest(confkey, numbers, operator_oids) pair (parent_number, number, operator_oid), pg_operator o, pg_attribute p, pg_attribute c
      WHERE o.oid = operator_oid AND p.attrelid = confrelid AND p.attnum = parent_number AND c.attrelid = table_oid AND c.attnum = number
      GROUP BY alias ORDER BY alias)) formatted (conditions)
    WHERE contype = 'f' AND conparentid = 0 AND (conrelid IN (SELECT oid FROM tree) OR confrelid IN (SELECT oid FROM tree))
      AND (to_jsonb(k) ->> 'conenforced')::boolean IS NOT FALSE),
  'triggers', (
    SELECT json_agg(json_build_object('table_oid', tgrelid::bigint, 'function_oid', tgfoid::bigint, 'definition', pg_get_triggerdef(t.oid),
      'name', tgname, 'is_from_root', tgparentid <> 0 OR tgrelid = $1::oid) ORDER BY tgname)
    FROM pg_trigger t JOIN tree ON tree.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
    WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND pronamespace NOT IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace)),
  'partition_columns', ARRAY(SELECT DISTINCT attname FROM columns JOIN pg_partitioned_table ON partrelid = attrelid AND attnum = ANY (partattrs)),
  'unstable_key_type', (
    WITH RECURSIVE types (oid) AS (
      SELECT atttypid FROM columns WHERE attrelid = $1::oid AND attname = ANY ($2::text[]::name[])
      UNION
      SELECT part FROM types JOIN pg_type t USING (oid), unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) part)
    SELECT min(typname::text) FROM types JOIN pg_type USING (oid) WHERE typnamespace = 'pg_catalog'::regnamespace
      AND (typname = 'money' OR starts_with(typname, 'reg') OR typname = 'interval' AND current_setting('IntervalStyle') = 'sql_standard')),
  'is_published', pgland_shadow.is_published($1::oid::regclass),
  'can_insert', has_table_privilege($1::oid, 'INSERT'),
  'restriction', coalesce(
    (SELECT format('role "%s" cannot read all of it', current_user) WHERE NOT has_table_privilege($1::oid, 'SELECT')),
    (SELECT format('its partitions generate column %I differently', attname) FROM columns JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
     WHERE attgenerated <> '' GROUP BY attname HAVING count(DISTINCT pg_get_expr(adbin, adrelid)) > 1 LIMIT 1),
    -- Staging parses these definitions again, under the role's search path.
    (SELECT format('%s can use operator %s without its schema, which is not in the search path', pg_describe_object(classid, objid, 0), refobjid::regoperator)
     FROM (SELECT tableoid, oid, conbin::text FROM pg_constraint WHERE conrelid IN (SELECT oid FROM tree)
           UNION ALL SELECT tableoid, oid, adbin::text FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM tree)
           UNION ALL SELECT tableoid, oid, tgqual::text FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM tree)) definitions (classid, objid, nodes)
       JOIN pg_depend USING (classid, objid)
     WHERE refclassid = 'pg_operator'::regclass AND nodes ~ '[{](NULLIFEXPR|DISTINCTEXPR|CASEEXPR :casetype [0-9]+ :casecollid [0-9]+ :arg [{][A-Z]+|ROWCOMPAREEXPR) ' AND NOT pg_operator_is_visible(refobjid) LIMIT 1),
    (SELECT format('the name of its column %I is reserved', attname) FROM columns WHERE starts_with(attname, 'pgland_') LIMIT 1))
)
