# The soak on 50 GB

## The question for separate machines

The [32-core runs](scorecard.md#why-customers-fall-behind-at-56600) kept three database nodes on one disk, and could not separate that disk's share of the customers' collapse from pgland's.
Three nodes of 50 GB, a branch host and the checker's two copies also do not fit that machine's 70 GB of free disk, and its isolated benchmarks end after 15 minutes.

**With a disk for each node and a network between them, do proposals land and customers keep their rate on 50 GB for an hour, through a partition, a lost leader and a failover, and do memory and disk level off?**

The smallest cluster that answers it has five machines: three database nodes, a branch host, and one for the load and the checker.

The answer is no, on these machines. They also could not separate pgland's share from their own: tunnels used their cores, and the primary's steal time varied between 1 and 59% within minutes.

## The small soak

Its small proposals had taken up to 123 s on four cores. We suspected the large change's snapshot of 80 s. The same command then took 237 s while other programs shared those cores, and 18 s with fewer of them.
In the slow run, customers were 10 s behind long before that snapshot, and waited in `SyncRep`. All links pass through the benchmark's own proxies, which compete for the same cores.
Of the faster run's 79 failed attempts, 49 ran out of time while committing. So the cause is a lack of CPU time, and we changed nothing in the landing. The report now lists the causes of failed attempts.

## Four runs

Each database node had 7 GiB of its written files on a second volume, and the 30 GB that the load never writes compressed in memory. The engine was that of d57c57f7. Later runs add the two changes below.
Saturated with 96 sessions, the cluster made 23,100 writes/s without pgland, and 17,300 with pgland and no proposal, 13 minutes later.

| Run | Writes/s | Leader | Length | What happened |
| --- | --- | --- | --- | --- |
| 1 | 16,000 | On a standby's machine | 1.5 minutes | With the reports and the checker, customers reached 11,800 writes/s before the first proposal. |
| 2 | 9,000 | The same | 7 minutes | Scans occupied the branch host. A check of all accounts failed 30 attempts, and its one-row change then started to copy that table. Customers fell 9 s behind. |
| 3 | 9,000 | On the primary's machine | 10 minutes | Without that kind. 30% of steal time started a backlog in the second minute. It outlasted the steal time, and 250 proposals waited. |
| 4 | 6,000 | On a standby's machine | 25 minutes | It recovered from one such backlog, and not from the large change. [The manual](../docs/design/benchmarks.md#on-five-machines) has its figures. |

Each run after the first is easier than the one before, so the differences between them are not the gains of the changes. The planner no longer starts a long copy for a few rows.

## Scans starved the branch host

Branches had the niceness 5, which did nothing: with autogroups, it counts only within a session, and each PostgreSQL process leads its own. In run 2, starting a server took 0.7 s instead of 0.2, and replay fell 450 MB behind.

These are a one-row proposal's times from submission to verdict, on four cores of a busy machine, beside eight rehearsals that compute. Alone it took 0.3 to 0.5 s. The first two rows alternated.

| Busy processes get the niceness 15, also in their autogroups | Median of 15, in s | Slowest |
| --- | --- | --- |
| Never | 3.7, 4.4, 4.4 | 15.0, 6.2, 6.3 |
| Always (run 3) | 0.45, 0.48, 0.43 | 1.1, 1.5, 1.6 |
| **Once a request has waited 0.5 s, or the host is behind** (run 4) | 0.53, 0.52, 0.55 | 1.9, 1.4, 1.5 |

The second row would also make a large rehearsal yield to every other program on a shared machine. On 50 GB, the median wait for a branch was 3.7 s in run 2, 0.27 s in run 3 and 0.38 s in run 4.

## Waiting clients loaded the primary

A client polls once a second. Each poll read the whole record two or three times, and checked access to its tables twice. With 250 waiting proposals, the servers' sessions used 1.2 of the primary's 8 cores, and the leader another 1.1.
So a backlog took the CPU time that landings needed to end it.

| Option | Result |
| --- | --- |
| Longer polls after a long wait | Not built. A client would notice a silent server later. |
| **`If-None-Match`, answered from two columns** | With 290 waiting, those sessions used 0.7 cores, in one sample of 4 s on a noisy machine. We did not find what the rest does. |

## What is unexplained

- After the large change was cancelled, customers stayed near 5,000 writes/s. During a freeze of 60 s they rose from 3,300 to 6,300, while steal time fell from 30 to 8%. They were no faster on the next primary.
- That primary missed its multixact buffers 65,000 times a second, with PostgreSQL's defaults. With `multixact_offset_buffers = 16MB` and `multixact_member_buffers = 32MB`, the next one had 408 misses in 70 s. Its steal time of over 50% hid any gain. **Try that setting first**: the longest violation of P5 was a landing that waited for those buffers.
- Small proposals that miss two fences become `optimistic`, which has more round trips, and keep one of its 12 slots between attempts. Only the attempts' own time counts towards `contention_timeout`, so few were refused.

## The feed and fair shares

These ran on four cores of a busy machine, at 200 customer transactions a second. The times are from `land` to the verdict of an `optimistic` proposal.

| Beside | With its leader, in s | Just after the leader's kill, two runs |
| --- | --- | --- |
| Nothing | 0.5 | 1.0, 0.9 |
| An open write of one row | 0.3 | 1.0, 1.0 |
| A prepared transaction | 0.6 | 1.2, 1.2 |
| An open transaction that has updated 2 million rows | 0.3 | **20, 21** |
| That update while it runs | **13** | **16, 17** |

In the bold cases, the landing waits for PostgreSQL to decode the batch, and its progress line says so. Behind an agent's 1,000 proposals, a person's fix took a median of 1.20, 1.25 and 1.25 s in three runs of nine, against 0.33, 0.31 and 0.31 s alone.
That is four times as long, and the target is twice. In the last sample of each run, over 80% of it was the rehearsal and its wait for a branch.
