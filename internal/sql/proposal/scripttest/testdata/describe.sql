-- Returns every relation of the schemas shop and backup, with its rows or its next value.
CREATE FUNCTION describe_database() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  relation record;
  contents text;
BEGIN
  FOR relation IN
    SELECT c.oid::regclass::text AS name, relkind, relpersistence, relowner::regrole, obj_description(c.oid), is_enrolled, coverage, seqincrement
    FROM pg_class c LEFT JOIN pgland.enrolment ON table_oid = c.oid LEFT JOIN pg_sequence ON seqrelid = c.oid
    WHERE relnamespace IN ('shop'::text::regnamespace, 'backup'::text::regnamespace) ORDER BY 1
  LOOP
    EXECUTE format(CASE relation.relkind
      WHEN 'i' THEN 'SELECT pg_get_indexdef(%L::regclass)'
      WHEN 'S' THEN 'SELECT last_value + is_called::integer * %2$s FROM %1$s'
      ELSE 'SELECT count(*) || '' rows, '' || sum(hashtext(to_json(r)::text)) FROM %s r' END, relation.name, relation.seqincrement) INTO contents;
    RETURN NEXT concat(relation, ' ', contents);
  END LOOP;
END $$;
RESET ROLE;
CREATE SCHEMA restricted;
CREATE SEQUENCE restricted.numbers;
CREATE MATERIALIZED VIEW restricted.answers AS SELECT 1 AS id;
CREATE UNIQUE INDEX ON restricted.answers (id);
GRANT USAGE ON SCHEMA restricted TO app;
GRANT USAGE ON restricted.numbers TO app;
ALTER ROLE app SET search_path = shop;
