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
