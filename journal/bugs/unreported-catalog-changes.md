# Catalog changes without an event trigger went unnoticed

**Found by** an independent model tester: stale sums landed beside `DETACH PARTITION CONCURRENTLY` and `REASSIGN OWNED`, and `drift none` did not refuse.

**Cause.** Versions counted only the commands that end with an event trigger. The first commit of a concurrent detach has none, and neither have changes of owners and roles.

**Fix.** The version of a set of objects includes a hash of their pending detaches, of the owners that decide which rows are visible, and of those owners' attributes and memberships. Each audit of a landing compares that hash again, with the memberships of the proposal's role. A concurrent detach passes the gate with its first commit.

The differential test then landed a stale sum beside an interrupted detach. Every step had run before the fence, so no audit followed the closing of the gate. Each `optimistic` fence now compares the hash after its locks.

**Not done.** Changes of roles and of a function's owner do not pass the gate. One that commits between the last audit and the landing's commit is ordered after the landing, and so is DDL beside a landing that takes only row locks.
That order is valid. The last audit follows the proposal's last statement, so the landing has seen none of the change. A transaction that also writes rows of the footprint waits for
the gate or the row locks, and so commits later. One that only reads them sees the old rows, as READ COMMITTED permits. Plain SQL has the same interval, because PostgreSQL locks neither roles nor functions.

**Cost.** One more function call in each audit and each such fence. It scans `pg_class` and `pg_proc` if the proposal can depend on any object. After such a change the file runs as written.

**Test.** `TestFenceWithoutAStepNoticesAnUnreportedChange`, `TestEarlyStepIsRepeatedAfterUnreportedChange`, `TestDriftNoneRefusesAfterUnreportedChange` and `TestFirstCommitOfConcurrentDetachPassesTheGate`.
