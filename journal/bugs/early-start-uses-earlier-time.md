# A landing that started during its hold used the time and the data of the hold

**Found by** an independent model tester, in three forms. A landing that is predicted to use `shadow` starts before its window or its `--at`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| It activated none of the 1,000 offers that start at its time. | It fell back to a plan in place, whose transaction began during the hold. Only the commit's time was tested. | A verdict in place needs a transaction that began after the hold. | `TestTransactionThatBeganDuringAHoldCannotLandInPlace` |
| It was refused for a balance that was sufficient by its time. | A refusal from staging was final. | Such a landing is not refused. It starts again when the hold has ended. | `TestRefusalDuringAHoldIsNotFinal` |
| `updated_at = now()` was refused with `overwrite`. | The staged `now()` is ahead of the clock. | The execution's `now()` always counts as the current time. | `TestStagedTimeOfAHoldIsTheCurrentTime` |

A second tester found that a repeated rehearsal during the hold was still refused for good. Every refusal of a worker is now deferred in one place (`TestRefusedRehearsalDuringAHoldIsNotFinal`).

Deferring only the refusals that are stored before the hold's end was rejected, because a later one can still come from an earlier snapshot.

**Cost.** A true refusal of such a landing comes after its hold, and after a second staging. Not measured.
