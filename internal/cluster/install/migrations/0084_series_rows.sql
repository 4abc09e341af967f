-- The keys of the tables that an open series changes, and customers' later changes of them. See internal/engine/series/row_lists.go.
CREATE TABLE pgland.series_rows (
  series_id text,
  number bigint,
  kind text NOT NULL CHECK (kind IN ('chunk', 'header', 'changes')),
  encrypted_content bytea NOT NULL,
  PRIMARY KEY (series_id, number)
);
ALTER TABLE pgland.series_rows ALTER encrypted_content SET STORAGE EXTERNAL;
