-- Row values are encrypted, and are removed after a retention period. `pgland init`
-- encrypts the existing ones after this migration.

-- Each sequence holds 32 bits of the key in the upper half of its value, so that a
-- script that advances every sequence of a database does not destroy the key.
CREATE SEQUENCE pgland.encryption_key_a MINVALUE -9223372036854775808;
CREATE SEQUENCE pgland.encryption_key_b MINVALUE -9223372036854775808;
CREATE SEQUENCE pgland.encryption_key_c MINVALUE -9223372036854775808;
CREATE SEQUENCE pgland.encryption_key_d MINVALUE -9223372036854775808;
SELECT setval('pgland.encryption_key_' || part, ('x' || left(gen_random_uuid()::text, 8))::bit(64)::bigint)
FROM unnest('{a, b, c, d}'::text[]) part;

-- The new names also keep a server of an earlier version from executing or sending ciphertext.
ALTER TABLE pgland.proposals RENAME source TO encrypted_source;
ALTER TABLE pgland.effects RENAME idempotency_key TO key_digest;
ALTER TABLE pgland.effects RENAME payload TO content;
ALTER TABLE pgland.recorded_statements RENAME entry TO content;

-- The SHA-256 of the file. It is NULL until the file is encrypted.
ALTER TABLE pgland.proposals ADD source_hash text;

-- Evidence of another format than the server's is replaced by a new rehearsal.
ALTER TABLE pgland.rehearsals ADD evidence_format integer NOT NULL DEFAULT 1;

-- The start of the retention period, or NULL once the row values are removed.
ALTER TABLE pgland.verdicts ADD retained_since timestamptz DEFAULT now();
ALTER TABLE pgland.effects ADD retained_since timestamptz DEFAULT now();
CREATE INDEX ON pgland.verdicts (retained_since) WHERE confirmed AND retained_since IS NOT NULL;
CREATE INDEX ON pgland.effects (retained_since) WHERE state = 'delivered' AND retained_since IS NOT NULL;

-- The principal that removed the row values and the file.
ALTER TABLE pgland.proposals ADD forgotten_by text;

-- A payload can have any fields, so content does not show whether it is encrypted.
ALTER TABLE pgland.effects ADD is_encrypted boolean NOT NULL DEFAULT false;
ALTER TABLE pgland.effects ALTER is_encrypted SET DEFAULT true;
