# Landings let a hot row fall behind

Found by `pgland-bench run live-table`: on an idle machine, proposals raised the hot row's p99.9 to between 105 and 460 ms, with no lock wait over 50 ms.

**Cause.** A trace of the row's latency every 25 ms showed delays that add up. A try, the attachment of a job's trigger, the exemption of the
hot row from its log, the swap and the cleanup each cost the row 20 to 50 ms, mostly because every session plans again after DDL. Each began before the row had caught up.
The test for a backlog counted sessions, but that backlog is in the clients of six connections. Retries inside one transaction kept the row from catching up at all. A landing
that began during a customer's long transaction also prolonged it, because the watchdog's snapshot keeps that transaction's ID.

**Fix.** A row's queue is never empty while it has a backlog. Each transaction, retry, batch and step of DDL therefore waits, for up to a second, until the queues
have their usual minimum length. Beside a hot row, a long transaction also waits for an unusually old writer, retries in one transaction last no longer than its
preparation, and the indexes of a table with over 2 million rows are filled instead of built.

## Runs

Seven cores of a machine with 32, whose load average from other work was 50 to 185. They sustained 4,000 to 5,000 writes/s of the hot row. The benchmark had
a tracer, and its files were in memory except for `staging`. The figures are p99.9 in ms, without and with proposals. Bold runs failed. Every valid proposal landed.

| `run` | Version | Transactions | Hot row |
| --- | --- | --- | --- |
| `live-table`, not sustained, without the tracer | Before | 6, 45 | **410, 1,329** |
| `live-table --rate 4500 --hot-row-rate 3500` | Before, `--no-checker` | 6, 38; 7, 46 | 11, 59; 24, 72 |
| The same | Parts of the fix, the first two with `--no-checker` | 5, 41; 5, 40; 7, 40 | 7, 56; 11, 57; 16, 64 |
| The same | After. Tests shared the cores in the first run. | 6, 46; 8, 41 | **15, 67**; 29, 73 |
| `live-table --rate 4000 --hot-row-rate 3000` | After | 8, 36; **8, 61**; 10, 48 | 11, 47; **16, 85**; 123, 79 |
| `mixed --rate 4000 --proposals 200` | Part of the fix; after | 8, 39; 9, 38 | 6, 34; 7, 34 |
| `staging --no-checker`, the first without the tracer | Before; after | 27, 54; 22, 37 | 7, 17; 8, 18 |
| `staging --no-storage-check` | After | **66, 385** | 25, 26 |
| `large-change --rows 3000000 --rate 4500 --hot-row-rate 3500 --nodes 1 --steps live --no-checker` | After | 8, 19 | |

**These runs do not show that `live-table` improved, or that it keeps P5.** The traces no longer have pgland's steps on top of each other. The peaks that remain are single events, of 45 to 100 ms: a swap with the
planning that follows it, an attachment, and a try whose backend has a real-time priority on the few cores. No run had a lock wait over 50 ms.

In the failed `staging` run, all three seconds above 90 ms fell in a rehearsal, while commits waited for WAL. The branch host was on the database's disk, and so was other work. That is not fixed.

**Cost.** The median from `land` to the verdict in `live-table` was 1.5 to 6.3 s before, and 2.4 to 15 s after. The 3 million rows took 70 s, with no run to compare.

**Not bounded.** The snapshot that counts a large table's rows, a long landing in place, and the age that the watchdog's snapshot adds to a writer which is younger than 0.2 s or older than 2 s.

A backend that gets no CPU at all keeps its row locks. Only it can release them, and `SIGKILL` would restart the node.
`TestUnscheduledBackendReleasesItsRowLocksAtTheFenceTimeout` therefore stays an expected failure.

**Tests.** `TestTransactionWaitsUntilAHotRowHasCaughtUp` in `internal/cluster/primaryload`, and `TestIndexesOfALargeTableAreFilledBesideAHotRow` in `internal/engine/shadow`.

## Runs on an idle machine

98325d9, with unchanged scenarios on 32 cores. All nodes and the branch host shared one virtual disk. The figures are p99.9 in ms, without and with proposals.

| `run` | Transactions | Hot row | Longest lock wait, upper bound |
| --- | --- | --- | --- |
| `live-table` | 7, 33 | **236, 4,090** | 40 |
| `live-table` | 24, 36 | 569, 100 (undecided) | 38 |
| `live-table` | 59, 31 | **25, 867** | 35 |
| `staging` | **35, 334** | 12, 11 | 25 |

No lock wait exceeded 50 ms, but three of the four runs failed at the client. In `live-table`, the hot row fell from 5,000 to as few as 4,200 writes/s during landings, and a backlog grew in its clients.
In `staging`, the most sampled waits were for replication and for the WAL's flush. I made no further attempt at either.
