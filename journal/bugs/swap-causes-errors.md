# A large change caused errors that plain SQL does not

Found by an independent model tester.

**Symptom.** `GRANT ... ON ALL TABLES` failed with `XX000` beside a swap. A volatile function whose query had the literal `'create'` got `40001`. A valid file was refused with `22P02` for a row that its first conjunct excludes. A sequence that was never called made staging start again.

**Cause.** `GRANT` takes no lock on the table whose catalog row the swap updates. The guard searched literals for keywords. The copying evaluated the condition as one expression. The claim of a range took that range's first value itself.

**Fix.** The fence takes an advisory lock that `GRANT`, `REVOKE` and `DROP OWNED` share. The guard removes literals where it can tell them apart. The condition is a `WHERE` clause in each use. Such a range starts one value later.

**Cost.** An open transaction that has changed privileges fails each fence. Not measured.

**Tests.** `TestGrantDoesNotWaitForACatalogRowOfTheSwap`, `TestGuardFailsOnlyStatementsThatKeepTheirSnapshot`, `TestConjunctsOfAProjectedConditionAreEvaluatedAsInWhere` and `TestSequenceThatWasNeverCalledIsClaimedAtOnce` in internal/engine/shadow.
