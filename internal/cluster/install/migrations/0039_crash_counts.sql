-- The number of servers that stopped sending heartbeats during the proposal's current rehearsal or landing.
ALTER TABLE pgland.proposals ADD crash_count integer NOT NULL DEFAULT 0;
