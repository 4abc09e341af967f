# The change feed: a stream that never resumes

## Problem

The seal needs every commit since a branch point, or a clear statement that it does not have them. Similar tools
lost data by resuming at an LSN that several messages share, or by recreating a slot after failover, and filled
disks with abandoned slots. The catch-up (`Sync`) runs inside a fence of 25 ms.

## Slot

| Option | Verdict |
| --- | --- |
| Persistent slot, resumed | Needs the index to be durable too, and outlives a dead pgland. |
| Failover slot | Needs `hot_standby_feedback`, which makes the hot rows slow. |
| **Temporary slot, never resumed** | Every interruption is an explicit gap. It costs a rehearsal or a fence, never an answer. |

A temporary slot still outlives a paused client, so each phase has a server-side timeout: `lock_timeout` while
creation waits for open transactions, `idle_session_timeout` before streaming, `wal_sender_timeout` afterwards.

The feed is a WAL sender, so `synchronous_standby_names = '*'` counts it, and Patroni sets that value while no
standby is available. A feed that acknowledged what it had read would release customers' commits that no standby
has. It therefore acknowledges only what a majority and the [required standbys](bugs/feed-as-synchronous-standby.md) have flushed.

### Keeping the slot

The temporary slot had a cost that the table misses. Its creation waits for every open write transaction. With one
uncommitted insert into an unrelated table, a change of leader got every `optimistic` proposal refused after 2 minutes. So did 4 GiB of WAL, the fixed limit.

The wrong guess was that a persistent slot needs a durable index. It need not be resumed: the stream starts at a new marker, and the gap stays explicit.

| Option | Result |
| --- | --- |
| **A persistent slot, if `max_slot_wal_keep_size` fits in half of the free space** | It survives a new leader, a restart and, where slots are synchronized, a failover. PostgreSQL bounds it while no server runs. `pg_upgrade` needs one more step. |
| Each server holds a temporary copy of the slot | Not built. It needs no setting, but ends with the only server, and at a restart of the primary. |
| A second server streams too | Not built. It is the only option with no WAL to read again, and it doubles the decoding on the primary. |
| `shadow` after 10 s without a feed | Built and removed. The swap waits for the same open transaction, so the table was copied for nothing. |

On three busy cores, beside an open write transaction, a search landed 3.3 and 4.1 s after `kill -9` of the leader. The election took 1.6 and 1.8 s.
PostgreSQL read 95 and 110 MB of small records again in 1.0 to 1.8 s. So a transaction that has been open for minutes under heavy writes
still delays a new leader for long. Above 128 MiB the feed prefers a new slot, at the start or as soon as the old transactions have ended.

The election now takes 0.5 s if the leader's feed has disconnected, which a killed process does at once. In `pgland-bench faults --kinds kill_server` at 1,000 writes/s, landings resumed
after 0.98 to 1.33 s instead of 1.81 to 2.20 s, in six kills each. The search beside an open transaction was not timed again.

A prepared transaction holds the gate, so it also looked like a commit in progress, for which a new coverage waits. It now waits for the sessions that can be running `COMMIT PREPARED`.

An insert of 2 million rows in 8 to 10 s is faster than the WAL sender. A search that was to land 2 s into it took 12.1, 12.1 and 13.0 s.
Reading in bursts within each streamed block, also while a `Sync` waits, gave 11.7, 12.0 and 10.8 s, and was dropped.

## Throughput

The target was 120,000 changes per second. The first version **missed it for small transactions**.
Its figures are from a shared 32-core virtual machine over loopback, and vary with its load.

| Measurement | Result |
| --- | --- |
| The decoder alone, four columns | 87 ns per change, no allocation |
| One transaction of 100,000 rows and 50 MB | 129 kB allocated in the whole process |
| Backlog of 1,000-row transactions | 118,000 to 176,000 per second |
| Backlog of 3-row transactions, nine runs | 66,000 to 135,000 per second, median 87,000 |

The WAL sender is the limit. It makes one `send` per message, five for a 3-row transaction, and `perf` put 60% of
its time there, including 27% in the loopback receive path. A real network interface does not run that path on the
sender's core, but that was not measured.

The wrong guess was that waking the reader for each packet was the cost. The reader was made to sleep between
reads, with `SO_RCVLOWAT` raised so that the kernel wakes nobody:

| Reader | 3-row changes per second | Reader's CPU per change |
| --- | --- | --- |
| Plain | 135,000, 87,000, 92,000, 112,000 | 7.3, 4.6 µs |
| 200 µs sleep and `SO_RCVLOWAT`, alternating with the plain one | 100,000, 91,000, 101,000, 90,000 | 4.5, 5.5 µs |
| 200 µs sleep alone | 89,000 | |
| 1 ms sleep and `SO_RCVLOWAT` | 95,000 | |

The wakeups left the profile and `send` stayed at 69%, because each message is still one TCP segment. The change was
dropped.

### Closing the receive window

On an 8-core machine the sender took 16 µs per change, and `perf` put 70% in `send`, with 55% in transmitting. Its own
decoding and formatting were under 20%, so the roofline is near 300,000 per second, and near 170,000 with two system
calls per message that do no work (it also polls for replies). A `send` does no work while the receive window is closed:
it appends to the last buffer. The sleeps above had never closed the window, because the kernel had grown it to megabytes.

| `SO_RCVBUF` | Reader | 3-row changes per second |
| --- | --- | --- |
| Default | Plain | 72,000, 60,000, 60,000, 58,000, 60,000 |
| 8 KiB | Plain | 68,000, 61,000 |
| 32 KiB | 0.5 ms before every read | 64,000, 63,000 |
| 16 KiB | 1 ms before every read | 145,000, but it is a cap as well, and delays `Sync` |
| 16 KiB | Drain, then pause for 2, 5 or 10 ms | 61,000; 113,000; 154,000 |
| **8 KiB** | **Drain, then pause for 10 ms** | 143,000, 166,000, 144,000 |

Each cycle refills the window with small segments, so the pause must be several times as long as that takes. `Sync` ends a
pause, unless the sender itself is behind. Pausing only when behind was tried first. Pausing whenever nobody waits also cut
the benchmark process from 1.1 to 0.7 cores at 60,000 writes per second, with the same `Sync` p50 (7.4 and 7.0 ms).

Between machines the same trick needs a buffer near the link's bandwidth-delay product. Two machines, a round trip of 3 to 5 ms:

| Buffer | 3-row changes per second |
| --- | --- |
| Default | 93,000, 78,000 |
| 32 KiB | 88,000, 58,000 |
| 128 KiB | 165,000, 155,000 |

The buffer cannot grow much after the handshake, and a round trip can. So the size is a setting there, and off by default.
That link was a tunnel with large packets; a physical network was not measured.

The small buffer had a defect that two of about ten fault runs met. Linux had chosen a segment size of half the first window,
7,425 bytes. The window later shrank to 7,406, and a sender does not fill a window that is smaller than one segment. It then sent one
segment every 200 ms, 37 KB/s, for ever, and `optimistic` landings waited without end. The feed now asks for segments of a quarter
of its buffer. Capacity did not fall: 195,000 changes per second before and 211,000 after, in one run each on 32 cores.

Not built: the SQL decoding functions buffer their output, but each call reads the WAL again from `restart_lsn`, which is
15 s or more behind. Two slots would each send most begin and commit messages, for at most 1.5 times the rate.

## Large transactions

With protocol version 1, a transaction is sent after its commit, and every later commit waits. With version 2 it is sent in
blocks of `logical_decoding_work_mem`, set to 256 kB, and replayed from memory at its commit. The longest `Sync` beside
60,000 writes per second, both with the closed window:

| Rows | Version 1 | Version 2 |
| --- | --- | --- |
| 100,000 | 753, 850, 819 ms | 45, 75, 58 ms |
| 10 million, written at 182,000 to 203,000 per second | 31 s | 9.8 s |
| 10 million, written at 82,000 per second | not run | 0.43 s |

A writer that is faster than the WAL sender still builds up lag. Aborted transactions now cost the sender time as well.
Replaying 10 million rows would itself stall the feed, so above 64 MiB only the tables are kept, which the seal already
handles for tables without a key. A relation message inside a rolled-back subtransaction must be dropped with it: the
table can have changed since, and PostgreSQL does not send its definition again.

## Catch-up

`Sync` writes a non-transactional message with a flush, and waits for its delivery. It takes no transaction ID, so
it waits for no standby. It uses a dedicated connection and goroutine, because pgx closes a connection whose context
ends, and a fence's timeout would then make the next attempt slow as well.

That gave 1.2 ms when idle and 2 to 3 ms at 60,000 writes per second, but only if some session commits
synchronously. If none does, decoding sees nothing until the WAL writer flushes, so `Sync` itself released the
backlog that it then waited for. The feed now checks every 3 ms and flushes when 32 KiB is unflushed.
p50 at 60,000 writes per second, alternating runs at a load average near 50:

| Commits | Without the flush | With it |
| --- | --- | --- |
| All asynchronous | 28, 17 ms | 4.9, 5.6 ms |
| One session synchronous | 16, 3.1 ms | 2.9, 3.5 ms |

In a third pair, the run without the flush reached only 41,000 writes per second, so it is not comparable.
This rate is about 70% of the measured capacity, so any stall drains slowly and p99 was 12 to 45 ms. A landing should
call `Sync` once before its fence, and enter only if that call was fast.

## A crash of the primary at the slot's creation

One test run lost its PostgreSQL 18.6 server. The kernel's log had a null pointer in `hash_seq_init`, and nothing else was left.
The source gave the path. Version 18 discards the changes of an aborted transaction when `logical_decoding_work_mem` is reached, and
marks its subtransactions as streamed. The abort record then calls pgoutput's `stream_abort`, whose cache does not exist while a slot is
being created. The feed's limit of 256 kB made that easy to reach, and a landing's rollback is such a transaction.

A test reproduces the crash at the same address. It needs the large write in the top-level transaction, and a small one in a
subtransaction. My first attempt had them the other way round, and passed. [bugs/feed-start-crash.md](bugs/feed-start-crash.md) has the fix.

## A blocked consumer lost the slot

`TestAttemptEndsWhenTheFeedLags` failed once with "the replication slot was lost". It blocks the consumer for about 10 s, which is also `wal_sender_timeout`. The status updates come from
another goroutine, so I expected them to continue. A probe blocked the consumer for 8 s while short messages arrived, and then read `reply_time` and both sockets with `ss`.

In the failures, the small receive buffer had exhausted its memory before its window closed. Linux 6.18 dropped a segment, and then ignored the sender's later segments together with their
acknowledgements. Both directions had a congestion window of 1 and a retransmission timeout of 3 to 6 s, and the status updates were queued behind one unacknowledged segment.

The monitor now enlarges the buffer by 2 KiB whenever nothing was read for half a second, and the next read restores it. The updates stalled in **8 of 200** trials without that, and in **0 of 200** with it.
`net.core.rmem_max` ends the growth, by default after about 50 s. A longer stall can still become a gap. I rejected reading ahead in another goroutine, which would add a handoff to every `Sync`.
