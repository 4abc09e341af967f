# A terminated landing kept its row locks while it waited in the kernel

Found by `TestServiceFaults`, in one run of the whole suite. This bug is open.

**Symptom.** One of 167 lock waits lasted 70 to 77 ms.

**Cause.** The landing's backend was terminated on time, about 38 ms into the wait. It then spent 31 ms in uninterruptible I/O and 7 ms without a CPU before it released its locks. Up to eight test clusters shared the disk. The system call is not known. One candidate is the write of the termination message to PostgreSQL's log.

**Attempts.** None. A signal cannot end such a wait, and the node agent sent three. Suppressing that log message inside the fence is untried.

**Test.** `TestServiceFaults` is unchanged, and can fail this way again. No test forces the wait.
