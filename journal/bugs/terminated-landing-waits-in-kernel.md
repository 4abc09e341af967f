# A terminated landing kept its row locks while it waited in the kernel

Found by `TestServiceFaults`, in one run of the whole suite.

**Symptom.** One of 167 lock waits lasted 70 to 77 ms. The landing's backend was terminated on time, about 38 ms into the wait. It then spent 31 ms in uninterruptible I/O and 7 ms without a CPU before it released its locks. Up to eight test clusters shared the disk.

**Cause.** That run did not record the system call. PostgreSQL writes the message of a cancellation or a termination to its log before it aborts the transaction, and the test's log was on the shared disk. With a paused log collector and a full pipe, a customer's wait did not end at all. That proves one cause of the symptom, but not that it was the cause in that run.

| Option | Result |
| --- | --- |
| More signals | The node agent had sent three. None ends the write. |
| Put the tests' logs in memory | Hides the wait from the test, and not from customers. |
| `log_min_messages = panic` for the runner's role | Also hides failed logins and every statement outside a landing. |
| The same for the landing's transaction, in `begin_execution` | Chosen. It needs no round trip, and a rollback to a savepoint keeps it. |

**Cost.** A landing's SQL errors and slow statements are not in PostgreSQL's log. Its attempts and its verdict have the errors. A database that logs every write for an audit (`log_statement` of `mod` or `all`, `log_min_duration_statement = 0`, or pgaudit) keeps its log, and so keeps this wait.

**Not covered.** A read of a page that is not cached, and a write of a full WAL buffer.

**Test.** `TestInterruptReleasesLocksWhileTheServerLogIsBlocked` in `internal/engine/fence`. A first version filled the pipe with short messages and passed without the fix, presumably because the pipe's last page still had room for one more.
