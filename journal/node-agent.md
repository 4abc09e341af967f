# Fences on a primary without CPU time

## Problem

A backend releases its locks only when it runs. Probes and shorter deadlines ([landing-latency.md](landing-latency.md)) miss
the first second of a shortage, and customers waited up to 120 ms. In a prototype, `SCHED_FIFO` ended that, and `renice` did not.

## How the agent learns what to do

| Option | Outcome |
| --- | --- |
| The server requests a lease over HTTP | Not built. A privileged process would listen on the network, each node would need a certificate and an address, each fence a round trip, and a paused server would request nothing. |
| `NOTIFY` | Not built. Any user can send one, and a watchdog cannot in the middle of its transaction. |
| The agent is a client of its node, and reads the lock table | Chosen. PostgreSQL authenticates it, it needs one line of configuration, and it is on no critical path. |

The priority comes up to 7 ms late, which is harmless: it makes a starved backend run at once. A standby cannot write, so
the agent's report is the text of an idle session's last query.

Giving the priority to a whole slow transaction would give a proposal's SQL a core for minutes. The agent therefore
inherits priority: a backend has it while somebody waits for it, which the watchdog bounds. A short preventive period
at each start of locking lets fences finish under overload.

Polling every 3 ms cost the agent 11% of a core and its backend 16%, beside 10% for the watchdog. It now polls every
7 ms until a customer waits; I did not measure that again. Idle, the two use 3%.

## Measurements

Three 4-core database machines and an 8-core one for everything else, AMD EPYC virtual machines 2 ms apart. `pgland-bench check
--authors 4 --rate 3000 --duration 90s`, with 16 CPU-bound queries on the primary for 4 s in every 12.

| Version | Seed | Waits over 50 ms, undecided, observed | Longest wait, ms | Valid proposals landed |
| --- | --- | --- | --- | --- |
| c0a533a | 11 | 5, 30, 1,910 | 67 to 78 | not recorded |
| | 12 | 1, 0, 2,095 | 102 to 105 | 123 in 120 s |
| | 13 | 1, 2, 1,970 | 66 to 68 | 125 in 93 s |
| Without the agent | 12 | 12, 4, 2,193 | 76 to 77 | 57 in 136 s |
| With the agent | 11 | 0, 19, 2,702 | 42 to 73 | not recorded |
| | 12 | 0, 0, 3,029 | 38 to 48 | 237 in 95 s |
| With the agent, and shorter deadlines under pressure | 13 | 0, 0, 2,604 | 33 to 38 | 176 in 92 s |
| | 14 | 0, 0, 2,951 | 33 to 44 | 230 in 92 s |
| The same, with retries from a savepoint | 15 | 0, 0, 2,782 | 34 to 38 | 130 in 96 s |

In the runs of seed 11, the checker's own sampler had no CPU for up to 54 ms, so many waits were undecided. The later runs gave it a real-time priority too.

What the priority does not cover showed in the longest waits with the agent. The landing slept 48 ms on a buffer's content
lock, and 31 ms on the lock manager's, presumably because their holders had no CPU. Raising customers' backends is out of
the question, so the shorter deadlines now apply under CPU pressure. That was not measured alone.

Not measured: data larger than memory, failovers at peak load, and anything near 500,000 waits.

## Interrupting instead of terminating

The watchdog used to terminate, because a proposal can catch a cancellation and commit a result that depends on timing. It
now first takes an advisory lock, which the commit tests, and then cancels. That keeps the session and allows a retry from a savepoint.

- A backend ignores a cancellation between two statements, so the watchdog repeats it each millisecond, and tells the server in a notice.
- `ROLLBACK TO` restores the setting `transaction_timeout`, but leaves its timer running.
- A customer that waits for a row of a released savepoint waits for the top-level transaction ID. No rollback to a savepoint wakes it.

Enrolment does not use the watchdog. Its script is one message with a 15 ms lock timeout and no user's code, and it
must also work while pgland's functions are replaced or dropped.
