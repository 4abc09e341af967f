# `shadow` omitted a partition that a function had pruned

**Found by** an independent model tester.

**Symptom.** `UPDATE payments ... WHERE day <= get_closed_day()` waited for a report, while the application changed the table that the function reads. It landed, and left 15,000 matching rows unchanged.

**Cause.** The plan takes the partitions from `EXPLAIN`, which evaluates STABLE functions to prune. The log of the function's table starts later, so a write in between caused no new plan.

**Fix.** A statement whose functions read a table is explained with `GENERIC_PLAN`, in which only constants prune. The planner evaluates an IMMUTABLE function even then, so one that reads a table makes the job copy every partition.

**Rejected.** Copying every partition for any such function would lose the pruning by a constant.

**Tests.** `TestFunctionThatReadsATablePrunesNoPartition`, which failed before, and `TestConstantPrunesAPartitionBesideAFunctionThatReadsATable`.

**Cost.** In such a statement, no other STABLE expression prunes either, such as `now() - interval '7 days'`. The job then copies more partitions. That is not measured.
