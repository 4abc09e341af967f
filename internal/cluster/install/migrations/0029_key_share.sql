-- The second part of the encryption key. Row security can hide it from members of
-- pg_read_all_data, who can read the sequences. It is empty if the key is already in use.
CREATE TABLE pgland.key_share (share bytea NOT NULL);
ALTER TABLE pgland.key_share ALTER share SET STATISTICS 0;
INSERT INTO pgland.key_share
SELECT CASE WHEN EXISTS (SELECT FROM pgland.proposals WHERE source_hash IS NOT NULL)
              OR EXISTS (SELECT FROM pgland.recorded_statements WHERE content ? 'encrypted')
            THEN '' ELSE uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()) END;
CREATE POLICY pgland_service ON pgland.key_share FOR SELECT USING (current_user = 'pgland');
