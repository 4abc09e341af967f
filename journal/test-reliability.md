# Tests that failed at random

One test of the storage check failed once in CI. We then ran the whole suite repeatedly with
`-shuffle`, on 2, 8 and 10 cores, on PostgreSQL 17.10 and 18.6, and once with the race detector.
Few of the failures were timing mistakes in a test.

| Symptom | Cause | At fault |
| --- | --- | --- |
| The storage check found no stale page | Its read of the primary logged a page image that repaired the standby ([details](standby-corruption.md)) | Checker |
| A node "did not follow the primary", in 2 of 3 runs under Patroni | The node was still being rebuilt. The wait for replication accepted a diverged standby, which has the state `streaming` at the end of its old timeline. That this happened in those runs is inferred. | Harness |
| A rehearsed proposal had no verdict event | The run ended between a probe's rehearsal and its landing request | Checker |
| `cannot check index` | The cleanup was dropping a guard index concurrently | Checker |
| `bad magic number in sequence`, only on 17.10 | A replayed unlogged sequence is corrupt after promotion in older minor versions, and the mirror read one | Product |
| A data race in `Server.Dial` | pgx dials in the background to cancel a query, also after `Destroy` | Product |
| The defect without deadlines blocked nobody | A new rule of the watchdog ended the landing before the customer's deadlock check | Test |
| A shadow landing never reached the failpoint after its commit, twice | It had landed, but the server logged nothing. We infer that the deadline ended its session between the commit and the reply. The test now gives that fault to the next proposal. | Test |
| A swap starved for two minutes | The test's two readers nearly always held a snapshot | Test |
| A series stopped one key before its locked row, once, at a load average of 150 | Its `contention_timeout` was 1 s, which one starved attempt of an unlocked key can use up. That is inferred from the log. It is now 5 s, with the same assertions. | Test |
| A landing that reads `pg_database` had no verdict within a minute, once | It must lock that catalog, which other tests' `CREATE DATABASE` and `DROP DATABASE` write on the shared server. Under load they held it in 12 to 64% of the samples, and for up to 13.5 s without a gap. That this caused the failure is inferred. With that lock held throughout a run of every package that uses the shared server, it failed with the same error, and so did three other tests. All four now have their own servers. | Test |

Wrong guess: the first reproduction of the storage failure delayed the standby with `post_auth_delay`
and failed 10 of 10 times, but for another reason. The checker's connection timeout of 1 s had left the
node unchecked. The test now requires that every node was checked.

## CPU time

Landings keep real deadlines in most tests of `test/`, and a cluster with its checker needs about two
cores. With two clusters on two cores, swaps were refused after two minutes of missed deadlines in 3 of
12 tests. With four, an in-place landing was refused too, and a connection to an idle primary took over
2 s. So `make test` runs one cluster for every four cores.

Nine clusters on 8 cores took 280 to 360 s. Nine on 32 idle cores take 90 to 130 s. A run that seems to
hang is either short of CPU time, or in a failing wait, which ends after three minutes.

## The 50 ms limit on two cores

One test applies P5's limit to a short benchmark. Its failures on a virtual machine with two cores:

| Arrangement | Failed | Longest wait, lower bound |
| --- | --- | --- |
| Not parallel, but beside another package | 1 of 3 | 59 ms |
| Moved to `test/`, with nothing beside it | 2 of 3 | 62 ms |
| The same, run by itself | 2 of 10 | 53 ms |
| With `max_scheduling_delay` at its default | 2 of 5 | 95 ms |

In one failure the watchdog was runnable for 48 ms, and on a CPU for 3 of them. The cluster alone
saturates such a machine, so P5's condition does not hold there. The test keeps 50 ms on 8 cores or
more, and uses 1 s below. That is weaker: two cores do not test the 50 ms.

## A commit on a primary that is cut off

`TestSeriesAppliesEachKeyOnceThroughACrashAndAFailover` timed out once on an idle machine. It blocked a landing with a row lock, cut off the
standbys, released the lock, and waited for the commit. But no attempt starts once the standbys have been silent for a second, so the test
needed a retry within that second. With 0.5 s between the partition and the release the part still committed. With 1.5 s the test timed out at the same line.

`TestUnreplicatedLandingIsNeitherReportedNorReleased` had the same race. Both now stop the server at `landing_before_fence`, inside an admitted
attempt, and make the partition there. Their assertions are unchanged, and the second still detects both of its deliberate defects.
