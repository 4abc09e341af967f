-- Every writing transaction keeps a lock on this table, which has no rows. It is partitioned because REINDEX DATABASE
-- skips such a table. That command would otherwise wait for each open transaction, and block all later writers.
--
-- It replaces pgland.commit_tickets, which remains for the transactions that are open during this migration.
CREATE TABLE pgland.gate_tickets (unused boolean) PARTITION BY LIST (unused);
