-- What an execution may change besides rows. See functions/27_object_changes.sql.
ALTER TABLE pgland.executions
  ADD created_table_names name[],
  ADD setval_mode text,
  ADD is_rehearsal boolean;

-- The verdict deletes a transaction's rows, so each transaction sees only its own.
CREATE UNLOGGED TABLE pgland.pending_objects (
  kind text NOT NULL,
  object_oid oid NOT NULL,
  -- The last value of a sequence, or the file number of a materialized view.
  value numeric
) WITH (vacuum_truncate = off);
