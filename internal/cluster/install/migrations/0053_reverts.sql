-- The proposal that the directive reverts names. A landing sets its state and inserts its verdict
-- in one transaction, so this index admits one landed verdict for each reverted proposal.
ALTER TABLE pgland.proposals ADD COLUMN reverts_id text;
CREATE UNIQUE INDEX proposals_landed_reverts_id ON pgland.proposals (reverts_id) WHERE state = 'landed' AND reverts_id IS NOT NULL;

-- True for a file that pgland generated from rows before that directive existed. It can be the undo of any earlier landing.
ALTER TABLE pgland.proposals ADD COLUMN may_be_unlinked_undo boolean NOT NULL DEFAULT false;
UPDATE pgland.proposals SET may_be_unlinked_undo = true WHERE source_has_row_values AND state <> 'refused';
CREATE INDEX ON pgland.proposals (id) WHERE may_be_unlinked_undo;
