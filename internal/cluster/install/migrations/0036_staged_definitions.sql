-- What the catalog said about a relation when a job began to use it. The swap requires the same.
-- A row of the kind 'partitions' describes the partition tree of the root table live_oid.
ALTER TABLE pgland_shadow.relations ADD definition text,
  DROP CONSTRAINT relations_kind_check, ADD CHECK (kind IN ('table', 'index', 'log', 'placeholder', 'partitions'));
