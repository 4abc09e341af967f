-- Tables with the same columns and different keys, storage and side effects.
CREATE TABLE seed AS
SELECT id, 'k' || id AS code, md5(id::text)::uuid AS token, nullif(id * 7 % 13, 3) AS a, (id * 5 % 11)::bigint AS b,
       (ARRAY['ab', 'ac', 'b', NULL])[id % 4 + 1] AS s, timestamptz '2027-01-01 00:00+00' + (id * 3 % 10) * interval '12 hours' AS at,
       (id % 7 * 1.5)::numeric(6, 2) AS n
FROM generate_series(1, 24) id WHERE id % 5 <> 0;
ALTER TABLE seed ALTER id SET NOT NULL, ALTER b SET NOT NULL;

CREATE TABLE by_integer (LIKE seed, PRIMARY KEY (id));
CREATE TABLE by_text (LIKE seed, PRIMARY KEY (code));
CREATE TABLE by_uuid (LIKE seed, PRIMARY KEY (token));
CREATE TABLE by_pair (LIKE seed, PRIMARY KEY (id, code));
CREATE TABLE partitioned (LIKE seed, PRIMARY KEY (id)) PARTITION BY RANGE (id);
CREATE TABLE partitioned_low PARTITION OF partitioned FOR VALUES FROM (MINVALUE) TO (12);
CREATE TABLE partitioned_high PARTITION OF partitioned FOR VALUES FROM (12) TO (MAXVALUE);
CREATE TABLE full_identity (LIKE seed, PRIMARY KEY (id));
ALTER TABLE full_identity REPLICA IDENTITY FULL;
CREATE TABLE keyless (LIKE seed);
CREATE TABLE with_unique (LIKE seed, PRIMARY KEY (id), UNIQUE (code));
CREATE TABLE parent (LIKE seed, PRIMARY KEY (id));
CREATE TABLE child (LIKE seed, PRIMARY KEY (id), FOREIGN KEY (a) REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL);
CREATE TABLE with_trigger (LIKE seed, PRIMARY KEY (id));
CREATE INDEX ON by_integer (a, id);
CREATE INDEX ON by_text (b) WHERE s = 'ab';
CREATE INDEX ON by_uuid (id) INCLUDE (a);
CREATE INDEX ON partitioned (a, id);
CREATE INDEX ON child (a);

CREATE VIEW simple_view AS SELECT * FROM by_integer WHERE b > 1;
CREATE VIEW joined_view AS
  SELECT l.id, l.code, r.token, r.a, l.b, r.s, l.at, l.n FROM by_integer l LEFT JOIN by_pair r ON r.id = l.a;

CREATE FUNCTION get_b(target_id integer) RETURNS bigint LANGUAGE sql STABLE
  RETURN (SELECT b FROM by_integer WHERE id = target_id);

CREATE FUNCTION add_to_b(target_id integer, amount integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE by_integer SET b = b + amount WHERE id = target_id AND s IS NOT NULL;
END $$;

CREATE FUNCTION copy_s() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.s := (SELECT s FROM by_pair WHERE id = NEW.a ORDER BY code LIMIT 1);
  RETURN NEW;
END $$;

CREATE FUNCTION propagate_b() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE by_integer SET b = b + NEW.b WHERE id = NEW.a;
  RETURN NULL;
END $$;

CREATE TRIGGER copy_s BEFORE INSERT ON with_trigger FOR EACH ROW EXECUTE FUNCTION copy_s();
CREATE TRIGGER propagate_b AFTER INSERT OR UPDATE OF a, b ON with_trigger FOR EACH ROW EXECUTE FUNCTION propagate_b();

CREATE PROCEDURE reset_tables() LANGUAGE plpgsql AS $$
DECLARE
  name text;
BEGIN
  FOREACH name IN ARRAY '{parent, with_trigger, by_integer, by_text, by_uuid, by_pair, partitioned, full_identity, keyless, with_unique}'::text[] LOOP
    EXECUTE format('DELETE FROM %I; INSERT INTO %1$I TABLE seed', name);
  END LOOP;
  DELETE FROM child;
  INSERT INTO child SELECT * FROM seed WHERE a IS NULL OR a IN (SELECT id FROM parent);
END $$;
