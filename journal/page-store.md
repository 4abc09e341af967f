# A page store in user space

## Problem

A btrfs snapshot costs time for every extent, and replay makes one extent per changed page. At 50 GB, a
host served nothing at 60,000 writes/s and filled its disk. At 15,000 a snapshot grew to 40 s
([branch-throughput.md](branch-throughput.md)). XFS reflinks also copy every extent, and these kernels
have no ZFS and no device mapper.

All figures are from 8-core virtual machines with 32 GB. Two traits of them shaped the result. Memory
that has been free for a while takes tens of microseconds a page to touch again, and a reclaim daemon evicts
cached files that are not in use. The same run differs by up to a factor of 2 from one minute to the next.

## Options

| Option | Outcome |
| --- | --- |
| Write in place, and save old pages in an undo file per snapshot | Not built. Each change costs a read and two writes. The working copy has no full-page images after its last snapshot, so a crash would need a durable undo log too. |
| Save old pages ahead of replay, from the WAL's block references | Not built. It needs no FUSE for the working copy, but free space maps, visibility maps and the commit log change without such references. |
| Intercept `pwrite` with a preloaded library | Not built. It is the fastest, but needs a shared index across processes and a directory of links per clone, and the server is no longer stock. |
| Make the standby flush without a restart | Not built. A restartpoint needs a checkpoint record and a trigger. `CHECKPOINT` needs hot standby, whose sessions would set wrong hint bits. |
| **Never overwrite: a radix tree per file, with counted references** | Built. A clone copies only the inodes, in 2 ms at 1 GB and at 50 GB. A durable snapshot is one manifest, 49 MB for 50 GB. |

The store is a child process. One that served its own mount would deadlock when `fork` changes into
the mount during a garbage collection, and could hang in its own exit. The mounts have no mount point,
so `kill -9` leaves nothing behind, and an ordinary user needs no `fusermount`.

## Roofline

A FUSE round trip costs tens of microseconds, and redo at 50 GB changes roughly 20,000 pages a second, so
redo must not wait for one. With the kernel's writeback cache and `recovery_prefetch` it rarely does. A
step of 256 MB of WAL then takes 3.6 to 4.8 s: about two thirds are redo on one core, and one third is the
flush at the stop. That is 60 MB/s. The reference load writes 46 MB/s on 50 GB at 40,000 writes/s, nearly
all of it full-page images, and 10 MB/s on 1 GB.

A cycle has a fixed cost of about 0.2 s: a restart, a promotion that copies a 16 MB segment, and a stop.
A request for the present moment waits for half a cycle, the promotion and the stop, and then 0.1 s for
its own server. That is the floor of 0.35 s at p50. As replay nears its limit, cycles lengthen.

## Against btrfs

Three alternating pairs on one host, each kind with its defaults, at 1.5 GB and 15,000 writes/s. The
hypervisor took much of the CPU time during them, so only the ratios count.

| The present moment | btrfs | Page store |
| --- | --- | --- |
| 9 requests a second, p50 | 1.87, 1.75, 1.83 s | 0.93, 1.03, 1.03 s |
| The same, p99 | 4.06, 2.66, 2.81 s | 1.27, 1.36, 1.31 s |
| A burst of 50, p99 | 3.18, 7.02, 3.05 s | 1.55, 2.17, 2.14 s |
| Cores in use | 4.6 to 4.8 | 3.8 to 4.0 |

## What each change gains

Most pairs were run once, and only large differences mean anything.

| Change | Gain by itself |
| --- | --- |
| 128 MB of replay buffers instead of 1 GB | At 50 GB and 37,000 writes/s, data age p99 5.7 s against falling behind. Each restart touches the buffers again. 32 to 256 MB differ little, and 64 MB is the default. |
| Top-ups of at most 128 KB instead of 4 MB | At 15,000 writes/s, p50 671 against 791 ms, and 3.9 against 5.1 cores. A cold clone needed 0.45 s for a top-up. |
| Prefetching 4,000 blocks ahead instead of 256 | p50 602 against 671 ms, and 676 against 791 ms |
| No second snapshot for a request that the first one serves | 30 snapshots for 30 requests, against 16 for 8 |
| A snapshot's clone starts without recovery | It starts in 50 to 80 ms. A spare's promotion took 100 to 260 ms. I did not time the old path on this store. |
| Compressing changed pages where space is scarce | 50 GB levels off at 18.3 GB. Stored plainly, it took 17 GB after a minute, and the 24 GB disk was almost full after three. |
| S2 instead of zstd for those pages | 13 against 33 µs a page, at a ratio of 2.5 against 4.3. zstd took two cores. |
| Punching only holes of 256 KB or more | The first step after a restart took 25 and 28 s twice, and 5 to 7 s in later restarts. One of those still punched small holes, in slots that were already punched, so the cause is likely and not proven. |
| Dropping the base backup from the cache as it is written | Seeding rose from 60 to 110 MB/s |
| zstd for the base backup's transfer | Seeding rose from 110 to 195 MB/s: 4 min 15 s for 49 GB, stored in 12.2 GB |
| No spares | At 1 to 3 GB and 15,000 writes/s, two spares gave p50 337 and 467 ms against 381 and 675 ms, for 4.6 to 5.1 cores against 2.9 to 4.1. At 50,000 writes/s they gave 2.1 against 1.7 s. At 50 GB, one run in which they were repeatedly dropped had p99 1.8 s for old data. |

Not isolated: a second mount for the working copy, because reads queue behind all writeback of their
mount (p99 for old data was 689 ms before it and 231 ms after, with compression added in between); several
files for plain pages, after a profile showed most of the store's time spinning on one file's lock;
waiting for replay before a snapshot fixes its end; and writing back in 4 MB steps before a sync.

No gain that I could show: a limit on concurrent writes with spare threads for reads (p99 1,753 and 87
against 154 and 125 ms), reading a slot's block before taking its file's lock, turning the background writer
off, and not waiting for the postmaster's memory to be freed (p50 483 to 764 against 532 and 572 ms).
The last one is kept, because it removes work.

Harmful: flushing the working copy's cache every 40 or 200 ms, to overlap the flush with redo. Replay fell
to between 25 and 45 MB/s, because redo then waited in `close` of each WAL segment and for the background
writer's buffers. The run at 200 ms also used zstd, and both could punch small holes.

## What is still missed

For old data, p99 at 50 GB is 1.6 to 2.1 times that at 1 GB, against a target of 1.5. The snapshot no
longer depends on the size, but the same load writes 4.5 times the WAL, and the flush at each stop then
occupies the cores on which a session starts. The second mount and the limit on writes were aimed at
this. A lower priority for the flush would trade it against replay, which has only a quarter in reserve.

The present moment misses 0.5 s at p99 except for single requests on 1 GB. Only a flush without a restart
would remove the fixed cost.

## Shorter stops

I had concluded above that only a flush without a restart would help. PostgreSQL's debug log showed otherwise. Of a stop
of 260 ms, 32 copied a WAL segment, 84 wrote the shared buffers, 60 flushed the kernel's cache as the startup process
exited, and 22 freed the shared memory.

These figures are from five shared cores of a busy machine, with a database of 3 to 4 GB and all files in memory. A function
on the primary made 30,000 row writes a second, and 50 to 75 MB/s of WAL. Single changes were run once or twice.

| Change | Gain |
| --- | --- |
| 16 MB of replay buffers instead of 64 | Promotion and stop: 167 against 270 ms. With the other changes and no full-page images: 95 and 88 against 204 and 246 ms. It costs replay 9 to 14%. |
| A segment switch ends the standby's WAL, so that the promotion copies nothing. `pg_wal` and `pg_control` are outside the store. The kernel writes back every 20 ms. Unrequested snapshots follow 128 MB instead of 32, and a snapshot waits for a lag of 2 MB instead of 128 KB. (Measured together.) | Promotion: 33 against 138 ms. p50 to the first query: 234 against 403 ms. |
| That writeback alone | Replay: 173 against 157 MB/s. It was harmful while replay's `close` calls waited behind it. |
| Reading the catalogs while a branch's postmaster starts | The first session: 31 against 45 ms, but the start took 62 against 53. p50: 220 against 234 ms, which is within the noise. |
| One spare in addition | Harmful: p50 523 against 220 ms |

| Three alternating pairs | Before | After |
| --- | --- | --- |
| To the first query, p50, ms | 553, 599, 709 | 268, 263, 298 |
| The slowest of 16 | 1,130, 1,119, 1,367 | 399, 475, 599 |
| A restarted host receives and replays 1.7 GB, MB/s | 132, 125, 128 | 144, 152, 146 |

The roofline is a plain standby with 2 GB of buffers, at 264 MB/s for that WAL. **The target of 90% of that, or 200 MB/s, is missed.** In a
profile, redo used a third of a core, and receiving the WAL into new memory over half of one. Steps of 256 MB alternated between about
110 and 230 MB/s, which suggests that this machine's first touch of memory is the limit. That is not proven, and replay in a steady
state was not measured. The host and the working copy each still store the WAL.

The writeback stores a page again whenever it is evicted again. Without full-page images, at 47,000 writes/s, the store took 53,000
pages a second and 1.5 cores, of which FUSE's transport is more than half. With a request every 0.8 s, its CPU time is as before.

What remains of a request is 40 ms of promotion, 35 of stop, 70 for the new postmaster, 35 for its setup and 60 for the client's session.

With the rarer snapshots, a restarted host at first waited for `snapshot_interval` before its last one. I took that for slow replay,
and tried larger buffers in vain.

## Paced writeback

On 32 cores at 56,600 writes/s, the store used 1.9 to 2.3 cores for 15 MB/s of WAL, with no request. The writeback every 20 ms stored the same few thousand
pages again and again. These are single runs on four busy cores, at 45,000 writes/s on 200,000 accounts.

| Writeback | Store, cores | Pages a second | Promotion, ms |
| --- | --- | --- | --- |
| Every 20 ms | 0.52 | 25,900 | 57 |
| The same, with two FUSE threads | 0.51 | 25,300 | 66 |
| Every 200 ms | 0.36 | 21,500 | 103 |
| Every second, with two threads | 0.14 | 10,600 | 137 |
| Only at the stop | 0.03 | 1,400 | 117 |
| **Paced, and at each snapshot's start** | 0.09, 0.14 | 5,100, 8,700 | 115, 108 |

A write is waste if it replaces a page that no clone has, which the reference count shows. The pause allows one such write for each other one, plus 4,000 a second. A fixed long
interval would suit a small database, but on a large one most writes are needed, and a request would wait for them all. With 2.2 GB and 70 to 85 MB/s of WAL, the store fell only from 0.9 to
between 0.6 and 0.8 cores, and the promotion rose from 62 to 82 ms to between 83 and 181, while the machine's load varied.

On the 32 cores, the store fell to 0.3 cores without requests, and 0.9 with one after another. A branch took 331 and 363 ms at p50, against 343 before.

**Wrong guess.** I expected the threads' wake-ups to be the cost. Limiting the threads gained nothing.

## Replay of a backlog

The backlog was 1.5 GB with full-page images, for a 2.2 GB database, on four busy cores. A plain standby with 2 GB of buffers reached 407, 448 and 459 MB/s. **The host reaches half of that.**
Its redo process is the limit: with small buffers, it writes and reads a page for most records.

| Option | MB/s |
| --- | --- |
| 16 MB of buffers | 183 to 218 in nine runs. It was 208, 197 and 203 when alternated with the next row. |
| **64 MB while the backlog exceeds 64 MB** | 213, 218, 207 |
| 256 MB | 160, 163. Each stop takes 190 to 500 ms. |
| 64 MB, and steps of half the backlog instead of 256 MB | 217, 242, 214. The rate within a step was the same, so it was removed. |
| `bgwriter_lru_multiplier = 10` | 186 and 178 with 16 MB, 213 and 199 with 64 |
| 64 MB without `recovery_prefetch` | 226, 233. It stays on, because these files were in memory. |

The earlier 146 MB/s was for other WAL on a differently loaded machine, so the difference is no gain.

Not built: hard links instead of the working copy's duplicate of the WAL. The sender would announce only positions, and the log would move its last segment to a new file at each stop. That
saves time in the sender and the WAL receiver, which are not the limit, and the whole host process used 0.1 to 0.3 cores.

## Mistakes

- go-fuse ignores the status of a read that also returns a result, so a page with a wrong checksum was
  served anyway. The test of damaged files found it on its first run.
- I first compressed only the base backup, into append-only files, and assumed that few pages change.
  The load rewrites several gigabytes a minute.
- A slot whose write had failed went back on the free list, where it looked like allocated space.
- Free slots that share a block with used ones cannot be returned to the file system. A host that had once
  been full would have refused requests for good, so admission now counts them.
- My first scaling runs compared eight hosts with a few single ones, and gave 0.64 to 1.0 of linear. The
  machines differed by a factor of 3.7, so only the sum of all eight is a fair base.
- Pausing the WAL stream was not enough for a small disk: the working copy keeps its own duplicate of the
  WAL, so the step between two snapshots is bounded by the free space too.
