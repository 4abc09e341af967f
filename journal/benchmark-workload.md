# The benchmark's load and proposals

All figures are from single short runs on PostgreSQL 18.6, with one primary and two standbys on a
32-core virtual machine that other work shared.

## Problem

The main figure is the share of *valid* proposals that land. It means nothing if a proposal labelled
valid can be refused correctly, or if the load slows down whenever pgland blocks it.

## Keeping labels true

A generator that picks rows at random produces correct refusals in three ways: two proposals assign
constants to one column (`overwrite`), an upsert finds a row that its rehearsal did not (`drift`), or
an exclusive pair finds what an earlier pair left behind.

One option was to compute validity afterwards, by replaying each refused proposal at its commit
point. That needs a second implementation of the drift and overwrite rules, so it was not built.
Instead, validity holds by construction: the four rules atop `internal/testing/workload/generator.go`. A test
executes 600 proposals before and after customer traffic, in two different orders, and requires equal
row counts. The cost is that no valid proposal's row count drifts at all, so the benchmark never
exercises the margin of the 10% limit.

## Reaching 60,000 writes/s

Each transaction is one pipelined round trip of prepared statements, or two if it reads first.

| Sessions | Achieved, of 60,000 | Customers' p50 | Generator's CPU |
| --- | --- | --- | --- |
| 48 | 51,800 | 1,690 ms | 2.6 cores |
| 72, `GOMAXPROCS=4` | 58,200 | 802 ms | 1.5 cores |
| 96, `GOMAXPROCS=2` | 59,000 | 16 ms | 1.3 cores |
| 96 | 59,900 | 6 ms | 2.3 cores |

Most sessions that were not idle waited for `SyncRep`, so the limit was sessions divided by commit
latency. More than half of the generator's CPU time is in the kernel. `GOMAXPROCS=2` saves a core,
but the hot row then fell to 4,500/s, so the default is unchanged.

Scaling sessions in proportion to the rate was a wrong guess. At 10,000 writes/s, 16 sessions can
take at most 6.5 ms for each transaction. When a busy machine pushed the median past that, the
backlog reached 8 s and looked like pgland's fault. The count now reaches its maximum at a third of
the reference rate.

## Unknown outcomes

With `COMMIT` in the same round trip, the server buffers the transaction ID until the commit
returns, so it is missing exactly when the outcome is unknown. A Flush message before `COMMIT`
delivers it without another round trip. A new primary also reuses IDs, so each synchronous
transaction writes a unique tag into the ledger.

## Measurements that were wrong at first

- The report showed a 52 s snapshot in pgland. It was the `LISTEN` session: reading a notification
  starts a brief transaction whose `xact_start` is the time of the last statement. Idle sessions are
  now left out.
- The "slow" ledger scan took 5 ms, because its `ORDER BY ... LIMIT` matched an index. It now
  sorts by unindexed values.
