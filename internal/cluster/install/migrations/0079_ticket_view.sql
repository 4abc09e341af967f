-- Every writing transaction keeps a lock on this view instead of pgland.gate_tickets. A database-wide VACUUM FULL locks
-- each table, also a partitioned one. It would wait there for each open transaction, and block all later writers.
CREATE VIEW pgland.ticket_view AS SELECT WHERE false;
