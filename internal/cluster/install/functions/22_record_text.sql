-- Returns the text of a row as the capture triggers store it.
CREATE OR REPLACE FUNCTION pgland.format_record(record) RETURNS cstring LANGUAGE internal STABLE STRICT AS 'record_out';

-- With these settings, the text of a row does not depend on the session, and means the same value under any others.
DO $$
DECLARE
  target regprocedure;
BEGIN
  FOREACH target IN ARRAY '{pgland.format_record, pgland.capture_row, pgland.capture_statement,
    pgland.format_typed_chunk, pgland.list_captured_leaves, pgland.has_only_stamps,
    pgland.list_unwritten_keys, pgland.is_search_cheap, pgland.find_greatest_unwritten_value}'::regproc[]::regprocedure[]
  LOOP
    EXECUTE format('ALTER FUNCTION %s SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1
      SET TimeZone = ''UTC'' SET bytea_output = hex SET quote_all_identifiers = off SET search_path = pg_catalog, pg_temp', target);
  END LOOP;
END $$;
