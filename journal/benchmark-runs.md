# Runs that did not finish, and runs at full size

Unless stated otherwise: PostgreSQL 18.6, three nodes, a 32-core AMD EPYC virtual machine that ran nothing
else, 250 MB, one run each.

## Why `vacuum` and `burst` did not finish

At 42,000 writes/s, `vacuum` did not finish in 8 minutes and `burst` not in 2, and their output was lost.
A `mixed` run had a p99 of 11 s. My guess had been repeated rehearsals during a disk stall. It was wrong:
no proposal was rehearsed twice. A table of attempts by stage and outcome showed three causes.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| Branches were the limit | 3.5 a second; 355 of 480 s of proposals' time. So 1,000 proposals needed 5 minutes, and the checker 2 more. | See [fresh-branches.md](fresh-branches.md) |
| The change feed started 200 MB behind, and `optimistic` attempts waited for it without a bound | Single attempts of 4.8, 6.2, 16.0 and 18.6 s, with every overlapping proposal queued behind them. The 16 s snapshot left customers 6 s behind for the rest of the run. | The landing waits before `BEGIN`. The backlog was the dataset's own WAL, so the dataset now precedes pgland. |
| The branch host shared the primary's disk | Customers' commits stalled for 300 to 600 ms every few seconds while branches were made | `--branch-dir` |

With the backlog gone and the host's files in memory, the same landing code took 273 attempts for 272
landings, where it had taken 260 for 177. Customers' p99.9 was 28 ms, where it had been 470 ms and 8 s. I did
not separate those two changes. Files in memory flatter the time to a branch; a real host has its own disk.

## Earlier figures on 32 cores

With branches on btrfs, at cf28fad and 42,000 writes/s, `day` ended in 232 s and a small proposal took 404 / 1,577 ms from submission to verdict. With
the page store and the later landing code these are 211 s and 497 / 1,119 ms. A `day` of 734 proposals with a killed leader and a failover landed
them all, the slowest in 66 s. It was not repeated.

## Reaching 60,000 writes/s

Ten seconds without proposals, with pgland installed and the branch host running. Latency is the ordinary
transactions' p50 / p99 from their due time.

| Change | Writes/s (hot row) | Latency in ms |
| --- | --- | --- |
| None | 44,600 (3,660) | 2,600 / 3,500 |
| Preallocated WAL | 51,300 (3,140) | 360 / 1,400 |
| The same with `commit_delay=300` and `wal_buffers=128MB` | 50,700 (2,460) | 930 / 1,600 |
| The same with huge pages | 49,400 (3,750) | 1,000 / 2,000 |
| Preallocated WAL, branch host in memory, no feed backlog | 58,600 (3,790) | 4.7 / 40 |
| The last, without an I/O scheduler; and then each of these: | 59,300 (3,950) | 4.4 / 95 |
| `GOMAXPROCS=8`, 2 sessions on the hot row | 58,600 (3,720) | 3.5 / 21 |
| The same with `wal_sync_method=open_datasync` | 59,000 (3,870) | 4.4 / 55 |
| `GOMAXPROCS=8`, 64 sessions, 1 on the hot row | 57,800 (2,920) | 2.7 / 9 |
| `GOMAXPROCS=8`, 48 sessions, 3 on the hot row | 51,700 (4,540) | 660 / 1,300 |

The machine was never short of cores: the primary used 11 to 13. The limit is commit latency, because the
busiest ordinary account is locked for 200 commits a second. A flush of 16 KB takes 0.61 ms in a sparse
segment and 0.25 ms in one that was written before. A production server recycles its segments, but a
short run never gets that far. No PostgreSQL setting helped. Unix sockets were not tried.

The hot row's limit was the client's: with one round trip for each commit, the lock changes hands every
time, and the next holder must be woken. Its sessions now pipeline up to eight overdue transactions.
That gave 4,460 and 4,520 a second in the first ten seconds of two runs, and 4,870 and 4,960 over the rest
of them, up to 3.6 s behind. So the reference load is this machine's limit, with nothing left for fences.

## 50 GB on a 75 GB disk

A run needs six copies: three nodes, the branch host, and the checker's two.

| Option | Result |
| --- | --- |
| Reflinks on XFS | Not built: the dataset and the branch host's own copy are already 100 GB. |
| zstd on btrfs, `pg_basebackup` for each copy | Not built: the branch host's copy of that kind takes 3 minutes, and the checker's last one would follow the run. |
| zstd on btrfs, and base backups by reflink | Chosen. The dataset takes 8.7 GB and 7 minutes on 6 cores, once. Both standbys start in 16 s. |

WAL stays on ext4, because a flush through btrfs and a loop device would become part of every commit.
The branch host was to run at a lower priority, but `nice` does nothing on a kernel with autogroups: each
PostgreSQL process calls `setsid`. `--branch-cpus` confines it instead.

### The 30-minute run

A dry run at 1,500 writes/s, with a killed leader and a failover, landed 93 of 93 and passed the checker. I took that
as proof that the storage would do. It did not. At 20,000 writes/s customers had a p99.9 of mostly 20 to 110 ms for
four minutes. From then on they waited in `DataFileWrite`, and the kernel in btrfs's `wait_current_trans`; presumably the shared
buffers had filled. The host also took 12% of the CPU time. After nine minutes I made the background writer more
aggressive, without effect, and before that I moved the checker's WAL archive to memory to save disk space.

With customers 10 s behind, the five busiest rows always have a queue. 2,131 of the 2,458 lock timeouts were
of bursts' members, which need three of those rows and the hot row at once. Branches came in batches, a
minute or more apart. All submitters share one principal, so `max_branch_count_per_principal` limited each batch to 32, which 200
real users would not meet. The ledger scan was left out, because each execution reads 25 GB.

Three updates by customers failed with XX000, `new multixact has more than one updating member`. In one case a landing
was terminated in the same millisecond. The cause is a race in PostgreSQL with an updater that
rolls back ([guarantees](../docs/design/guarantees.md)). No customer had that error in the later runs at this size.

The checker validated 32 million customers' writes and 1,188 landings in 17 minutes. P1 to P4 held. P5 had 2,786 violations,
which include the customers' errors. I attribute the long waits to the stalled storage, but did not trace them one by one.

The next attempt needs a plain file system for the primary, and the branch host on another machine.

## Little memory

16 GB on compressed btrfs, 8 cores, one run each. No other promise than P5 was violated.

| Memory | Writes/s | Landing code | Valid landed | Violations of P5 | Longest |
| --- | --- | --- | --- | --- | --- |
| 4 GB cgroup | 3,000 | No dry run for quiet rows | 224 of 224 | 10 | 3.0 s |
| 4.9 GB, the rest filled with a tmpfs file | 3,000 | The same | 223 of 224 | 75 | 4.3 s |
| 4 GB cgroup | 3,000 | A dry run while the primary misses its buffers | 224 of 224 | 32 | 7.2 s |
| About 5 GB, by tmpfs | 1,000 | The same | 224 of 224 | 8 | 0.67 s |

I first blamed the cgroup's writeback throttling, but the second run had no cgroup. The landing's backend evicts a dirty buffer or
extends a file inside the fence, and no signal ends that system call. A dry run does not prevent either.

On plain ext4 none of this recurred. 12 GB, 3 GB of memory, `shared_buffers` of 640 MB, separate machines, one run each:

| Disk | Writes/s | Length | Valid landed | Waits on a landing | Longest |
| --- | --- | --- | --- | --- | --- |
| Unthrottled | 5,000 | 7 minutes, checked | 623 of 623 | 4,823 | 28 to 36 ms |
| 3,000 operations and 125 MiB a second | 2,000 | 3 minutes, only the waits checked | 410 of 410 | 2,072 | 28 to 34 ms |

Backends did evict and write buffers themselves. So the waits of seconds came from btrfs in a loop file, not from the lack of memory. A
slow read can still break P5, as it did once [at 50 GB](#validation). The scheduler's pause on stalled writes logs nothing, so I cannot say whether it ever acted.

The first of these runs showed another defect: while one scan of the ledger landed, for 14.6 s, every other landing waited.
A slow scan no longer reserves whole tables.

## 50 GB on separate machines

Each machine had 32 GB of disk, in volumes of 24 and 8 GB.

| Option for a node's files | Result |
| --- | --- |
| A compressed base with a block-level overlay | Not built: the kernel has no device mapper. |
| overlayfs | Not built: PostgreSQL opens each file for writing, which copies it up. |
| Symbolic links to compressed files | Not built: `pg_basebackup` skips them. |
| A bind mount for each cold file | Chosen. 32 files of 30 GB take 5.1 GB, and 17 GB are on ext4. |

The cold files must stay writable, because proposals update old ledger entries and cards. To make room for the runs, I later moved the two
indexes of `customers` to the compressed volume too, and one segment of `accounts` to the second ext4 volume. The script does neither.

Without pgland, 19,600 writes/s were sustained and 22,300 were not. The round trip was 2 ms, and the busiest ordinary account is locked for one
of them in each commit. Ten minutes at 70% of that rate passed seven checkpoints with full shared buffers. The five
intervals had a p99.9 of 169, 120, 347, 217 and 790 ms, so customers' tail latency on these machines says little about pgland.

| Mistake | Effect | Remedy |
| --- | --- | --- |
| Uncompressed base backups | 183 MB/s, against 416 with lz4 and 996 with four zstd workers | The checker and the script use zstd. Their copies still take 3 to 5 minutes. |
| `wal_keep_size` below the distance to the last checkpoint | `pg_rewind` failed. | 2.5 GB, with a `max_wal_size` of 2 GB |
| The primary's own name in `synchronous_standby_names` | pgland took the cluster for four nodes. | The script leaves it out. |
| The sparse image on a volume that I then filled | btrfs aborted a transaction and became read-only, before the runs. | A remount |
| The ledger's invariant as a hash aggregate | It would have needed gigabytes of temporary files. | Index scans |

In the 34-minute run `pg_rewind` succeeded, but the new primary had removed the WAL that the old one then needed. So `rejoin` has never
been seen to end with a streaming standby, and the cluster had one standby after the failover.

### The ledger scan

`UPDATE accounts ... WHERE id IN (SELECT ... FROM ledger ... LIMIT 3)` reads 22 GB, which takes a branch 60 to 95 s. The four-minute trial
(409 of 409 landed) happened to contain none, so the long runs found this.

| Stage | What happened | Remedy |
| --- | --- | --- |
| Rehearsal | The cross-check for shadow tables executed the scan five more times in a second session. The first session's idle timeout ended it after 30 s, so each rehearsal failed after 8 minutes and was repeated. | That timeout is off there, and a cross-check's statement gets half the rehearsal's time. Rehearsals then passed in 93 to 120 s. |
| Landing | No attempt of four scans committed. They ended with a conflict on an inserted account, at the fence's deadline, with a lock timeout, or at a watchdog's rule. | None |

The fix ran on one of the two servers from minute 17 or 18, so that the leader's memory was observed without a restart. In the run with faults,
both had it after the leader's kill. On 12 GB the same scan landed 3 times of 3, in 15 s each.

Options not tried: one slow attempt at a time; a pause between slow attempts that depends on customers' latency; and a retry of the fence
that keeps the slow step's result.

### After the failover

Customers were 10 s behind from the failover until the end, 10 minutes later. I expected the ledger scans' snapshots to be the whole cause,
and cancelled the two that remained after nine minutes. The rate only rose to 11,200 of 13,700, with no transaction older than 2 s. The new primary
used 88% of its CPU, where the old one had used about 65%. A slower machine, bloat of the busy rows and the single standby are all possible; I did not
separate them. Proposals on the five busiest rows cannot get their locks while those rows always have a queue, so I cancelled the last 12 to leave time for the checker.

### Validation

With 4 GB of memory, validation took 24 minutes. It found one violation, of P5: 54 to 62 ms. A `refund` was updating accounts from old ledger entries,
and was in `DataFileRead` in every sample, 30 ms of it in one uninterruptible period. The watchdog was in `DataFileRead` for the same 30 ms. The ledger's
files were compressed, which slows a read; the sample does not name the file. The next attempt landed. The storage check was cancelled on a standby by a conflict with
recovery, and the benchmark then prints only the violations, without the checker's counts. The dataset's invariants held.

The other run's checker had 38 GB on a 45 GB btrfs file system, and its replay stalled in writes until I added a device. It took 35 minutes, and its storage
check ended in the same way. It listed 20 violations, all of P5, of 65 to 163 ms, between 16:10 and 16:13; the failover was at 16:09. The list may be
truncated. In 14 the landing was seen at a multixact lock, mostly inside `lock_rows`, and in the others it lacked a CPU. Two recent changes may add to that
contention: each poll of a busy row reads its multixact, and a lock in a subtransaction creates one. Neither was tested alone.

Both runs had fewer than a day's 3,000 proposals, because the checker re-executes every slow scan one after another.

## Separate machines

At first, at a nominal 1 ms and 10,000 writes/s, 143 attempts failed for 96 that committed, and customers fell 10 s
behind. After the changes in [landing-latency.md](landing-latency.md), the same run had 7 failures for 280. At 5 ms,
10,000 writes/s was not sustained even without proposals, and 127 attempts failed for 280.

With one submitter and the earlier code, going from 1 to 5 ms added 8 ms to the fence, 14 to the attempt, and 49
outside it. So the fence is 2 round trips, and 12 of the 15 lie in the request, the claim, the confirmation and the reads.

## Commits of the published figures

| Runs | Commit |
| --- | --- |
| 32 cores | dcee5ff, and 879bfaf or later for `burst` |
| SERIALIZABLE on the hot row | bf9465e |
| 50 GB on btrfs | 4b8d6ec |
| 50 GB on separate machines | 623c5fe, and 111b543's change as described |
| Little memory on ext4 | c41a4fe, and 3536c59 with the throttled disk |
| Separate machines | 8ac9db6 |
| `large`, little memory | e2ea47d |
| Rehearsals left open | 6d02fa9 |

## Figures from before the scorecard

The figures in this section are those of the previous landing engine. On 8 cores at 4,000 writes/s, the current one takes 51 to 74 s for
`run mixed --proposals 200`, which took 39 to 46 s.

PostgreSQL 18.6. Pairs are p50 / p99 in ms. **Each row is a single run**, with the checker on.

One 32-core AMD EPYC machine runs the three nodes, both servers, the branch host, the load and the checker,
on 250 MB. The host's files are in memory (`--branch-dir /dev/shm`), which keeps its writes off the primary's disk
and flatters the time to a branch. 60,000 writes/s is this machine's limit,
so most runs use 70% of that.

| Command after `pgland-bench run` | Valid proposals landed | Land to verdict | Bare | Submit to verdict | Customers' p99.9, without and with proposals | Longest wait on a landing |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-row --seed 90501` (60,000/s) | 1,000 of 1,000, each with one rehearsal and one attempt | 25 / 81 | 4.0 / 9.2 | 921 / 1,437 | 14, 861 | 14 to 24 |
| `burst --rate 42000 --seed 90518` | 132 of 132, in 4.2, 5.0 and 4.9 s | 1,452 / 2,869 | 6.6 / 16 | 3,074 / 4,968 | 14, 73 | 22 to 34 |
| `vacuum --rate 42000 --proposals 1150 --seed 90503` | 899 of 899 small | 24 / 544 | 3.5 / 32 | 828 / 1,468 | 20, 638 | 25 to 34 |
| | 103 of 103 medium | 139 / 787 | 15 / 154 | 1,308 / 2,671 | | |
| `mixed --rate 42000 --submitters 1 --seed 90505`, stopped after 100 s | 124 of 124 small | 22 / 178 | 3.9 / 50 | 497 / 1,119 | 10, 32 | 10 to 17 |
| | 21 of 21 medium | 131 / 331 | 21 / 102 | 1,023 / 1,597 | | |
| `day --rate 42000 --seed 90504` | 2,412 of 2,412 small | 19,939 / 29,737 | 3.4 / 34 | 21,217 / 31,228 | 10, 800 | 40 to 49 |
| | 275 of 275 medium | 23,904 / 53,969 | 14 / 146 | 25,100 / 55,378 | | |

The checker found no violation, and ran without its storage check. `burst` shared its machine with other work. Four more of its runs at 42,000/s had bursts of
2.6 to 6.2 s, except for 14 to 20 s beside test suites. In `day`, 200 submitters queue for 14 landings a second.

In `hot-row`, the hot row's own rate fell from 5,268 to 3,163 writes/s, and 10 s behind. Seal-and-retry landed 0 of 1,000 within three attempts.
In an earlier run, SERIALIZABLE committed 94 of 407 within three attempts, and 337 within 100.

### Targets

| Target | Command | Result |
| --- | --- | --- |
| Hot row: all land, p99 at most 250 ms | `run hot-row` | Met |
| A burst of 50 ends in 10 s | `run burst` | Met at 42,000/s. **Missed** in five runs of six at 60,000/s, with bursts of 26 to over 70 s ([causes](landing-latency.md)). |
| 99.9% of small and medium proposals land | `run vacuum`, `run day` | Met on 250 MB. **Missed** on [50 GB](#50-gb): 99.6% without faults. |
| Large proposals land | `run large` | 6 of 6 at 6,000/s on 8 cores. See [large-changes.md](../docs/design/large-changes.md). |
| Small: p99 at most twice the bare time | `run mixed --submitters 1` | **Missed**: 3.6 times. [The floor](landing-latency.md) is the bare time plus five messages. |
| Medium: twice the bare time plus 100 ms | The same | **Missed**: 331 ms against 304 |
| Small: submit to verdict in 1 s | The same | **Missed**: 1.1 s, nearly all of it for the branch |
| 3,000 proposals end in 5 minutes | `run day` | Met: 211 s |
| Customers meanwhile | The same | Throughput 99.8%, and no deadlock or cancellation. p99.9 **missed**: 790 ms more, against a limit of 50. With one submitter it is 22 ms more. |
| Verdict to effect in 100 ms | The same | **Missed**: 18 / 111. In `vacuum` it is 12 / 65. |
| Idle cost of 5% | `run idle-overhead --rate 42000 --quiet 8s` | **Missed**: 15.9% of 161 µs a write, and 16 µs for decoding ([designs tried](commit-gate.md)) |
| Change feed, a backlog of effects, a million past proposals | Go benchmarks | See [replication](../docs/design/replication.md#capacity), [effects](../docs/design/outbox.md#scheduling) and [history](../docs/design/recovery.md#history). |

### Against the baseline

Commit cf526ad and 8ac9db6 alternately on one 8-core machine, whose speed varied, with the same benchmark program:
`run mixed --existing --pgland PROGRAM --rate 6000 --proposals 200`.

| Seed | Small, land to verdict: old | New | Landing attempts for small ones: old, new | All ended: old, new |
| --- | --- | --- | --- | --- |
| 21 | 465 / 7,401 | 71 / 634 | 271, 166 | 59 s, 40 s |
| 22 | 240 / 7,930 | 41 / 227 | 291, 161 | Over 100 s, 21 s |
| 23 | 44 / 243 | 30 / 154 | 166, 165 | 18 s, 14 s |

## Long runs and separate machines

These single runs used earlier versions of the landing engine, and a load without reports or DDL. They have not been repeated.
Pairs are p50 / p99 in ms, on PostgreSQL 18.6. Older figures are in the [journal](benchmark-runs.md).

### Rehearsals left open

`run mixed --rate 8000 --proposals 60 --submitters 60 --review 30m` on 8 cores: all 57 valid proposals landed, and
the slowest seal took 11 ms. The leader's memory reached 464 MiB after 12 minutes and 465 MiB after 30,
which extrapolates to 490 MiB after eight hours.

![Latencies, memory and retained WAL during 30 minutes with open rehearsals](../docs/benchmarks/open-rehearsals.svg)

### Separate machines

`run mixed --existing --rate 6000 --proposals 300 --seed 11`. Five database nodes with `ANY 2` (8 cores for the primary,
2 for each standby), a branch host, and a machine with the server and the load. The links are
software tunnels with an added delay. Latencies are those of small proposals.

| Nominal round trip (measured) | Landed | Failed attempts | Fence | Land to verdict | Bare | Verdict to effect | Customers' p99.9 | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 ms (1.7) | 269 of 269 | 1 | 9.2 / 21 | 58 / 346 | 12 / 39 | 44 / 97 | 17, 56 | 24 to 32 |
| 5 ms (6.6) | 269 of 269 | 14 | 19 / 31 | 148 / 1,750 | 34 / 69 | 71 / 187 | 279, 2,142 | 25 to 34 |

The medians' slopes give 2 round trips for a fence, 18 from `land` to the verdict including queues, and 4.5
for the bare transaction.

### 50 GB

Two runs of `run soak` on [separate machines](../docs/design/benchmarks.md#running-on-separate-machines), with every small and medium kind. The primary, the branch host and the
driver had 8 AMD EPYC cores and 32 GB each, about 2 ms apart. **The rate is not the reference load's:** without pgland, the cluster
sustained 19,600 writes/s, and the first run uses 70% of that.

| | 32 GB of memory, until the faults | 4 GB of memory on the primary |
| --- | --- | --- |
| Flags | `--rate 13700 --proposals 1400 --bursts 8 --duration 34m --seed 7301 --expect-faults` | `--rate 6000 --proposals 1000 --bursts 4 --duration 30m --seed 7302` |
| Standbys | 8 cores | 2 cores |
| Customers' writes/s for 30 minutes | 13,668 | 5,997 |
| Their p99.9 in intervals of 5 to 6 s: median, worst | 94 ms, **10 s** | 55 ms, 202 ms |
| Scans of the whole ledger that landed | **0 of 5** | **0 of 4** |
| Other valid proposals that landed | All | All 1,044 |
| Land request to verdict, from the database's timestamps | 66 ms / 19 s | 49 ms / 35 s |
| Submission to verdict, likewise | 2.1 s / 36 s | 0.8 s / 40 s |
| Bursts of 50 | 5 to 17 s | 4 to 6 s |
| Leader's memory, from minute 6 | 568 to 588 MB | 550 to 568 MB |
| WAL retained for pgland | At most 728 MB | At most 540 MB |
| Branch host's disk | Grew by 7.1 GB in 15 minutes, **and by 1.3 GB in the next 15** | Grew by 4.5 GB in 18 minutes, and then stayed level |
| Growth of the database | 1.6 GB | 0.6 GB |
| Checker, for the whole run | **At least 20 violations of P5, up to 163 ms**, and no other listed. The storage check did not finish. | P1 to P4 held. **One violation of P5.** The storage check did not finish. |

Each run ends as failed, because three ledger scans had no verdict after 15 minutes. That defect was fixed during the runs. Such scans [now land](#slow-searches-on-50-gb).

The first run's listed violations all came one to four minutes after the failover. In most, the landing waited for PostgreSQL's
multixact locks or for a CPU. In the second run's, a customer waited 54 to 62 ms, while both the landing and its watchdog were reading from the disk
([guarantees](../docs/design/guarantees.md#what-they-assume)). In the second run, the hot row's own p99.9 was 9.5 s.

A slow landing holds a snapshot, which slows the busy rows. In the first run, customers fell 10 s behind for two minutes while
scans of 7 to 19 s followed each other. In 40 of its 318 intervals their p99.9 was over 1 s.

At minute 30 of the first run, during a burst, the leader was killed, and the primary 4 s later. A standby was promoted after 0.8 s, and
the next proposal landed within 0.5 s of that. **The cluster then did not recover its rate.** Three ledger scans and other slow landings kept snapshots open, and customers
had 4,600 to 13,000 writes/s for nine minutes. With no slow landing left they had 11,200, with 88% of the new primary's CPU in use. How much
of that is the machine was not established.

| Slowest valid proposals after the faults | Submit to verdict | Outcome |
| --- | --- | --- |
| Three ledger scans | 486 to 766 s | One refused for `contention`, two cancelled |
| Nine that write the five busiest rows, and three others | 406 to 629 s | Cancelled to end the run |
| A scan of `customers` | 524 s | Refused for `contention` |
| The slowest that landed, four members of the burst | 537 to 611 s | Landed |

Over the whole run, 1,586 of 1,605 valid proposals landed (98.8%).

![Latencies, memory and disk use on 50 GB, with the faults at 1,815 s](../docs/benchmarks/50gb.svg)

![The same with 4 GB of memory](../docs/benchmarks/50gb-little-memory.svg)

### Slow searches on 50 GB

One run of 42 minutes measured [slow searches](../docs/design/slow-searches.md) on the same machines, with 2-core standbys and both servers on the primary's machine.
The load was **6,000 writes/s**, 41% of what the cluster sustained without pgland. Parallel queries were off. The servers had an added timing log.

```sh
bin/pgland-bench run ledger-check --existing --work-dir /srv/checker --no-storage-check --connections 64 --rate 6000 --duration 36m --submitters 3 --timeout 15m
# These ran beside it, under its load and its checker
bin/pgland-bench run long-search --existing --no-checker --rate 12 --seed 2 --search-cost 33 --timeout 60m
bin/pgland-bench run live-credit --existing --no-checker --rate 12 --seed 3 --proposals 1    # and seeds 4 and 5
```

| Scenario | Rehearsal | Landed | Land to verdict | Target | Oldest pgland transaction (target: 1 s) |
| --- | --- | --- | --- | --- | --- |
| `ledger-check` | 140 to 348 s | 20 of 20 | 15 under 0.9 s, two at 3.5 and 4.1 s, **three at about 400 s** | 5 s: **missed** | **1.5 s**, during repeated tries |
| `long-search` | 40 minutes | **0 of 1** | Refused for `contention` after 126 s | 5 s: **missed** | **1.4 s** or more, likewise |
| `live-credit` | 79 to 166 s | 3 of 3, in place | 3.3, 3.7 and 6.3 s | 3 s: **missed** | 2.6 s |

The checker re-executed 500 landings among 15.8 million writes, without its storage check, and found no violation of P2 to P4. Its 20 reports of P1 name the ten
proposals of the later runs below, which landed after its log had ended. **P5 failed at the client**: customers' p99.9 rose from 69 to 279 ms, although no lock wait was shown to exceed 50 ms.

The hot row kept 98.9% of its rate. It once fell 10 s behind, while the benchmark's own query for an invariant held a snapshot.

The three slow landings verified another schedule after a few failed fences, which repeats the check on a branch. In `long-search` the view was
current, and the first attempt began at once, but an overestimate of the lock time interrupted every try. The planner now retries before a long verification,
and corrects that estimate. **The whole run was not repeated with those changes.** These ran with them, alone, at `--rate 6000` and without the checker:

| Command after `run` | Rehearsal | Landed | Land to verdict | Oldest pgland transaction | Hot row's rate |
| --- | --- | --- | --- | --- | --- |
| `long-search --seed 8 --search-cost 24` | 9 minutes | 1 of 1 | 2.3 s | **1.2 s** | 100% |
| `live-credit --seed 9 --proposals 7` | 19 to 49 s | 7 of 7, in place | Four at 2.1 to 2.6 s; **3.1, 10 and 42 s** | 4.0 s | 100% |

That `live-credit` run **failed P5 at the client**: the hot row's p99.9 rose from 44 to 112 ms. The driver was validating the earlier run meanwhile, at up to 96% CPU.

## The scorecard of fa63575d

The figures are those of fa63575d. Commas separate runs, and times are in ms unless stated. Every result was right, and every target for a proposal's time was missed.
The [journal](scorecard.md#comparison-with-a5fdc7fd) has the runs of an earlier version that alternated with these.

### At 40,000 writes/s

```sh
bin/pgland-bench scorecard --parts single,hot-row,burst,credit --rate 40000 --hot-row-rate 1600 --quiet 3s --deadline 10s --branch-dir /dev/shm
```

| Part | Figure | Three runs | Customers' p99.9 (hot row) |
| --- | --- | --- | --- |
| Without proposals | | | 9 (5), 10 (4), 8 (4) |
| `single` | `land` to verdict, p50 / p99 | 45 / 80, 39 / 88, 45 / 385 | 17 (19), 13 (14), 17 (20) |
| | Time to a branch, p50 / p99 | 355 / 630, 343 / 658, 347 / 587 | |
| `hot-row` | `land` to verdict, p50 / p99 | 37 / 127, 56 / 297, 37 / 119 | 11 (15), 17 (17), 10 (13) |
| `burst` | All 44 landed after, in s | 5.3, 5.8, 4.5 | 27 (33), 28 (30), 18 (27) |
| `credit` | Outcome of all three | No verdict within 10 s | 59 (**84**), 41 (48), 26 (33) |
| All | Steal time, in CPU seconds | 10, 30, 3 | |

P5 failed in one `credit`, and held in the other eleven parts.

### At the default 56,600 writes/s

```sh
bin/pgland-bench scorecard --parts single,hot-row,burst --rate 56600 --hot-row-rate 1600 --quiet 3s --deadline 8s --branch-dir /dev/shm --standby-wal-dir /dev/shm
```

**pgland does not reliably keep P5 at this rate on this machine.** It held in the first of these two runs. It failed in all five runs of a slightly earlier commit, which had 7 to 45 s of steal time; two of them kept the gate armed, and one had all WAL on disk.
The standbys' WAL was in memory, because the machine has one disk, so their flushes took no time. PostgreSQL alone had a p99.9 of 10 ms in that layout.

| Part | Figure | With 7 s of steal time | With 95 s |
| --- | --- | --- | --- |
| Without proposals | Customers' writes/s, and p99.9 | 56,500 and 9 | 54,900 and 357 |
| `single` | `land` to verdict, p50 / p99 | 44 / 62 | 48 / 1,633 |
| | Customers' writes/s, and p99.9 | 56,500 and 23 | 38,200 and **4,768** |
| `hot-row` | `land` to verdict, p50 / p99 | 97 / 569 | 64 / 458 |
| | Customers' writes/s, and p99.9 | 56,500 and 25 | 26,300 and **10,830** |
| `burst` | Landed, of 44 | All in 5.8 s | 11 in 8 s |
| | Customers' writes/s, and p99.9 | 56,500 and 36 | 33,800 and **11,469** |

In the first run, the primary used 10.7 cores without proposals and 12.2 with them, and the branch host 1.2 and 2.8.
Once commits slow down, customers [queue for the busiest accounts](scorecard.md#why-customers-fall-behind-at-56600), and their rate stays near 30,000.
`failover`, `large` and `backfill` were not measured with this version.

## The corpus before the rewrites

`pgland-bench corpus corpus/APPLICATION --timeout 60s` ran each proposal of [the corpus](../docs/design/benchmarks.md#the-corpus) once, in three parts, before the last changes of the overwrite rule and of the rewrites.
The four applications ran at the same time, each on 8 of 32 AMD EPYC cores, with their files in memory. Of the checker's report, only P1 was kept, and it had no violation.

| Rows written | Landed with default settings |
| --- | --- |
| Under 100 | 81 of 83 |
| Under 100,000 | 194 of 210 |
| More, or unknown | 8 of 9 |
| All | **283 of 302 (94%)** |

Nine misses ran out of time, seven were refused for contention, and three were needlessly refused with `overwrite`. Customers' p99.9 was 14 to 34 ms in two parts.
In the third, which has both small misses, the virtual machine waited for its host's CPUs, and p99.9 was 313 ms to **2.8 s**.

## Comparison with 2497d044

The scorecard ran alternately on 32 cores at 40,000 writes/s. P5 held in every part of both versions.

| Figure | 2497d044 | cd22175b |
| --- | --- | --- |
| `single`, p50 / p99 in ms | 39 / 588, 36 / 135 | 42 / 866, 36 / 378, 36 / 515 |
| `hot-row`, likewise | 36 / 84, 36 / 104 | 39 / 253, 30 / 60, 34 / 82 |
| `burst`, in s | 4.8, 4.4 | 4.8, 3.5, 4.9 |
| `credit`, in s | Over 20, 17.2 | 13.4, 14.0, 12.6 |
| `failover`, in s | 9.6, 8.7 | 8.8, 11.2, over 20 |
| `large` from `land`, and `backfill`, in s | 19 and 7.5 | 31 and 10.5 |

Only the credit gained. `failover` and `large` may have become slower; the runs are too few to tell, and no cause was examined.

A run of `large-change --rows 10000000 --steps backfill,live --rate 42000` is void. It had 492 s of steal time, customers got 27,600 writes/s before the first step, and the backfill had not ended after 346 s.
