-- For the list of the newest verdicts.
CREATE INDEX ON pgland.verdicts (decided_at) WHERE confirmed;
