-- Which swapped tables may be in the user's publications. See publications.go.

-- Returns the user's publications that have a leaf of the table target, or that have the jobs' own tables.
CREATE OR REPLACE FUNCTION pgland_shadow.list_publications(target regclass) RETURNS TABLE (publication_oid oid, publication_name text, has_job_tables boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off AS $$
DECLARE
  related_oids oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname NOT IN ('pgland_keyed', 'pgland_keyless')) THEN
    RETURN;
  END IF;
  related_oids := ARRAY(SELECT relid::oid FROM pg_partition_ancestors(target) UNION SELECT relid::oid FROM pg_partition_tree(target) UNION SELECT target::oid);
  RETURN QUERY
    SELECT p.oid, quote_ident(pubname), job_tables.is_included
    FROM pg_publication p,
      LATERAL (SELECT puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = 'pgland_shadow'::regnamespace)) job_tables (is_included)
    WHERE pubname NOT IN ('pgland_keyed', 'pgland_keyless') AND (job_tables.is_included
      OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (related_oids))
      OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON c.relnamespace = pnnspid WHERE pnpubid = p.oid AND c.oid = ANY (related_oids)))
    ORDER BY pubname;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.is_published(target regclass) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pgland_shadow.list_publications(target));

-- Says why the consumers of a publication would miss a swap of the leaf table target. cause is NULL if the rewrite reaches them all.
-- undeclared_name is NULL unless a declaration of that publication is what is missing.
CREATE OR REPLACE FUNCTION pgland_shadow.find_publication_restriction(target regclass, OUT cause text, OUT undeclared_name text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  publication record;
BEGIN
  FOR publication IN SELECT * FROM pgland_shadow.list_publications(target) ORDER BY has_job_tables DESC, publication_name LOOP
    IF publication.has_job_tables THEN
      cause := format('publication %s includes pgland''s own tables, so its subscribers would receive the copy instead of the change', publication.publication_name);
    ELSIF EXISTS (SELECT FROM pg_class WHERE relreplident = 'f' AND (oid = target OR oid IN (SELECT relid FROM pg_partition_ancestors(target)))) THEN
      cause := format('it has REPLICA IDENTITY FULL, so the subscribers of publication %s would receive old rows that they never had', publication.publication_name);
    ELSIF NOT EXISTS (SELECT FROM pgland.list_declarations('gradual-updates', publication.publication_oid)) THEN
      cause := format('the subscribers of publication %s would not receive the change as one transaction', publication.publication_name);
      undeclared_name := publication.publication_name;
    END IF;
    EXIT WHEN cause IS NOT NULL;
  END LOOP;
END $$;
