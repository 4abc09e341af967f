# The first fault audit

[fault-audit.md](fault-audit.md) has the method and the audit of the final code. These runs had the
earlier sampler of waits, and other separate machines:

- **Separate machines:** `pgland-bench check` at 4,000 writes/s, with three Patroni nodes, two servers,
  two branch hosts and a client on eight machines. An outside tool cut power, partitioned the network
  in one or both directions, stepped clocks by 120 s, and filled the disk of the primary or the
  synchronous standby. Faults overlapped with recovery, and a full disk was skipped if no node had that
  role. A script rebuilt any standby that had not streamed for 35 s. The branch hosts' disks kept their
  unsynced writes.

## Results

The wait is the longest lower bound. P1 to P4 held in every run, no proposal stayed open, and no node
was corrupt. Unless noted, Patroni is 4.1.4, and each refused valid proposal had `drift none`.

| Commit | Seed | Cluster | Faults | Proposals | Valid ones landed | Wait | Resume limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ec4fbcc | 107 | Separate machines, only backward clock steps | 47 | 882 | 758 of 762 | 29 ms | |
| ec4fbcc | 171 | plain | 42 | 1,304 | 1,133 of 1,136 | 39 ms | met |
| ec4fbcc | 172 | plain | 42 | 1,210 | 1,023 of 1,024 | 36 ms | **failover 4.2 s** |
| ec4fbcc | 173 | plain | 42 | 1,442 | 1,211 of 1,213 | 37 ms | met |
| ec4fbcc | 174 | plain | 42 | 1,377 | 1,156 of 1,158 | 38 ms | met |
| ec4fbcc | 175 | Patroni; it drew no failover | 28 | 559 | 454 of 458 | 39 ms | met |
| fe9d087 | 106 | Separate machines | 29 | 2,110 | 1,780 of 1,780 | 32 ms | |
| fe9d087 | 161 | plain | 70 | 2,375 | 2,028 of 2,031 | 42 ms | met |
| fe9d087 | 163 | plain | 70 | 2,367 | 1,979 of 1,985 | 36 ms | met |
| fe9d087 | 141 | plain, 10,000 writes/s | 45 | 1,056 | 899 of 902 | 41 ms | met |
| fe9d087 | 153 | plain, 200,000 accounts, 4,000 writes/s | 63 | 1,822 | 1,507 of 1,514 | 38 ms | met |
| fe9d087 | 162 | Patroni | 63 | 2,395 | 2,039 of 2,042 | 37 ms | met |
| fe9d087 | 154 | Patroni 3.0.2 | 63 | 2,169 | 1,828 of 1,835 | 39 ms | met |
| fe9d087 | 142 | Patroni, 5 nodes | 40 | 1,181 | 989 of 992 | **55 ms** | met |
| fe9d087 | 143 | Patroni, failovers only | 20 | 817 | 702 of 703 | 42 ms | **4 of 20 missed, up to 7.7 s** |
| b3a6acb | 105 | Separate machines | 64 | 3,904 | 3,321 of 3,322 | **10 s** | |
| b3a6acb | 152 | plain | 70 | 2,034 | 1,712 of 1,715 | 38 ms | met |
| b3a6acb | 141 | plain, 10,000 writes/s | 45 | 1,091 | 929 of 931 | **61 ms** | met |
| b3a6acb | 151 | Patroni | 63 | 1,902 | 1,610 of 1,613 | 42 ms | met |
| b3a6acb | 154 | Patroni 3.0.2 | 63 | 2,328 | 1,983 of 1,986 | 33 ms | **failover 3.2 s** |
| b3a6acb | 142 | Patroni, 5 nodes | 40 | 1,168 | 981 of 986 | **55 ms** | met |
| b42621f | 142 | Patroni, 5 nodes | 40 | 1,429 | 1,193 of 1,193 | **57 ms** | **3 of 3 missed, up to 2.7 s** |
| b42621f | 143 | Patroni, failovers only | 20 | 1,226 | 1,044 of 1,047 | **61 ms** | **most missed, up to 5.4 s** |
| 274e999 | 104 | Separate machines, Patroni 3.0.2, 8,000 writes/s offered | 21 | 2,391 | 2,033 of 2,034 | 38 ms | |
| 33fa4e0 | 123 | plain | 63 | 2,167 | 1,862 of 1,863 | 40 ms | met |
| 33fa4e0 | 124 | Patroni | 63 | 1,989 | 1,731 of 1,735 | 39 ms | **3 of 5 missed, up to 2.4 s** |
| 907a43e | 103 | Separate machines, with `pg_rewind` | 40 | 2,204 | 1,903 of 1,905 | 41 ms | |
| e34fde6 | 102 | Separate machines, 2,000 writes/s; one refusal for contention | 37 | 1,458 | 1,235 of 1,237 | 27 ms | |

The table leaves out short trials, and runs that ended without a verdict: three whose log could not be
decoded, two that never reached a failpoint of `shadow`, one under Patroni 3.0.2 that lost a timeline,
and two on a machine with 55% steal time, in one of which a landing timed out. Between fe9d087 and
ec4fbcc, the product gained only the guard against clock steps and a change of an error message.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A backward step of the primary's clock stopped the watchdog. | A dozen customers waited 10 s for an `optimistic` landing, and one lost a deadlock. `pg_sleep` and PostgreSQL's timeouts end at a wall-clock time. The simulated clock fault could not show this, and earlier real steps had missed a landing. | The server compares the primary's clock with its own monotonic one, and ends the landing. See below. |
| Removing a swap's guard index blocked customers for up to 71 ms. | The landing was in `WalSync` under the table's lock. A commit that deletes a file flushes the WAL, whatever `synchronous_commit` says. | The index is moved away first. It did not recur in 271 swaps. |
| Eight landings opened sessions in the same instant after a failover. | One wait of 61 ms | One session opens at a time. |
| A 35 ms deadline left no margin. | Waits of at least 44.5 ms | 30 ms |
| After a failover, nothing landed for 2 s. | Patroni leaves `synchronous_standby_names` at `*` for two loops. | Real standbys that give a majority now suffice. |
| A change to two busy tables never swapped. | Over 4 minutes of deadlocks with customers | The locks are requested differently. |
| A large change that left `shadow` never returned to it. | 41 failed attempts in place | The strategies alternate. |
| A proposal never ended, if `shadow` was chosen for a change faster than the fence. | 190 leases in 2 minutes | Its state is saved before staging. |
| A one-row change queued behind a paused `shadow` landing. | A slow rehearsal on two cores | `shadow` needs 100 rows. |
| A customer got XX000 during a `shadow` job, once. | The message was lost. | A race between setup and cleanup was found by reading, and fixed. It did not recur, but the link is not proven. |

The guard was tested by setting the primary's clock back by 3 s whenever a bulk landing was running.
The checker's sampler sleeps with `pg_sleep` too, so it is usually blind after such a step, and the 47
steps in the table prove only that no customer got an error. With 15 more steps, a second client
logged its own latencies: the slowest of 25,929 transactions took 225 ms, and p99.9 was 92 ms. That rules
out the stall, but does not prove 50 ms.

## What it left open

- **Five nodes on 8 cores broke P5 in each of three runs.** In the last, one landing reached its commit
  in time and then waited for PostgreSQL's lock manager, and seven customers waited 50 to 64 ms. That
  machine had too little CPU time, which P5 assumes. It was not repeated on ec4fbcc. With three nodes
  the longest waits were 36 to 42 ms, so the margin is small.
- **The backlog after a failover can still miss the 2 s limit.** In the four misses of seed 143,
  the first landing came within 0.6 s. But the timed proposal waits for older ones on the same table, whose fences keep timing out while
  customers catch up.
