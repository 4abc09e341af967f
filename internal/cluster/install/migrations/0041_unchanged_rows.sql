-- The transaction that created the version in old_row. It is NULL in a chunk.
ALTER TABLE pgland.captured_rows ADD old_xmin xid;

-- Every transaction before this one had ended at the submission, so each rehearsal saw its writes.
ALTER TABLE pgland.proposals ADD oldest_running_xid xid8;
ALTER TABLE pgland.proposals ALTER oldest_running_xid SET DEFAULT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot());
