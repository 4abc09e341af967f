-- A server of version 73 or earlier draws from this sequence until it exits, and answers 500 if that fails.
-- Its values stay below pgland.origin.first_confirmation, so they are no evidence of anything.
CREATE SEQUENCE pgland.confirmations;
