DROP SCHEMA IF EXISTS shop, backup CASCADE;
CREATE SCHEMA shop;
CREATE SCHEMA backup;
CREATE TABLE accounts (id integer PRIMARY KEY, region text NOT NULL, email text, balance bigint NOT NULL DEFAULT 100 CHECK (balance > -1000));
INSERT INTO accounts SELECT id, 'region' || id % 3, ' User' || id || '@Example.com' FROM generate_series(1, 30) id;
COMMENT ON COLUMN accounts.balance IS 'In cents';
CREATE STATISTICS account_statistics ON region, balance FROM accounts;
CREATE TABLE events (id integer PRIMARY KEY, label text);
INSERT INTO events SELECT id, 'event ' || id FROM generate_series(1, 3000) id;
CREATE TABLE plans (id serial PRIMARY KEY, code text);
INSERT INTO plans (code) VALUES ('free'), ('team');
CREATE TABLE "Orders" (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1) PRIMARY KEY, note text);
CREATE SEQUENCE invoice_numbers START 1000;
CREATE SEQUENCE countdown INCREMENT -5;
CREATE SEQUENCE tickets MAXVALUE 99 CYCLE;
CREATE FUNCTION resynchronize_plans() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('plans_id_seq', max(id)) FROM plans; END $$;

CREATE MATERIALIZED VIEW totals AS SELECT region, sum(balance) AS total FROM accounts GROUP BY region;
CREATE UNIQUE INDEX ON totals (region);
CREATE MATERIALIZED VIEW top_region AS SELECT region FROM totals ORDER BY total DESC, region LIMIT 1;
CREATE UNIQUE INDEX ON top_region (region);
CREATE FUNCTION refresh_view(view_name regclass, options text DEFAULT 'CONCURRENTLY') RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
  BEGIN EXECUTE format('REFRESH MATERIALIZED VIEW %s %s', options, view_name); END $$;

CREATE TABLE tags (id integer PRIMARY KEY, name text);
INSERT INTO tags VALUES (1, 'new'), (2, 'sale');
CREATE MATERIALIZED VIEW tag_names AS SELECT DISTINCT name FROM tags;
CREATE UNIQUE INDEX ON tag_names (name);
CREATE FUNCTION refresh_tag_names() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY tag_names; RETURN NULL; END $$;
CREATE TRIGGER refresh_after_update AFTER UPDATE ON tags EXECUTE FUNCTION refresh_tag_names();
CREATE TRIGGER refresh_after_insert AFTER INSERT ON tags FOR EACH ROW EXECUTE FUNCTION refresh_tag_names();
CREATE CONSTRAINT TRIGGER refresh_at_commit AFTER DELETE ON tags INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refresh_tag_names();

CREATE TABLE lists (id integer PRIMARY KEY, revision integer NOT NULL DEFAULT 0);
CREATE TABLE list_items (id integer PRIMARY KEY, list_id integer REFERENCES lists ON DELETE RESTRICT);
INSERT INTO lists VALUES (1), (2);
INSERT INTO list_items VALUES (1, 1), (2, 1);
CREATE VIEW list_names AS SELECT id FROM list_items;
CREATE FUNCTION count_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
CREATE TRIGGER count_revision BEFORE UPDATE ON lists FOR EACH ROW EXECUTE FUNCTION count_revision();
