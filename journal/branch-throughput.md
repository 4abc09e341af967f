# Branch throughput, and freshness on a large database

## Problem

Each request promoted a standby of its own. At 42,000 writes/s on a quiet 32-core machine, that gave 3.5
branches a second at p50 1.5 s and p99 4.5 s, three quarters of a proposal's time. The goal is 10 a
second, with bursts of 50. [fresh-branches.md](fresh-branches.md) explains snapshots and spares.

Unless stated otherwise, the figures are from separate 8-core virtual machines for the primary and the
host, with 150 requests at about 9 a second. The load makes the dataset grow, so each series gets slower
as it runs. Most pairs were run once or twice, and only large differences mean anything.

## Roofline

Redo with warm buffers takes 17% of a core for 10 MB/s of WAL, so it could do 60 MB/s. A new clone does
about 22 MB/s, and 85% of its time is in the kernel: its page cache and shared memory are new, and these
machines return freed memory to the hypervisor, which makes the first touch expensive. A spare gains on
the primary only by the difference, so it takes 0.5 to 1 s to replace, and a host can reach the present
moment two to four times a second. Promotion and setup add 110 ms. A small rehearsal took 150 ms on a
new server and 85 ms on a warm one. No tuning of one server per request gives 10 a second.

## Options

| Option | Outcome |
| --- | --- |
| **Rehearsals share a server, one after another** | Built. A rollback restores the rows, and the host verifies it from the commit log. |
| Rehearsals share a server concurrently | Not built. Proposals on the hot row would block each other, which corrupts the step timings that choose a strategy, and `SKIP LOCKED` or `NOWAIT` would give wrong results. Overlapping only the read-only preparation would save about 20 ms per queued request. |
| **Old data, as an option** | Built: `allow_old_data`. It is off by default because a row that the author just wrote with psql can be missing from the report. |
| Old data, repeated if the seal finds a conflict before the submission | Not built. It is exact, but every proposal that reads the hot row is repeated, so it improves p50 and not p99. |
| Rewinding a promoted standby, to keep its page cache | Not built. Hint bits that a rehearsal writes would hide rows for good, and ring buffers write them on any large scan. |
| A logically applied copy | Not built. It needs a second decoding of the WAL, which alone costs the primary about 10%. |

## What each change gains

| Change | Gain by itself |
| --- | --- |
| Queueing and reuse | From 3.5 to 7.3 branches a second with 8 submitters on the 32-core machine, together with moving the host's files to RAM. A burst of 50 takes 2.2 s on 8 cores. |
| Caching the catalog between rehearsals | 14 ms on a warm server and 36 ms on a new one, from the statement log |
| No further starts while half of the cores are in use | A saturated 4-core host went from 8.2, 8.3 and 9.7 rehearsals a second to 17.0, 10.0 and 12.6, and eight from 74 to 80 to 111 to 117. Slow rehearsals had caused starts, which made rehearsals slower. |
| `replay_buffers_mb` for spares, instead of 128 MB | At 1 GB and 42,000 writes/s, p50/p99 0.9/1.3 against 1.3/4.6 s, and 0.9/1.9 against 1.8/3.7 s. None at 500 MB. A buffered write to btrfs costs more than the page's redo. |
| Top-ups of at most 1 MB, instead of 4 MB | At 250 MB and 20,000 writes/s, p50 443 against 559 ms, 352 against 558 ms, and 594 against 595 ms. p99 was 0.7 against 1.2 s, 1.6 against 1.3 s, and 1.2 against 3.9 s. |
| Spares against none | p50 0.5 to 0.7 against 1.3 s, at 500 MB and 42,000 writes/s |
| Writeback beside replay, a commit before the stop, and no spares while snapshots are slow (measured together) | With 8,000 pages a second changing across 5 GB, the stop stayed at about 2 s instead of growing to 5 and 10 s. The old version filled 24 GB of disk within 80 s on both machines, and the new one used 12 GB. |
| One WAL stream from the primary, no session for unchanged settings, fewer queries (measured together) | Twenty hosts went from 8 to 10% of the primary's CPU time to 4%, counting only their live processes. A stream costs 0.1 cores. |

No gain that I could show: four spares instead of two on 8 cores (p50 569 against 513 ms), 32 MB of
buffers for spares (far worse), `nobarrier` (863 ms against 901 before and 1,361 after, on a growing
dataset), and pacing the spares by itself (3.5 s both ways, in a series that evictions dominated). I did
not isolate the batching of the WAL receiver, which had used half a core.

## The limit at 50 GB

On the 32-core machine, with the primary in RAM at 60,000 writes/s, successive snapshots took 5 + 8,
18 + 15 and 51 + 33 s to stop and clone, and the backlog filled the disk. No request was served. I
reproduced it on 8 cores with uniform updates of a 5 GB table, and found three costs:

1. The working copy restarts for each snapshot and touches its 1 GB of shared memory again: 81% of the
   redo process's time was page faults.
2. All writes to the device happened while replay was stopped. That is fixed.
3. Each changed page becomes an extent. After a snapshot, the first write below a tree leaf copies the
   leaf and updates a reference for each of its extents, and deleting the snapshot updates them again.
   Random writes reach every leaf, so a snapshot costs time in proportion to all extents, in one kernel
   thread, which also blocks writers. The clone's time grew from 1 to 7 s in 80 s.

At 20,000 pages a second, neither 128 or 256 MB of buffers, nor `nodatacow`, nor a 15 TB file system let
it keep up; the last two runs ended with a full disk. The third cost is in the design of btrfs, and XFS
reflinks also copy every extent. The fix is a store whose snapshot costs only the changed pages, such as
ZFS, which these kernels lack, or a page store in user space.

With the second cost fixed, an 8-core host followed 50 GB at 15,000 writes/s for 330 s, but a snapshot
grew from 3 s to between 15 and 40 s. Old data was served in 22 to 84 ms at p50 throughout. Its p99 was
2.5 s at first, when the first requests found no prestarted server, and 26 s at the end, when the newest
snapshot was often older than 25 s. Both 50 GB targets were missed, until [the page store](page-store.md).

## Mistakes

- I capped the interval between snapshots at 5 s to bound the data's age, without having measured a
  large database. Where each snapshot costs all extents, that only makes replay slower.
- I first revoked `setval` with an empty ACL, which PostgreSQL rejects as malformed.
- An unlogged table is empty on a branch, and only the documentation said so. A rehearsal that reads one
  is now refused.
