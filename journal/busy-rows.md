# Locking dozens of busy rows

## Problem

A proposal on a few dozen busy rows failed 117 times to get its locks. Polling takes the free rows first, and the
holder of a missing row then needs one of them. Groups of rows were also polled in turn, each for a commit's latency.

## Options

`go test ./internal/engine/fence -run '^$' -bench BusyRows -benchtime 40x`: 32 customers make transfers between two of 48 rows, and
a fence locks all 48. Each cell is the share of 40 fences that committed, in one run on a shared 32-core machine.

| Transfers/s, commit time | Before | Poll all groups at once | Also wait for committing holders | Also lock in order if that wait times out (chosen) |
| --- | --- | --- | --- | --- |
| 300, 15 ms | 10% | 18% | 50% | 48% |
| 300, 15 ms, with the gate | 10% | 25% | 40% | 53% |
| 500, 15 ms | 0% | 0% | 3% | 3% |
| 1,500, 2 ms, with the gate | 0% | 0% | 0% | 23% |

A transaction that has passed the gate takes no further lock, and the lock table shows that. Waiting until all holders have
passed it costs customers nothing. It suits slow commits, in which a holder spends most of its time. With fast commits
that moment never comes, but locking in the customers' order is affordable. I had expected the order alone to be enough. With slow commits it
is not, because each held row costs half a commit in turn: at 500 transfers/s most fences lock in order, and time out.

The order could come from the change feed. The fence instead tries the four orders by table and key, and keeps the last that worked. An
application with any other order gains only from the wait. The remaining failures at 300 transfers/s are deadlocks, probably
with a transaction that starts between the wait and the locks, or wins a row's handover. Stopping new transactions with a
queued table lock would prevent those, but blocks every writer of the table. It was not built.

## Ending a deadlock early

Polling is no wait in the lock table, so a deadlock lasted until the polling ended, after 24 ms. The fence now names the holders of its missing rows in
advisory locks, and the watchdog interrupts at its next poll if one of them waits for the fence. That makes a failure cheaper, but no rarer. Of 50 fences in each row of the table, on an 8-core virtual machine, 56, 52, 2 and 24%
committed before, and 36, 58, 2 and 42% after.

A retry inside the locking function would need a subtransaction that commits, whose waiters no rollback to a savepoint can wake.
