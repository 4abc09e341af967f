-- What an undo needs beyond the catalog package. Each oid is that of a table or a partition.
-- pg_get_triggerdef locks its table and fails if that is dropped, so it is called only for the written tables, which $1 lists.
SELECT pgland.escape_text(json_build_object(
  'indexes', (
    SELECT json_agg(json_build_object('oid', indrelid::bigint, 'is_plain', indexprs IS NULL AND indpred IS NULL AND NOT indisexclusion, 'columns', ARRAY(
      SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND (
        attnum = ANY (indkey[0:indnkeyatts - 1]) OR (indexprs IS NOT NULL OR indpred IS NOT NULL) AND attnum IN (
          SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid))
      ORDER BY attname)))
    FROM pg_index WHERE (indisunique OR indisexclusion) AND indimmediate),
  'identity_columns', (
    SELECT json_agg(json_build_object('oid', attrelid::bigint, 'columns', ARRAY[attname])) FROM pg_attribute WHERE attidentity = 'a' AND NOT attisdropped),
  'numeric_columns', (
    SELECT json_agg(json_build_object('oid', oid::bigint, 'columns', ARRAY(
      SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = c.oid AND attnum > 0 AND typoutput = ANY ('{int2out,int4out,int8out,numeric_out,float4out,float8out,cash_out}'::regproc[]))))
    FROM pg_class c WHERE relkind IN ('r', 'p') AND NOT relispartition),
  'document_table_oids', ARRAY(
    SELECT DISTINCT attrelid::bigint FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE typname IN ('json', 'jsonb', 'hstore')),
  'partition_columns', (
    SELECT json_agg(json_build_object('oid', partrelid::bigint, 'columns', pgland.list_column_names(partrelid, partattrs::int2[]))) FROM pg_partitioned_table),
  'view_names', ARRAY(SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v' AND pgland.is_user_schema(nspname)),
  'set_function_names', ARRAY(SELECT DISTINCT proname FROM pg_proc WHERE proretset),
  'checked_columns', (
    SELECT json_agg(json_build_object('oid', conrelid::bigint, 'columns', ARRAY(
      SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND (attnum = ANY (conkey) OR 0 = ANY (conkey)))))
    FROM pg_constraint WHERE contype = 'c' AND conrelid = ANY ($1::oid[])),
  'generation_inputs', (
    SELECT json_agg(json_build_object('oid', adrelid::bigint, 'columns', ARRAY[a.attname, g.attname]))
    FROM pg_attrdef d JOIN pg_attribute g ON g.attrelid = adrelid AND g.attnum = adnum
    JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass AND refobjid = adrelid AND refobjsubid <> adnum
    JOIN pg_attribute a ON a.attrelid = adrelid AND a.attnum = refobjsubid WHERE adrelid = ANY ($1::oid[])),
  'triggers', (
    SELECT json_agg(json_build_object('oid', tgrelid::bigint, 'type', tgtype, 'is_deferrable', tgdeferrable, 'function_oid', tgfoid::bigint,
      'conditional_definition', CASE WHEN tgqual IS NOT NULL AND tgrelid = ANY ($1::oid[]) THEN pg_get_triggerdef(oid) END, 'old_table', tgoldtable, 'new_table', tgnewtable,
      'arguments', string_to_array(encode(tgargs, 'escape'), '\000')))
    FROM pg_trigger WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, 'pgland_')),
  'functions', (
    SELECT json_agg(json_build_object('oid', p.oid::bigint, 'name', proname, 'definition', pg_get_functiondef(p.oid), 'parameter_names', ARRAY(
      SELECT name FROM unnest(proargnames, proargmodes) parameters (name, mode) WHERE name IS NOT NULL AND coalesce(mode, 'i') NOT IN ('o', 't'))))
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
    WHERE lanname IN ('sql', 'plpgsql') AND pgland.is_user_schema(nspname)),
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
