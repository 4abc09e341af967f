-- The end of the hold during which a shadow landing has started. It is that landing's now(), and its earliest commit.
ALTER TABLE pgland.proposals ADD staged_for timestamptz;
