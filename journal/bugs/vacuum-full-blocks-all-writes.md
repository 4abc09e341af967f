# A database-wide VACUUM FULL blocked every write

Found by an independent model tester. [reindex-database-blocks-all-writes.md](reindex-database-blocks-all-writes.md) has the first attempt.

**Symptom.** Beside one open write transaction, the command waited for `pgland.gate_tickets`, and all later writers waited behind it.

**Cause.** Each write transaction locks the relation on which its deferred event is queued, and the command locks every table.

**Fix.** The event is queued on the view `pgland.ticket_view`. A view had been rejected because its trigger cannot be enabled always. That matters only under `session_replication_role = replica`, so only such a session still uses the table.
PostgreSQL tests whether a trigger is enabled when it queues the event, so a later change of the setting does not lose the ticket.

**Cost.** One more `current_setting` for each write transaction while the gate is armed, and a schema migration. A replica session also tests for a security-restricted operation.

**Not covered.** The command still waits for an open replica session, for a transaction that has deferred its ticket after `SET CONSTRAINTS`, and for a holder of the gate, such as a prepared transaction. Only the last blocks all other writers.

**Tests.** `TestDatabaseVacuumFullWaitsForNoWriterOnATableOfPgland` and `TestWriterPassesTheGateAfterAChangeOfItsReplicationRole` in `internal/cluster/install`.
