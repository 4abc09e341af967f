-- The proposals with the directive erasure that have not been forgotten yet.
CREATE TABLE pgland.erasures (proposal_id text PRIMARY KEY);
