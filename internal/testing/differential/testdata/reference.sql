CREATE SCHEMA reference;
CREATE SCHEMA pgland_old;
CREATE SCHEMA pgland_new;

-- Defines the row images without triggers. A write gives a row a new ctid, and no
-- ctid is reused before the writing transaction ends.
CREATE FUNCTION reference.create_images(source regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
BEGIN
    EXECUTE format($sql$
        CREATE TABLE reference.%2$I AS SELECT tableoid AS leaf, ctid AS address, t AS image FROM %1$s t;
        CREATE VIEW pgland_old.%2$I AS SELECT (image).* FROM reference.%2$I
            WHERE (leaf, address) NOT IN (SELECT tableoid, ctid FROM %1$s) OFFSET 0;
        CREATE VIEW pgland_new.%2$I AS SELECT * FROM %1$s
            WHERE (tableoid, ctid) NOT IN (SELECT leaf, address FROM reference.%2$I) OFFSET 0
    $sql$, source, (SELECT relname FROM pg_class WHERE oid = source));
END $$;

CREATE FUNCTION reference.drop_images(source regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
BEGIN
    EXECUTE format('DROP VIEW pgland_old.%1$I, pgland_new.%1$I; DROP TABLE reference.%1$I', (SELECT relname FROM pg_class WHERE oid = source));
END $$;

CREATE FUNCTION reference.hash_row(image anyelement, seed integer) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN md5(image::text || seed::text); END $$;

-- Changes the physical order of every table's rows, and fires no trigger.
CREATE FUNCTION reference.shuffle_rows(seed integer) RETURNS void
LANGUAGE plpgsql SET search_path = '' AS $$
DECLARE
    leaf regclass;
    namespace regnamespace;
BEGIN
    FOR leaf, namespace IN
        SELECT oid, relnamespace FROM pg_class
        WHERE relkind = 'r' AND relnamespace::regnamespace::text IN ('public', 'other', 'hidden')
    LOOP
        EXECUTE format('CREATE INDEX shuffled ON %1$s (reference.hash_row(%1$s.*, %2$s)); CLUSTER %1$s USING shuffled; DROP INDEX %3$s.shuffled',
                       leaf, seed, namespace);
    END LOOP;
END $$;

-- Runs queries inside COMMIT, after the deferred triggers of the proposal. SET CONSTRAINTS ALL IMMEDIATE
-- would fire nested events in another order. Each event here queues the next round's, until round 0.
CREATE TABLE reference.rounds (round_count integer, queries json, check_count integer, commits boolean);

-- The first query returns the counts of writes, and the next check_count are checks. Each row is sent as a message.
-- The result is true if every check passes.
CREATE FUNCTION reference.run_queries(queries json, check_count integer) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    query record;
    result_row record;
    is_valid boolean := true;
BEGIN
    FOR query IN SELECT * FROM json_array_elements_text(queries) WITH ORDINALITY elements (sql, query_number) LOOP
        FOR result_row IN EXECUTE query.sql LOOP
            is_valid := is_valid AND query.query_number NOT BETWEEN 2 AND check_count + 1;
            RAISE INFO '%', json_build_object('QueryNumber', query.query_number, 'Values', ARRAY(SELECT value FROM json_each_text(to_json(result_row))))
                USING ERRCODE = 'RF001';
        END LOOP;
    END LOOP;
    RETURN is_valid;
END $$;

CREATE FUNCTION reference.run_round() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    is_valid boolean;
BEGIN
    DELETE FROM reference.rounds;
    IF NEW.round_count > 0 THEN
        INSERT INTO reference.rounds VALUES (NEW.round_count OPERATOR(pg_catalog.-) 1, NEW.queries, NEW.check_count, NEW.commits);
        RETURN NULL;
    END IF;
    -- A query is planned with the active snapshot. Here that is from the start of COMMIT, and this SELECT takes a new one.
    SELECT reference.run_queries(NEW.queries, NEW.check_count) INTO is_valid;
    IF NOT (is_valid AND NEW.commits) THEN
        RAISE SQLSTATE 'RF000';
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER run_round AFTER INSERT ON reference.rounds INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reference.run_round();
