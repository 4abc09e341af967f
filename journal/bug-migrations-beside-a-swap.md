# Two customers' commands still fail beside a `shadow` landing

**Found by** independent model testers. Neither is fixed, and each has a test that is marked as an expected failure.

| How it shows | Cause | Rejected fix | Test |
| --- | --- | --- | --- |
| `ALTER TYPE ... ALTER ATTRIBUTE` fails with `0A000` just after the last live column of that composite type was dropped. It succeeds after the job's cleanup. | The copy and the workspaces still have the column. | Without their dependency on the type, `DROP TYPE` would leave tables that no dump can restore. | `TestCompositeTypeCanBeAlteredDuringStaging` |
| A transaction that holds one of several swapped tables and then locks it exclusively gets `40P01`. | After a failed try, the swap holds a weak lock on each table in order to pass its own queue. | Without the queue, two busy tables that customers lock in opposite orders are never swapped. | `TestCustomerThatUpgradesItsLockDuringALaterTryLosesNoDeadlock` |
