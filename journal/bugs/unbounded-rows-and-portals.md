# Rows, portals and exports had no limit on memory

Found by an independent model tester, and by reading the code.

**Symptom.** A failing check with ten values of 200 MB took 2.9 GB of a branch host. `rows --csv` took 1.9 GB for 70,000 rows of 200 columns. A recorded session could keep any number of portals. `drift 1e21%` overflowed, and refused every landing. A panic in a delivery, a key log's compaction, or the watcher of disk space or of a migration's scan ended the server.

**Cause.** Rows were received whole, and an export parsed all of them at once.

**Fix.** A runner's connection cuts the long values of a statement's or a check's rows while it reads them, so no valid proposal is refused. A payload over the limit of effects is refused unread. An export parses 500 rows at a time. A session has at most 1,000 named portals and 128 MiB in them. The allowance saturates. Those four goroutines recover.

**Cost.** The CSV text is still built in memory. The export's memory was not measured again, and only the delivery's panic has a test.

**Tests.** `TestLargeRowsOfStatementsAndChecksAreNotAllocated` and `TestHugeDriftPercentageDoesNotOverflow` in internal/engine/execution, `TestSessionKeepsALimitedNumberAndSizeOfPortals` in internal/generate/recording, `TestPanicOfASenderFailsOnlyItsAttempt` in internal/control/outbox, `TestExportHasEveryRowAndTheColumnsOfEveryTable` in test.
