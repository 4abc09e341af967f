-- The encrypted handle with which any server connects to the baseline of an open recorded branch.
ALTER TABLE pgland.recorded_branches ADD encrypted_handle jsonb;
