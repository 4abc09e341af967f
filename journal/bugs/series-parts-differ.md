# The parts of a series differed from its file

An independent model tester found these.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A migration changed the key to `text` while a part waited for a lock. The part landed with its bounds in the new order, and 13 rows were changed twice. | Only a part's rehearsal verified the key, and a landing continues after DDL without one. | Each attempt verifies the key after it has bound its catalog. Later DDL outdates that catalog. | `TestWaitingPartDoesNotLandAfterItsKeyIsAltered` |
| Each part drew its own `TABLESAMPLE` of another table. | Only function calls counted as volatile, and the comparison took the difference for a generated value. | It is refused without `REPEATABLE`. | `TestValueOfTheWholeFileIsNotComputedInEachPart` |
| `SELECT (SELECT factor * sum(a.debt) FROM rate) FROM account a` landed one total for each part. | The search for aggregates skipped subqueries. | An aggregate counts if none of its columns can come from a subquery's `FROM` clause. | The same |
| A `DELETE` under a deferred foreign key passed its rehearsal, and stopped halfway. | The rehearsal ran deferred triggers only after the last part. | It runs them after each, and then defers the `INITIALLY DEFERRED` constraints by name. Deferring all, as I did first, let a second tester's series pass and then violate an immediate one. | `TestRehearsalChecksDeferredConstraintsAfterEachPart`, `TestRehearsalKeepsADeferrableConstraintImmediateInEachPart` |
| `PERFORM pg_sleep(1) WHERE batch < 3; EXIT WHEN NOT FOUND` looped too often, in any proposal. | The whole statement was replaced. | Only the call is. | `TestWhatOneSerialTransactionDoesNotNeedIsOmittedAndNoted` |

Each test failed before its fix.

**What remains.** `SET CONSTRAINTS` cannot name one of two constraints with the same name in a schema, so the rehearsal can then refuse a valid series or pass an invalid one (`TestRehearsalDefersAConstraintThatSharesItsName`).
An unqualified column counts as a subquery's own if that reads a function, a `WITH` query, a temporary table or another subquery. Only the rehearsal's comparison can then find an outer aggregate.

**Cost.** One catalog query for each attempt of a part. It is not measured.
