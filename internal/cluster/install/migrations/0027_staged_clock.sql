-- Staging substitutes a constant for the transaction's time, and needs no schema on the
-- search path for it. A job that relies on that schema must not swap.
UPDATE pgland_shadow.jobs SET secret_hash = '' WHERE transaction_id IS NULL;
DROP SCHEMA pgland_clock CASCADE;

-- jobs.schema_version is now the version of these objects. NULL stands for all.
ALTER TABLE pgland_shadow.jobs ADD object_oids oid[];
