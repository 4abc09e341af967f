# Staging ignored a variable's collation, and the index expressions of a temporary table

**Found by** an independent model tester. With `DECLARE bound text COLLATE "und-x-icu"`, a `shadow` landing updated a row that plain SQL leaves unchanged. Another landed although an expression index of its temporary table raises an error for a row that a customer had written.

**Cause.** The PL/pgSQL parser's tree omits a variable's collation. The staged rows of a temporary table have none of its indexes, and only the unique ones were checked.

**Fix.** A `COLLATE` clause of a declaration is an obstacle. A guard evaluates the predicate and the expressions of every other index after its creation, and after each write of the table.

**Cost.** Such a block needs another strategy, or `COLLATE` in its expressions. The guard's time is not measured.

**Test.** `TestCollationOfAVariableIsAnObstacle` and `TestIndexOfATemporaryTableIsEvaluated`.
