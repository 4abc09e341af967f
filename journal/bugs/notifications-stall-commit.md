# Notifications stalled the commit inside the fence

Found by an independent model tester.

**Symptom.** 100,000 rows with a `pg_notify` trigger blocked all writes for about 400 ms.

**Cause.** `COMMIT` writes the pending notifications, here 300 MB, with the gate closed, and handles no signal meanwhile. No rehearsal commits.

**Fix.** No function lists pending notifications, but `pg_get_backend_memory_contexts` shows their hash table and the memory of the transaction, which holds them. The landing is refused above 4 MiB.
It measures before the fence, and again before the commit, each time only if its steps have run for 3 ms since the last measurement. The rehearsal's size would not do, because a payload can grow.

A first limit of 8 MiB was too high. These are the backend's CPU times in ms, in three runs on PostgreSQL 18.6, on a busy machine:

| Notifications | Memory | Measurement | `COMMIT` |
| --- | --- | --- | --- |
| 100,000 keys | 8.3 MB | 0.5 to 0.9 | 7 to 10 |
| 24,000 of 200 bytes | 7.4 MB | 0.5 to 0.6 | 12 |
| 2,000 of 4,000 bytes | 8.3 MB | 0.5 | 13 to 16 |
| 20,000 keys, each from its own `EXCEPTION` block | 7.6 MB | 24 to 27 | 17 to 23 |

**Cost.** One query of about 0.5 ms in those cases. Such a change must be divided, and the refusal comes only at the landing.

**Not covered.** Each subtransaction that notifies leaves a memory context, so the measurement itself is slow after tens of thousands of them.

**Test.** `TestCommitWritesNoLargeQueueOfNotifications` in `internal/engine/landing`.
