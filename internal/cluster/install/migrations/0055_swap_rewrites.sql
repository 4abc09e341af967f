-- A 'table' has new planner statistics since its swap.
ALTER TABLE pgland_shadow.relations ADD is_analyzed boolean NOT NULL DEFAULT false;

-- A root table whose changed rows must be written again after the job's swap. See functions/79_shadow_rewrite.sql.
CREATE TABLE pgland_shadow.rewrites (
  job_id bigint NOT NULL REFERENCES pgland_shadow.jobs ON DELETE CASCADE,
  table_oid oid NOT NULL,
  -- The table written_J_T, and the numbers of the columns whose values it has.
  queue_oid oid NOT NULL,
  key_numbers smallint[] NOT NULL,
  -- A transaction that began after the table got these files. Its row versions and later ones need no rewrite.
  filenodes oid[],
  first_transaction_id xid8,
  rewritten_row_count bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (job_id, table_oid)
);
