# Ignoring LOCK deleted a row that an open transaction needed

**Found by** an independent model tester: a cleanup deleted the cart of an order that then committed. psql would have waited for that order.

**Cause.** `LOCK` was dropped as unnecessary, but the gate waits only for transactions that are committing.

**Fix.** The landing takes the file's locks at the start of its fence, with a timeout of 15 ms. Its reads are validated after that.

**Not done.** `ACCESS EXCLUSIVE` is taken as `EXCLUSIVE`, because it would block the sessions that keep the landing's views current. It therefore does not wait for a transaction that has only read the table.

**Cost.** A proposal with `LOCK` closes the gate, and cannot land while writers or a manual or anti-wraparound vacuum always hold the table.

**Test.** `TestLockWaitsForOpenWriters`.
