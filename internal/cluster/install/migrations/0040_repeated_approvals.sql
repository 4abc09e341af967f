-- A proposal whose approval has lapsed with its approver's tokens can get another.
ALTER TABLE pgland.approvals DROP CONSTRAINT approvals_pkey, ADD PRIMARY KEY (proposal_id, review_hash, approved_at);
