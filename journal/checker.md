# The checker: a commit log that survives failover

## Problem

P2 says that a landing equals its re-execution at its commit point. To test that, the
checker needs every commit in order, with its rows, across failovers. pgland's own
change feed cannot be the source: it is under test, and it starts afresh on each new
primary.

## Options for the log

| Option | Result |
| --- | --- |
| A logical slot on the primary | Lost at failover. Commits between the promotion and the new slot are a gap. |
| Failover slots (`sync_replication_slots`) | Need `hot_standby_feedback`, which changes the cluster under test. Not built. |
| Decoding on a standby, live or by replaying WAL afterwards | Replay invalidates the slot when the primary prunes a catalog row, and proposals with temporary tables make such rows. Not built. |
| Triggers that log each row | No commit order, and they double the load. Not built. |
| Keep the slot's state file, archive the WAL, decode at the end on a copy of the final primary | Chosen. |

The chosen design costs the primary one `pg_read_binary_file` per WAL segment and holds
back neither WAL nor vacuum. Because the copy follows the final timeline history, a
transaction that a failover discarded is absent without any special code.

Its weakness: the final copy's catalogs must still describe every table as it was during
the run. A schema change is an error, not a wrong pass. Table swaps need old catalog rows,
so a physical slot on each node was added later. It holds back the vacuum of catalogs only.

That slot failed twice, each time with "could not map filenumber":

1. Only a feedback message can set a physical slot's `catalog_xmin`, and PostgreSQL saves it at the
   next checkpoint, so a crash undid it. `pg_copy_physical_replication_slot` saves at once.
2. I took that for the whole cause, and the next long run failed too. `pg_waldump` showed the catalog
   being pruned just after a promotion, with the slot in place. A session caches its pruning horizon,
   and sessions that had reached a rebuilt standby before the checker did kept a later one. The checker
   now ends them.

Completeness is checked, not assumed. A missing segment is an error, every update and
delete must find its row, and each table's checksum after the replay must equal the final
primary's.

## Speed

The reference load at 60,000 row writes/s on a dataset of 200,000 accounts, on a shared
32-core machine, one run each:

| Decoding | Rows | Time to decode and apply | Rows/s |
| --- | --- | --- | --- |
| Walsender | 1.50 million | 29 s | 51,000 |
| `pg_logical_slot_get_changes`, 2 million lines a call | 2.70 million | 18 s | 147,000 |

I expected the apply to be the limit. It was the walsender, which spent 73% of its time in
the kernel on one `send` for each row. Applying takes about 4 µs a row, because changes
are reduced to their net effect between landings.

## Generated values

A list of generated columns would tie the checker to one schema and would miss values that
triggers derive from them. Instead the checker runs the proposal again after a mismatch,
up to twelve times, and ignores the columns that differ between its own runs. `now()` is
replaced on the replay database, so that predicates on time see the landing's timestamp.

Checks and effect queries run on the rows that landed. That gives the expected effects,
generated keys included, without reading pgland's outbox.

## Proving "too early" without clocks

A verdict or an effect is early if a majority did not yet have its commit. The checker
samples each node's flush position every 10 ms, and takes the first sample that was sent
after the event. That is an upper bound, so a violation is proven, but an effect that is
early by less than a sample passes. The deliberate defects are therefore tested with the
standbys cut off, which makes the window as long as the test likes.

## Customer waits

Raw latency cannot show P5: customers stall for over 100 ms with no landing at all. The
checker samples `pg_blocking_pids` every 3 ms while a landing has a transaction open, and
follows chains of waiters. Sampling gives two bounds for each wait. Only the lower one
fails a run, and the report counts the waits whose bounds straddle the limit. At first, a gap
between samples added at most seven intervals to the lower bound, because the suite pauses whole
primaries, and that wait is not the landing's doing.

Queries from the checker left many waits undecided, because the network and the checker's own
scheduling made gaps of 100 ms and more. Each row is from other runs, so only the trend counts:

| Bounds | Undecided on one machine | On separate machines |
| --- | --- | --- |
| Samples alone | 351 of 57,192 | 169 of 5,635 |
| Also the statement's start, and the client's own latency | 2 of 6,716 | 30 of 12,140 |
| Also sampling in a loop inside the database, with a deadline 10 ms longer | 8 of 6,923 | 0 of 17,876 |

`log_lock_waits` would be exact for one lock, but a statement can wait for several in turn, and the
short `deadlock_timeout` that it needs changes when customers cancel autovacuum. It was not built.

The tighter bounds found their first problem at once: with a 35 ms deadline, a customer waited at least
44.5 ms. Ending a session and waking a row's queue adds 10 ms or more on a busy machine. The deadline
is now 30 ms.

### Deciding the remaining waits

The first audit left 89 of 255,925 waits undecided, and its sampler had three weaknesses: the cap also
excused a primary without CPU time, a report could not say why a wait was long, and `pg_sleep` slept
through a backward step of the clock.

| Change | Effect |
| --- | --- |
| The suite records each pause, kill and power loss of a node. Only there does the cap apply. | Any other stall counts in full, which is stricter. |
| A wait starts at the latest `pg_locks.waitstart` along its chain of blockers. | The start is exact. After a gap of over seven intervals it tightens only the lower bound, because a second reader pointed out that the statement may have waited for another lock in the gap. |
| One statement's waits for one landing are summed. | Stricter |
| The interval is 1 ms once a landing has blocked for 30 ms. | The end is known to about 2 ms if the sampler has a CPU. Counting ten samples instead never fired in time on a busy machine. |
| The next call is always queued on the connection. | No gap each second while the checker lacks CPU time |
| A second session cancels the sampler when it is overdue on the checker's clock but not on the node's. | Sampling resumes after a backward step. |
| Each sample reads the landing's and the watchdog's state and CPU time from `/proc`. | Nearly every wait above 40 ms turned out to be a landing that was runnable without a CPU. |

The changes were not measured one by one. Seed 142 had one undecided wait of 15,795 with them, and
seed 143 none of 12,560. What remains is a sampler that is itself descheduled just as the wait ends:
43 of 3,342 waits with three times as many runnable processes as cores. Real-time priority for the sampler
would close that gap. The test machines do not permit raising `RLIMIT_RTPRIO`, so it was left out.

The sampler is not free. It takes the lock manager's partition locks, as the watchdog does, and
blocks the landing if it is descheduled there. That error is towards longer waits.
