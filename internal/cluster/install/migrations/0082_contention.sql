-- The failed attempts of a landing, which the next leader continues to count towards contention_timeout.
ALTER TABLE pgland.proposals
  ADD contended_duration interval NOT NULL DEFAULT '0',
  ADD failed_attempt_count integer NOT NULL DEFAULT 0;
