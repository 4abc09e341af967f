-- Markers and guard statistics replace the guard index. A job without them must not swap.
UPDATE pgland_shadow.jobs SET secret_hash = '' WHERE transaction_id IS NULL;
DELETE FROM pgland_shadow.relations WHERE kind = 'guard';

-- A row of the kind 'placeholder' means that the copy of live_oid has a placeholder row.
ALTER TABLE pgland_shadow.relations DROP CONSTRAINT relations_kind_check, ADD CHECK (kind IN ('table', 'index', 'log', 'placeholder'));
DROP TYPE pgland_shadow.open_snapshot CASCADE;
