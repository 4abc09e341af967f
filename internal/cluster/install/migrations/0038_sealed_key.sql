-- A member of pg_read_all_data could select the key of pgland.derive_secret, so it is replaced. The
-- new one has the type gtsvector, which SQL can neither print, compare nor construct.
DROP MATERIALIZED VIEW pgland.secret_key CASCADE;

-- byteasend returns a copy of any value of variable length. See functions/14_dumps.sql.
CREATE FUNCTION pgland.seal_key(key bytea) RETURNS gtsvector LANGUAGE internal STRICT AS 'byteasend';

-- pg_dump does not read a materialized view, and a restore computes it again. The first four bytes
-- are the flag ARRKEY, with which the type's output function prints only the length.
CREATE MATERIALIZED VIEW pgland.secret_key AS
SELECT pgland.seal_key(bytea '\x01000001' || uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())) AS key;

-- The secrets of unfinished staging jobs derive from the old key.
UPDATE pgland_shadow.jobs SET secret_hash = '' WHERE transaction_id IS NULL;

-- An installation that had encrypted values has no key share, so its whole encryption key was readable too.
-- It gets one for new values. Earlier values, and all digests, keep the key without it.
ALTER TABLE pgland.key_share ADD is_added_later boolean NOT NULL DEFAULT false, ALTER is_added_later SET STATISTICS 0, REPLICA IDENTITY FULL;
UPDATE pgland.key_share SET share = uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()), is_added_later = true WHERE share = '';
