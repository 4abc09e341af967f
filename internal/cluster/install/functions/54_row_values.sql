-- The row values that pgland stores. The package encryption describes their encryption.

-- Logical decoding cannot read the sequences, and row security can hide the share.
CREATE OR REPLACE FUNCTION pgland.get_encryption_key() RETURNS bytea LANGUAGE sql STABLE
RETURN (
  SELECT int8send(a.last_value >> 32) || int8send(b.last_value >> 32) || int8send(c.last_value >> 32) || int8send(d.last_value >> 32) || share
  FROM pgland.encryption_key_a a, pgland.encryption_key_b b, pgland.encryption_key_c c, pgland.encryption_key_d d, pgland.key_share);

-- Removes the row values of finished proposals, apart from those in their effects and in files that authors wrote.
CREATE OR REPLACE FUNCTION pgland.remove_row_values(proposal_ids text[]) RETURNS void LANGUAGE sql
BEGIN ATOMIC
  UPDATE pgland.proposals SET version = version + 1, encrypted_range = '', encrypted_source = CASE WHEN source_has_row_values THEN '' ELSE encrypted_source END
    WHERE id = ANY (proposal_ids);
  UPDATE pgland.verdicts
    SET retained_since = NULL, refusal = refusal - 'encrypted', result = result - 'encrypted',
        attempts = (SELECT jsonb_agg(attempt - 'encrypted') FROM jsonb_array_elements(attempts) attempt)
    WHERE proposal_id = ANY (proposal_ids);
  UPDATE pgland.rehearsals SET report = report - 'encrypted', evidence = '{}' WHERE proposal_id = ANY (proposal_ids);
  UPDATE pgland.attempts SET attempt = attempt - 'encrypted' WHERE proposal_id = ANY (proposal_ids);
  DELETE FROM pgland.row_chunks WHERE proposal_id = ANY (proposal_ids);
  DELETE FROM pgland.series_rows WHERE series_id = ANY (proposal_ids);
  DELETE FROM pgland.proposal_read_access WHERE proposal_id = ANY (proposal_ids);
END;

CREATE OR REPLACE FUNCTION pgland.insert_row_chunk(secret text, proposal text, chunk_number integer, chunk bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM pgland.require_secret(secret);
  INSERT INTO pgland.row_chunks VALUES (proposal, 'landing', chunk_number, chunk);
END $$;

-- A report names its tables, and another table can take such a name later. This adds their present OIDs,
-- unless the report has those of its branch.
CREATE OR REPLACE FUNCTION pgland.add_table_oids() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  NEW.report := NEW.report || jsonb_build_object('database_identity', pgland.get_database_identity(), 'table_oids', coalesce((
    SELECT jsonb_object_agg(name #>> '{}', pgland.find_table_oid(name #>> '{}'))
    FROM jsonb_array_elements(jsonb_path_query_array(NEW.report, '$.result.tables[*].table') || jsonb_path_query_array(NEW.report, '$.read_tables[*]')) name
    WHERE jsonb_typeof(name) = 'string'), '{}') || coalesce(nullif(NEW.report -> 'table_oids', 'null'), '{}'));
  RETURN NEW;
END $$;

CREATE TRIGGER add_table_oids BEFORE INSERT OR UPDATE OF report ON pgland.rehearsals
FOR EACH ROW WHEN (NOT NEW.report ? 'database_identity') EXECUTE FUNCTION pgland.add_table_oids();

-- Unlike to_regclass, this needs no privilege on the schema.
CREATE OR REPLACE FUNCTION pgland.find_table_oid(qualified_name text) RETURNS oid LANGUAGE sql STABLE
RETURN (SELECT oid FROM pg_class
        WHERE relname = (parse_ident(qualified_name))[2]::name AND relnamespace = to_regnamespace(quote_ident((parse_ident(qualified_name))[1])));

-- The reports of earlier versions that still have row values.
UPDATE pgland.rehearsals SET report = report WHERE report ? 'encrypted' AND NOT report ? 'database_identity';
