-- The Idempotency-Key of the request that set the freeze, or NULL.
ALTER TABLE pgland.freezes ADD request_key text;

-- True if the proposal had approvals when it was refused, and they were not sufficient.
ALTER TABLE pgland.proposals ADD lacked_approval boolean NOT NULL DEFAULT false;

-- An earlier `pgland forget` kept the files of a migration's parts.
UPDATE pgland.proposals SET encrypted_source = ''
WHERE encrypted_source <> '' AND series_id IN (SELECT id FROM pgland.proposals WHERE forgotten_by IS NOT NULL);
