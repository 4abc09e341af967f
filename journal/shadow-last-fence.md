# Why a live credit did not land, and what the swap costs customers

## The problem

A credit of 25,000 live accounts, with a ledger row for each, had never had a verdict under load. An update of 1 million live rows landed, but customers' p99.9 rose by more than 50 ms.

Figures come from a pgx tracer in the server, and from `pgland-bench large-change`, which now prints each phase's time and customers' latency. *Local* runs had seven cores of a machine with a load average of 20 to 130, and one node on tmpfs. *Dedicated* runs had 32 cores, three nodes and 42,000 writes/s, but their host often withheld CPU time. All are single runs.

## The credit

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| Every batch evaluated `id IN (SELECT generate_series(...))` whole. | 39 ms of a range's 48 ms, which shrank the ranges to 277 rows. 4 to 8 ms in each round and fence. With 100,000 rows it was 82 ms, and the rehearsal took 82 s. | A constant query of 500 rows or more is stored once, with an index. | Local staging of 200,000 accounts: 11 s, then 2.8 s |
| The fence locked accounts and the ledger badly (below). | Three fences of six failed on their locks, locally and on dedicated cores. | The queue stays closed. | Not measured alone |
| A transaction of one second could begin during the ledger's inserts. | A lock timeout stopped customers for 22 ms, and the inserts were repeated. | The landing waits for it before the fence. | Not measured alone |
| The fence ran every unit's steps, also without keys. | 14 ms for a credit with four sums | It first reads the logs, and omits those units. It omits hot rows that a locking round has repaired. | 1.8 ms after a locking round |
| Each commit of a worker truncated its workspace. | 2.3 to 5 ms. PostgreSQL also rebuilds the indexes then, so each plan that read an indexed workspace was made again in every round. | The last rounds delete their rows instead. | 0.6 ms |
| The rehearsal compared a million rows for a change of 25,000, and executed the file again to time no statement. | 7 s and 1.5 to 2.4 s | The comparison runs beside the staging, and the repetition is omitted. | Those times |
| An interrupt between the claim of a sequence's range and the commit left a job that could not swap. | Two further fences failed on it. | Each try first tests the range. | |

Together, the scorecard's credit at 5,000 writes/s took 11.7 s instead of 24.5 s locally, and customers' p99.9 was 28 ms instead of 89 ms.

### Locking two tables

The fence waits for one table while another session queues for the second. A transaction that holds the first and wants the second passes only if a deadlock check moves it, and PostgreSQL checks once in a wait. So the fence repeated its request every 2 ms, and each repetition let all queued transactions start.

Now the fence requests once, and five sessions queue, each with another `deadlock_timeout`. My first version was worse than the old one on dedicated cores: fences stayed in their lock phase for 34 to 41 ms. The check holds every partition of the lock table, and its time grows with the cube of the transactions that it moves. With 100 queued sessions, in CPU time:

| Transactions to move | 5 | 10 | 20 | 40 | 60 |
| --- | --- | --- | --- | --- | --- |
| Check by the fence, ms | 1.6 | 1.2 | 2.2 | 11 | 40 |
| Check by a queued session, ms | 0.6 | 1.1 | 8.4 | 69 | 265 |

About nine such transactions arrive in each millisecond between the two requests, and those had been 3 to 5 ms apart. The fence now polls the lock table until the other request is queued, requests at once, and gives up if it sees more than 20.

## The swap's delay at the client

In the one dedicated run without a shortage of CPU time, p99.9 by phase was 43 ms while preparing, 29 ms while staging, 144 ms around the fences, and 155 ms in the second after the verdict. The last fence itself took 25 ms.

A session's first `UPDATE` after the swap took 5.9 ms of CPU time, against 1.0 ms after an ordinary invalidation. It compiled and planned the guard's functions, and about 100 sessions did that at once.

| Change | That `UPDATE`, locally |
| --- | --- |
| The guard's usual cases come first, and plan no join. | 4.2 ms |
| The log's trigger warms the guard in one transaction of 100. | 2.6 ms |
| `ANALYZE`, and the workers' exit with its invalidations, wait until customers' queue has drained. | Not measured alone |

## Results on dedicated cores

| Change | CPU time that the host withheld | Result |
| --- | --- | --- |
| Update of 1 million rows | 82 s | Landed at its first fence, a locking round, in 12.7 s. p99.9 was 44 ms in the second after the verdict. Over the whole landing it was 85 ms, against 34 ms before. |
| Credit of 100,000 of 1 million rows, with four sums | 3 s | No verdict in 40 s. The rehearsal took 8.9 s. Five fences had their locks after 5 to 8 ms, but 400 to 550 keys to repair. One locking round passed its timeout. |
| Credit of 10,000 of those | 29 s | No verdict in 25 s, after 11 fences. Most were locking rounds whose writers drained in 7 to 10 ms. |
| The scorecard's credit | 42 s | No verdict in 25 s, after four fences. One stayed in its lock phase for 90 ms, and I do not know whether a deadlock check or the host caused that. |

A credit's locking round needs 6 ms to drain two tables, 3 ms to list the keys, 15 ms for a part of 58 keys and about 6 ms for the swap. The limit is 30 ms in all. Four sums take 5.4 ms of that part. Shorter parts would also leave fewer keys, so the next steps are one statement for all sums, parts that list their own keys, and more parts. Each try also repeats the inserts into the ledger, so 100,000 rows get one fence every 3.5 s.

The locking round remains, because a single session cannot repair that many keys. It is chosen if one session, timed before the fence, takes more than 12 ms. With it forced, five of eight fences of the update reached their commit on a contended host. No run compared it with the plain fence on the same code.

## Wrong guesses, and what was not built

- I suspected that the swap waited for readers of the ledger. The benchmark's reports read another table. The lock on the ledger remains, because no other way was found to keep a consumer that polls by time from missing rows if the clock session ends just before the commit. A landing whose own transaction begins at the staged time would need one idle session for each try.
- One state row for all sums of a key was not built. A credit's key costs 165 µs, of which four sums take 68. I expected a gain of 2 ms in a locking round, and a fence that fits without it. The last runs above show that it does not fit.
- Keys outside the change pass the steps as a set, and did not get a path of their own.
- A marker that `COPY FREEZE` writes would be visible to every snapshot, and save the wait for reports, which was 2 to 4 s of a medium change. The guard would then have to handle snapshots that are older than the job. It was not built.
- With 100 partitions, the exchange of 600 rows of `pg_class` took 20 ms locally and the commit 11 ms. That was not changed.
