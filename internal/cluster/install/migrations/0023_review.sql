ALTER TABLE pgland.proposals
  -- pgland generated the file from row values, so it expires with them.
  ADD source_has_row_values boolean NOT NULL DEFAULT false,
  -- The N of the directive "drift max N", or 0.
  ADD drift_max_count bigint NOT NULL DEFAULT 0;

-- For the search by written table.
CREATE INDEX rehearsals_tables_idx ON pgland.rehearsals
  USING gin (jsonb_path_query_array(report, '$.result.tables[*].table')) WHERE number = 1;
