# Notifications stalled the commit inside the fence

Found by an independent model tester.

**Symptom.** 100,000 rows with a `pg_notify` trigger blocked all writes for about 400 ms.

**Cause.** `COMMIT` writes the pending notifications, here 300 MB, with the gate closed, and handles no signal meanwhile. No rehearsal commits.

**Fix.** No function lists pending notifications, but `pg_get_backend_memory_contexts` shows their hash table and the memory of the transaction, which holds them. The landing is refused above 8 MiB.
It measures before the fence, and again before the commit, each time only if its steps have run for 3 ms since the last measurement. The rehearsal's size would not do, because a payload can grow.

**Cost.** One query in those cases. Such a change must be divided, and the refusal comes only at the landing.

**Test.** `TestCommitWritesNoLargeQueueOfNotifications` in `internal/engine/landing`.
