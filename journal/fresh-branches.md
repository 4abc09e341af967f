# Fresh physical branches on stock PostgreSQL

## Problem

A rehearsal needs a branch of the present moment: it must see a table created a second ago, and its
author's last landing. The target is 0.5 s at p99 beside a primary that takes 60,000 writes/s.

A snapshot of a standby is cheap, but starting it replays all WAL since the primary's last checkpoint.
An earlier prototype needed 31 s for 50 s of load, and a checkpoint interval is five minutes or more.
A standby flushes only at a restartpoint, and a restartpoint needs a checkpoint record from the primary.

## Options

| Option | Outcome |
| --- | --- |
| Checkpoint the primary often | Rejected. Each checkpoint restarts full-page writes, which customers pay for. |
| A promoted copy that applies the change feed | Not built. It was the leading candidate at first, but needs special cases for DDL, sequences, keyless tables, large objects and table swaps, and a rebuild after each of several. |
| Stock standbys, promoted on demand | Promotion takes about 50 ms, but each replacement replays minutes of WAL. |
| Recovery target with `shutdown` | Not built. The shutdown's restartpoint is skipped without a new checkpoint record, so nothing is flushed. |
| **A checkpoint that the host supplies for its own copy** | Built: ready snapshots. |
| **Spares cloned from those snapshots** | Built, and the default except with [the page store](page-store.md). |

## Resuming replay at any record

Promoting a standby at a record boundary X and stopping it gives the flush that a restartpoint would,
and a shutdown checkpoint with correct counters. The obstacle to continuing is that this checkpoint
lies at X on a new timeline, where the primary has other records. So the host rebuilds the copy's
private `pg_wal`: the same checkpoint just before X, a no-op with the position and length of the last
replayed record, and the primary's unchanged bytes from X on. It points `pg_control` at that
checkpoint. PostgreSQL computes every counter; the host changes three fields of the checkpoint.

What could go wrong, and what prevents it:

- **Hint bits.** After promotion, open transactions look aborted, and one hint bit would hide a row
  for good. No session connects to the working copy, and `postgres -b` starts no autovacuum, not even
  against wraparound. The host also verifies that the WAL after X touches no page.
- **Hot standby** takes a shutdown checkpoint to mean that nothing is running, so it is always off. The
  host therefore cannot ask a standby for its position in SQL.
- **A damaged record** looks like the end of the WAL. After each promotion, the host checks that the
  record at the replay position is incomplete in the WAL that it supplied.
- **Torn pages** have no full-page image after X, so a directory that crashed is never reused.
- **A new release** can change these formats. The host refuses any `pg_control` version but those of 17 and 18.

Tests put X, the last record and the checkpoint across page and segment boundaries. Others compare
each branch with the commit records in the primary's WAL and run `pg_amcheck`, under traffic with
subtransactions, multixacts and TOAST, and across DDL, a failover and `kill -9`.

## Why the host speaks the replication protocol itself

I first planned to append to files in each standby's `pg_wal`. That has a race: recovery reads ahead,
finds the end, and can honour a promotion without looking again. A WAL sender gets the standby's flush
and replay positions instead. The same code feeds other hosts. The host's own receiver can also omit
its flush position, which no stock standby can, so it cannot join a quorum by mistake. Doing the base
backup over the same connection type removed the need for a `pg_hba.conf` line.

## Measurements

All are from one machine with 32 shared cores whose load average was 20 to 100, mostly from other
work. They are too noisy to rank close results. They predate the reuse of servers, for which see
[branch-throughput.md](branch-throughput.md).

| Branch of the present moment, 60,000 writes/s, one request per 3 s | p50 | p90 | Max |
| --- | --- | --- | --- |
| Snapshot on demand (12 requests) | 1,163 ms | 1,697 ms | 1,989 ms |
| Two spares (60 requests) | 140 ms | 394 ms | 1,367 ms |

A snapshot on demand has a floor near 0.8 s at this load: 0.27 s to promote and flush 128 MB of
buffers, 0.4 s for btrfs to write them, and 0.15 s to start the clone. Without a minimum LSN, snapshots
alone give p50 180 ms with data at most 6 s old. Spares cost two more replay processes.

| Change | Gain by itself |
| --- | --- |
| A 1 TB sparse btrfs instead of 16 GB | Replay had spent 75 to 80% of its time in `reserve_bytes` and fell behind without bound (requests took up to 24 s). It then kept up. |
| A new spare waits for a fresh snapshot if 16 MB behind | Mean refill in three alternating pairs: 1.4 against 4.6 s, 2.5 against 7.7 s, and 10.2 against 3.1 s. CPU wait was 33 against 43%, 35 against 63%, and 63 against 43%, so only the first pair is nearly like for like. |
| One parent directory per btrfs snapshot | Branches a second from 8 clients at 10,000 writes/s: 7.6 against 5.5, 5.3 against 3.3, 4.9 against 4.2. The kernel holds the parent's lock until the transaction commits. |
| 1 GB of buffers for the working copy | On 6 GB, a snapshot cycle stayed at 5 to 7 s. With 128 MB it grew past 30 s in two runs, because a longer cycle evicts and rereads the same pages. There was one run with 1 GB, and it gave every server that much. |

No gain that I could see on 1 to 2 GB: `nodatacow`, and 1 GB of buffers for every server (one run each,
the second during overload). XFS reflinks work, and were slower than btrfs in their one run: p50 635 ms.

## The remaining limit

Redo is one process. It replayed about 26 MB/s of this workload in a new clone, half of that time in
the kernel, while the primary wrote 14 MB/s. Each clone also starts with an empty page cache, because
the cache is per inode. So a used spare takes 1.4 s or more to replace. The slow requests are those that
find none, or that arrive while the machine is short of CPU. More spares and more hosts shorten that
tail. With the load average above 100, replay fell behind the primary and requests took 10 to 35 s.

On 6 GB, with CPU wait near 55%, spares rarely caught up and requests took seconds even with the larger
buffers. I could not separate the dataset's effect from the machine's: 1 GB was also slow at 63%. Runs
on machines of their own followed ([branch-throughput.md](branch-throughput.md)).

## Mistakes

- My WAL sender cut messages at 512 KB. A standby assumes that a message ends with a record or a page,
  and reported a bad checksum. Only a backlog under full load showed it.
- The tunnel sent its `101` response before `Hijack`, so the HTTP server sometimes consumed the
  client's first byte.
- Three quick replay failures discarded the copy, so a disk that was full for 2 s cost a base backup.
  The same error then made the host choose the primary, and wait almost four minutes for a spread
  checkpoint. The fault suite found both.
- `prlimit` on a child of another user needs a capability that root often lacks in a container. The
  memory limit is now set by the child itself.
