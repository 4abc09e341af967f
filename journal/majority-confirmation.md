# Following the primary, and proving that a verdict is replicated

## Problem

A landing commits asynchronously, so that it holds no lock while standbys answer. The verdict is then visible on a
primary that may be about to lose it. A former primary can also keep running, or hang with its sockets open.

## Finding the primary

pgx's `target_session_attrs` takes the first writable host, which can be the former primary, and does nothing for
connections that are already open. So every host is probed each 200 ms, and the highest timeline wins. In the test
with a running former primary, the switch came 101 ms after the promotion returned.

Cancelling contexts would depend on every caller deriving the right one. Instead the dialer ties each socket to the
selected primary, and a switch closes them all, including dedicated landing sessions.

One probe timeout does not condemn a host: a pgland process that resumes from a pause sees its own deadline expired.
A second probe on a new connection must fail too. This does not slow a failover, which the new timeline announces.

## The proof

| Option | Flaw |
| --- | --- |
| A later synchronous commit alone | A cancelled wait returns success with a warning. One synchronous standby of four is no majority. |
| Flush positions alone | A majority need not include the standby that the HA manager promotes. |
| An empty transaction as the later commit | Without a transaction ID and WAL, it does not wait at all. |
| **A transactional logical message, then the flush positions, in one pipeline** | Chosen. It needs no table, so it takes no lock and leaves no dead row. |

Each of the first two flaws has a test. With `defect_no_majority`, the test that kills the primary after an
asynchronous commit fails, as it should.

p50 on three nodes of a shared virtual machine, two runs:

| | `fsync` on | `fsync` off |
| --- | --- | --- |
| A synchronous commit alone | 2.4, 1.3 ms | 0.83, 0.31 ms |
| `Confirm` | 3.6, 2.2 ms | 1.7, 0.65 ms |
| `CheckQuorum` | 0.47, 0.35 ms | 0.61, 0.28 ms |

About half of the difference is the query for the positions. It was left as it is, because no lock is held then.

A mistake in the first failover test: it promoted one standby while the other kept receiving WAL from the former
primary. That one could not follow the new timeline, and `Confirm` correctly timed out.

## `synchronous_standby_names = '*'`

It was refused at first, because any replication client satisfies it. But Patroni sets it for two of its
loops after each failover, 10 to 20 s with default settings, while a real standby is already streaming.
Three of five failovers missed the limit of 2 s for that reason alone. The flush positions of real standbys
are the proof in any case, so it is now accepted. A position counts only up to what the primary has sent: a
diverged standby reports one from its own timeline.
