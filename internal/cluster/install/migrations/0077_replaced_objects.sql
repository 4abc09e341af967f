-- The name in a requirement or a window that the table has had. It is NULL for one of their table_oids.
ALTER TABLE pgland.policy_table_names ADD listed_name text;
CREATE INDEX ON pgland.policy_table_names (listed_name);

-- One row for each dropped column. A dump keeps no other trace of it.
CREATE TABLE pgland.column_drops (
  schema_name text NOT NULL,
  table_name text NOT NULL,
  dropped_at timestamptz NOT NULL DEFAULT clock_timestamp()
);
CREATE INDEX ON pgland.column_drops (table_name);
ALTER TABLE pgland.column_drops REPLICA IDENTITY FULL;

INSERT INTO pgland.column_drops
SELECT DISTINCT nspname, relname FROM pg_catalog.pg_attribute
JOIN pg_catalog.pg_class c ON c.oid = attrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE attisdropped AND relkind IN ('r', 'p') AND relpersistence <> 't' AND nspname <> 'pgland';
