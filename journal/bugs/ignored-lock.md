# Ignoring LOCK deleted a row that an open transaction needed

**Found by** an independent model tester: a cleanup deleted the cart of an order that then committed. psql would have waited for that order.

**Cause.** `LOCK` was dropped as unnecessary, but the gate waits only for transactions that are committing.

**Fix.** The landing takes the file's locks at the start of its fence, with a timeout of 15 ms. Its reads are validated after that.

`ACCESS EXCLUSIVE` was at first taken as `EXCLUSIVE`, so it did not wait for a transaction that had only read the table. It is now taken as written. The sessions that keep views current read tables inside the fence, so a plan with views starts with `EXCLUSIVE` and upgrades the lock before its verdict. Testing `pg_locks` for readers instead would admit one between the test and the commit.

**Cost.** A proposal with `LOCK` closes the gate, and cannot land while writers or a manual or anti-wraparound vacuum always hold the table. In the default mode that includes readers. With views, a transaction that reads the table during the fence and then waits at the gate fails the try. Neither rate was measured.

**Tests.** `TestLockWaitsForOpenWriters` and `TestAccessExclusiveLockWaitsForOpenReaders`.
