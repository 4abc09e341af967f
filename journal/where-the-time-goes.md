# Where the time goes

The main job is one proposal, from its submission to its durable verdict, while customers write. At b86a2398 a small one takes 454 ms against a limit of 5 ms,
and 77% of that is its rehearsal. A credit of 25,000 accounts takes 16.7 s against 1.7 s. About half of the machine's cores are idle meanwhile.

## Method

**This is not the full size.** One otherwise idle 32-core AMD EPYC virtual machine with 128 GiB ran three PostgreSQL 18.6 nodes, pgland and the load.
The dataset had 200,000 accounts, about 250 MB. Customers made 40,000 writes/s, 1,600 of them on the hot row. The branch host's files were in memory.

```sh
make build
# Runs 1 to 3
scripts/profile-scorecard.py --parts single,hot-row,burst,credit --rate 40000 --hot-row-rate 1600 --quiet 3s --deadline 30s --seed 1
# Runs 4 to 6, on a second such machine
scripts/profile-scorecard.py --parts hot-row,burst,credit --rate 40000 --hot-row-rate 1600 --quiet 3s --deadline 30s --seed 2
```

Each run executed a89314e0 and then b86a2398. The script runs the [scorecard](../docs/design/benchmarks.md#the-scorecard), samples the primary's wait events every 10 ms and `/proc` every 200 ms,
and reads the metrics before and after each part. During the warm-up it times plain SQL, including a credit that it rolls back. Its own overhead was not measured.

It prints one line for each part: the result and P5, the phases' p50/p99, the attempts by their stage's initials (`count:p50/p99=total`), the metrics' sums,
the cores (busy, branch host, I/O wait, steal), the landing and control sessions' states in hundredths of a session, and the slowest proposal.

## The table

The figures are b86a2398's, and are medians of runs 1 to 3. Times are in ms unless stated. A pair is p50 / p99, and with 50 proposals or fewer, p99 is the slowest.

| One 32-core machine, 250 MB, 40,000 writes/s | `single`: 30 small, in turn | `hot-row`: 120, from 8 submitters | `burst`: 50 at once | `credit`: 25,000 accounts |
| --- | --- | --- | --- | --- |
| **Measured** | 454 at p50 | 747 at p50 | 4,317 for all | 16,663 |
| **[Limit](#the-limit)** | 4.8 | 4.8 | 108 | 1,724 |
| Ratio | 95 | 156 | 40 | 10 |
| **Phases** | | | | |
| Submission to report | 410 / 752 | 705 / 916 | 1,346 / 1,654 | 3,666 |
| Of that, the rehearsal with its wait for a branch | 373 / 654 | 675 / 879 | 1,179 / 1,546 | 3,619 |
| `land` to verdict | 50 / 442 | 39 / 83 | 1,169 / 2,642 | 13,042 |
| Of that, outside any attempt | 30 / 247 | 27 / 69 | 1,029 / 2,623 | 11,207 |
| Of that, the attempt that committed | 17 / 277 | 12 / 19 | 16 / 59 | 1,294 |
| Of that attempt, the fence | 10 / 24 | 7 / 14 | 11 / 19 | 25 |
| Submission to verdict | 454 / 1,139 | 747 / 965 | 2,558 / 4,317 | 16,663 |
| 50%, 90% and all had a report | | | 1,309, 1,554, 1,654 | |
| 50%, 90% and all had a verdict | | | 2,382, 3,722, 4,318 | |
| **Share of all proposals' time, summed over the three runs** | | | | |
| Waiting for a branch | 39% | **78%** | **42%** | 1% |
| The rest of the rehearsal | 38% | 12% | 6% | 20% |
| Before the report, outside the rehearsal | 8% | 4% | 6% | 0% |
| Landing attempts | 6% | 2% | 1% | 10% |
| After `land`, outside any attempt: requests, queue, confirmation, staging | 9% | 4% | **46%** | **68%** |
| **The primary, until 90% had a verdict: mean number of landing sessions (and of the servers' other sessions)** | | | | |
| Computing, or runnable | 0.06 (0.14) | 0.12 (0.32) | 0.20 (0.61) | 0.81 (0.10) |
| Blocked in sending | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| Waiting for the disk | 0 (0.01) | 0 (0.06) | 0 (0.08) | 0.08 (0.01) |
| Waiting for a standby's acknowledgement | 0 (0.01) | 0 (0.04) | 0 (0.09) | 0 (0.01) |
| Waiting for the server's next message, in a transaction | 0.03 (0.03) | 0.03 (0.12) | 0.06 (0.16) | 0.12 (0.02) |
| Waiting for a lightweight lock | 0 (0) | 0 (0) | 0.01 (0.01) | 0.06 (0) |
| Share of the time with every landing session idle | 93% | 85% | 74% | 58% |
| **The machine in the same period, with the customers' work** | | | | |
| Busy cores, of 32 | 14.6 | 17.0 | 15.9 | 14.9 |
| Of those, the branch host, which uses 0.9 without proposals | 1.6 | 2.5 | 2.5 | 1.6 |
| Cores in I/O wait | 0.5 | 0.7 | 0.5 | 0.5 |
| Share of the time with a disk request in progress | 73% | 78% | 72% | 74% |
| Loopback traffic, MB/s | 52 | 44 | 45 | 60 |

**Not measured:** the division of a rehearsal, or of the time inside pgland's own processes, into computing and waiting; the CPU time of sending;
the causes of the time outside attempts, each alone; a network between machines; any other size or rate; the parts `large` and `failover`.

### The limit

The limit counts only what stock PostgreSQL must do, at its speed on this machine under this load. It assumes that a branch and all bookkeeping are free.

| Plain SQL in psql | Runs 1 to 3, ms | Used |
| --- | --- | --- |
| A round trip, median of 100 | 0.08, 0.14, 0.16 | 0.14 |
| An update by key, median of 100 | 0.29, 0.29, 0.27 | 0.29 |
| An insert with a quorum commit, median of 100 | 2.14, 1.95, 1.86 | 1.95 |
| The credit's two statements, on accounts that customers do not write, without its check | 860, 934, 855 | 860 |

- **A small proposal** has two steps, the rehearsal and the landing. Each needs a request, an execution and a durable result: 2 × (0.14 + 0.29 + 1.95) = 4.8 ms. The limit of `land` to verdict is 2.4 ms.
  Most proposals have more than one statement, so this is a lower bound.
- **The burst** needs parallel rehearsals, and 47 landings that are counted as serial because their rows overlap: 2.4 + 47 × (0.29 + 1.95) = 108 ms.
- **The credit** needs two executions, each on one core: 2 × (0.14 + 860 + 1.95) = 1,724 ms. Parallel executions could need less, which was not measured.

### Why the slowest were slowest

| Part | The slowest proposal of runs 1, 2 and 3 | Cause |
| --- | --- | --- |
| `single` | 1.14, 1.24 and 1.06 s | Twice more work: a `slow_scan`, with 654 and 678 ms of rehearsal and 277 and 305 ms in its landing attempt. Once a `refund` waited about 650 ms outside attempts, for a cause that was not measured. |
| `hot-row` | 0.99, 0.97 and 0.95 s | Its rehearsal took 841 to 905 ms, and its landing attempt at most 24. The part's rehearsals spend 87% of their time waiting for a branch. In runs 5 and 6, the host took 40 snapshots for 120 proposals, which filled 5.8 and 6.3 s of about 12. |
| `burst` | 4.52, 4.32 and 3.83 s | Waiting for others: 2.4 to 2.9 s from `land`, for an attempt of 11 to 17 ms. All fences together took 0.72 to 0.81 s. That fits [the pace of `fence_share`](landing-round-trips.md#why-the-three-targets-are-missed), which was not varied here. |
| `credit` | 16.7, 16.1 and 17.9 s | Waiting for a standby. The rehearsal ended at 3.9 s, and the first staging and repair at 7.4 s. From 10.0 to 11.2 s on, the progress named a standby, and the verdict followed 6.3 to 6.9 s later. In run 5 it showed no wait, and the credit took 10.6 s. |

Runs 4 and 6 kept the text of that wait, which both commits have: `queries run and the job is not available`, with an error about the relation `pgland_shadow.gate_1`.
A standby that has not yet replayed the relation's creation would explain it. The standbys' replay was not sampled.

## What the fixes after a89314e0 cost

**Every valid proposal landed in all 11 runs that finished, the credit always by `shadow`, and the scorecard found no wrong result.**

- **P5** held at b86a2398 in five runs of six. It failed in run 4, in `hot-row` and `credit`, which had 2.0 and 0.4 cores of steal time. It failed at a89314e0 in run 1's `credit`, without steal time.
- **`land` to verdict** rose by 4 to 6 ms at p50 in runs 1 to 3, mostly outside the attempts. Runs 5 and 6 show no rise.
- **Submission to report** rose by about 30 ms at p50 in `hot-row` in runs 1 to 3. The other ranges overlap.
- **The credit's** median was 16.7 s against 14.6, without run 4. Its ranges overlap: 10.6 to 19.0 s, and 12.5 to 18.6.

Commas separate runs, and a semicolon the two machines. In run 4 the host withheld CPU time: 347 CPU seconds from a89314e0, which reached the timeout of 120 s
without figures (–), and 66 from b86a2398. No other run lost more than 8.1.

| Part | Figure, in ms unless stated | a89314e0 | b86a2398 |
| --- | --- | --- | --- |
| No proposals | Customers' p99.9 | 9, 9, 8; –, 10, 9 | 11, 9, 8; 15, 9, 10 |
| `single` | Submission to report, p50 | 459, 377, 371 | 420, 410, 386 |
| | Time to a branch, p50 | 420, 336, 338 | 377, 369, 345 |
| | `land` to verdict, p50 | 43, 44, 45 | 50, 51, 48 |
| | p99 | 460, 777, 756 | 386, 442, 671 |
| | Customers' p99.9 | 17, 17, 15 | 15, 27, 16 |
| `hot-row` | Submission to report, p50 | 678, 674, 671; –, 743, 705 | 694, 720, 705; 965, 726, 762 |
| | `land` to verdict, p50 | 36, 35, 34; –, 45, 42 | 40, 39, 39; 65, 41, 44 |
| | p99 | 95, 78, 98; –, 138, 226 | 83, 82, 83; 3,021, 158, 133 |
| | Customers' p99.9 | 10, 10, 10; –, 14, 12 | 11, 10, 11; **81**, 11, 13 |
| `burst` | Submission to report, p50 | 1,490, 1,110, 1,123; –, 1,265, 1,153 | 1,346, 1,389, 1,159; 3,074, 1,081, 1,455 |
| | Last verdict, s | 4.1, 4.2, 3.8; –, 5.7, 4.8 | 4.5, 4.3, 3.8; 7.8, 3.8, 4.9 |
| | Customers' p99.9 | 23, 19, 19; –, 36, 26 | 19, 16, 19; 41, 18, 29 |
| `credit` | Submission to report, s | 4.2, 3.6, 3.5; –, 3.9, 3.4 | 3.6, 3.7, 3.7; 5.0, 3.3, 3.5 |
| | Submission to verdict, s | 16.2, 12.5, 14.6; –, 12.5, 18.6 | 16.7, 16.1, 17.9; 27.2, 10.6, 19.0 |
| | Customers' p99.9 | **71**, 41, 40; –, 45, 47 | 39, 39, 45; **114**, 41, 40 |
| All | Longest lock wait on a landing | 24, 24, 31; –, 30, 31 | 28, 25, 27; 24, 23, 24 |
