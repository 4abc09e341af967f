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
