-- A confirmation's number is the sequence's value plus confirmation_offset. Each start of a primary skips the
-- numbers in skipped_confirmations, so only a history that was lost can have issued them.
ALTER TABLE pgland.origin
  ADD confirmation_offset bigint NOT NULL DEFAULT 0,
  ADD skipped_confirmations int8multirange NOT NULL DEFAULT '{}';
-- A server of an earlier version would draw numbers without that offset until it exits.
ALTER SEQUENCE pgland.confirmations RENAME TO confirmation_numbers;

-- The servers that ran until the restart, and have not reported that they observed it. It is NULL if they are unknown.
ALTER TABLE pgland.unattended_restarts ADD missing_observers text[];

-- Those of proposal_ids whose landing has not been requested again.
ALTER TABLE pgland.unattended_restarts ADD held_proposal_ids text[] NOT NULL DEFAULT '{}';
