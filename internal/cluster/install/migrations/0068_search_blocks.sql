-- What 64 consecutive finished proposals contain. See store/search.go. The leader fills it.
CREATE TABLE pgland.search_blocks (
  block_number bigint PRIMARY KEY,
  -- In lower case.
  titles text NOT NULL,
  submitters text[] NOT NULL,
  table_names text[] NOT NULL,
  -- NULL for a block without proposals.
  first_decided_at timestamptz,
  last_decided_at timestamptz
) WITH (toast_tuple_target = 8160);

DROP INDEX pgland.rehearsals_tables_idx;
