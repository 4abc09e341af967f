-- What an undo needs beyond the catalog package. Each oid is that of a table or a partition, and $1 lists the written ones.
SELECT pgland.escape_text(json_build_object(
  'indexes', (
    SELECT json_agg(json_build_object('oid', indrelid::bigint, 'is_plain', indexprs IS NULL AND indpred IS NULL AND NOT indisexclusion, 'columns', ARRAY(
      SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND (
        attnum = ANY (indkey[0:indnkeyatts - 1]) OR (indexprs IS NOT NULL OR indpred IS NOT NULL) AND attnum IN (
          SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid))
      ORDER BY attname)))
    FROM pg_index WHERE (indisunique OR indisexclusion) AND indimmediate AND indrelid = ANY ($1::oid[])),
  'identity_columns', (
    SELECT json_agg(json_build_object('oid', attrelid::bigint, 'columns', ARRAY[attname])) FROM pg_attribute
    WHERE attidentity = 'a' AND NOT attisdropped AND attrelid = ANY ($1::oid[])),
  'partition_columns', (
    SELECT json_agg(json_build_object('oid', partrelid::bigint, 'columns', pgland.list_column_names(partrelid, partattrs::int2[]))) FROM pg_partitioned_table),
  -- A domain has the output function of its base type.
  'output_functions', (
    SELECT json_object_agg(oid, (
      SELECT json_object_agg(attname, typoutput::text) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND attnum > 0))
    FROM pg_class c WHERE oid = ANY ($1::oid[])),
  'triggers', (
    SELECT json_agg(json_build_object('oid', tgrelid::bigint, 'is_before_row', tgtype & 3 = 3, 'is_on_update', tgtype & 16 = 16,
      'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr)), 'is_deferrable', tgdeferrable,
      'name', tgname, 'definition', pg_get_triggerdef(g.oid), 'language', lanname, 'body', CASE WHEN tgtype & 19 = 19 AND tgenabled <> 'D' THEN prosrc END,
      'is_in_c', lanname = 'c', 'arguments', encode(tgargs, 'escape'), 'signature', {trigger_signature},
      'source', CASE WHEN tgtype & 19 = 19 AND cardinality(tgattr::int2[]) = 0 AND tgqual IS NULL AND tgenabled IN ('O', 'A') AND lanname IN ('c', 'plpgsql') THEN prosrc END))
    FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
    WHERE NOT tgisinternal AND NOT starts_with(tgname, 'pgland_') AND tgrelid = ANY ($1::oid[])),
  'sequence_columns', (
    SELECT json_agg(json_build_object('oid', attrelid::bigint, 'columns', ARRAY[attname])) FROM pg_attribute
    WHERE attrelid = ANY ($1::oid[]) AND (attidentity <> '' OR EXISTS (
      SELECT FROM pg_attrdef d JOIN pg_depend ON classid = d.tableoid AND objid = d.oid AND refclassid = 'pg_class'::regclass JOIN pg_sequence ON seqrelid = refobjid
      WHERE adrelid = attrelid AND adnum = attnum))),
  'function_definitions', (
    SELECT json_object_agg(proname, definitions) FROM (
      SELECT proname, array_agg(pg_get_functiondef(p.oid)) AS definitions
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
      WHERE lanname NOT IN ('c', 'internal') AND pgland.is_user_schema(nspname) GROUP BY proname) functions),
  'relations_with_rules', ARRAY(SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relhasrules AND pgland.is_user_schema(nspname)),
  'has_deferrable_constraint', EXISTS (SELECT FROM pg_constraint WHERE condeferrable AND NOT condeferred AND contype <> 't'),
  'initial_values', (
    SELECT json_object_agg(attrelid, columns) FROM (
      SELECT attrelid, json_object_agg(attname, quote_literal(array_to_string(attmissingval, ''))) AS columns FROM pg_attribute WHERE atthasmissing GROUP BY attrelid) tables),
  'column_signatures', (
    SELECT json_object_agg(oid, (SELECT {signature} FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0))
    FROM pg_class c WHERE oid = ANY ($1::oid[])),
  'exact_settings', ARRAY(
    SELECT name || ' = ' || exact_values[1] FROM (VALUES ('array_nulls', '{on,true}'::text[]), ('extra_float_digits', '{1,2,3}')) exact (name, exact_values)
    WHERE current_setting(name) <> ALL (exact_values) OR EXISTS (
      SELECT FROM pg_db_role_setting, unnest(setconfig) setting
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND split_part(setting, '=', 1) = name AND split_part(setting, '=', 2) <> ALL (exact_values))),
  'is_utf8', getdatabaseencoding() = 'UTF8'
)::text)::json
