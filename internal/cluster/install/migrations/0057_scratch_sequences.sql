-- A landing draws identifiers from the file of one of these. See functions/28_sequence_ranges.sql.
DO $$
BEGIN
  FOR slot IN 1 .. 16 LOOP
    EXECUTE pg_catalog.format('CREATE SEQUENCE pgland.scratch_sequence_%s MINVALUE -9223372036854775808', slot);
  END LOOP;
END $$;
