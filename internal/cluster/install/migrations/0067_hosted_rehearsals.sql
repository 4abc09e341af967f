-- The token_seed of the branch host that runs the proposal's rehearsal. It counts only in the state 'rehearsing'.
ALTER TABLE pgland.proposals ADD COLUMN rehearsal_host_seed text;
