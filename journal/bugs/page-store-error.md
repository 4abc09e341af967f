# A dead page store refused a valid proposal

**Found by** an independent model tester: a rehearsal ended as `sql_error` when the page store's process was killed.

**Cause.** PostgreSQL reports an unexpected errno with `XX000`, which counted as the author's error.

**Fix.** `XX000` from PostgreSQL's storage code is a failure of the branch, so the rehearsal is repeated. Extensions raise the same code for bad input, so the source file decides.

**Cost.** None.

**Test.** `TestFailureOfTheFileSystemIsNoRefusal`.
