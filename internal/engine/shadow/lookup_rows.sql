-- Estimates the most rows of table $1 that have one value in each of the columns $2.
WITH size AS (
  -- A table that was never analysed is assumed to have 200 rows on a page.
  SELECT sum(pg_relation_size(oid) / 8192 * CASE WHEN relpages > 0 AND reltuples > 0 THEN reltuples / relpages ELSE 200 END) AS row_count
  FROM pg_class WHERE oid = $1::oid OR oid IN (SELECT relid FROM pg_partition_tree($1::oid)))
SELECT least(row_count,
  (SELECT min(1) FROM pg_index WHERE indrelid = $1::oid AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
     AND pgland.list_column_names(indrelid, indkey[0:indnkeyatts - 1]) <@ $2::text[]::name[]),
  (SELECT min(greatest(most_common_freqs[1] * row_count, CASE WHEN n_distinct < 0 THEN -1 / n_distinct ELSE row_count / greatest(n_distinct, 1) END))
   FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_stats ON schemaname = nspname AND tablename = relname
   WHERE c.oid = $1::oid AND attname = ANY ($2::text[])))::bigint
FROM size
