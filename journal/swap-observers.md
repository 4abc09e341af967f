# What consumers and the planner observe of a swap

**Problem.** An independent model tester polled a table during an update of 400,000 rows. By `xmin` it missed 399,999, and by `updated_at` with the oldest open transaction it missed all. The planner's statistics and autovacuum's counters did not change either.

## Consumers by xmin

| Option | Result |
| --- | --- |
| Keep a transaction ID open during staging | Not built. It holds the cursor back, but also the pruning of hot rows, for minutes. |
| Rewrite every row by page ranges | Not built. It needs no keys, but its cost follows the table, and `VACUUM FULL` moves the rows. |
| Queue the changed keys while staging, and rewrite those | Chosen. The insert is part of the statement that counts a batch's writes, so the fence gets no further statement. |

For 400,000 narrow rows on three cores of a busy machine, landing took 2.6, 2.4 and 2.5 s with 37 MB of WAL. Cleanup with the rewrite took 21.9, 20.2 and 17.6 s with 119, 138 and 138 MB. Its cost under the reference load is not measured.

- It runs in a runner's session as the table's owner. The proposal's role may lack `UPDATE`, and the owner's code must not run in a session of the service role.
- `session_replication_role` disables triggers. Switching them in `pg_trigger` would invalidate customers' plans at each batch, so only `ALWAYS` and `REPLICA` triggers get that.
- It starts after the old files are dropped. The table can double, and that space was then already checked. The job's log trigger is gone too.
- `uninstall` refuses while a queue exists. It does not finish the rewrite, because the owner's code would then run in a superuser's session.
- My first version failed on the queue's own write guard. The checker took the rewrite for a probe's writes without a verdict, which only the fault suite showed.
- The first correction made the checker omit every update of a rewrite's transaction. A rewrite that reverted a customer's update then went undetected if the row was updated again. The checker now compares each rewritten row with its model.

## Consumers by time

A transaction without an ID or a snapshot supplies the staged `now()`. Testing that it is alive before the commit is not enough: a server that dies then closes it while the pipelined commit continues. So it waits inside the database for the landing's transaction, and the swap requires that.

That backend can still be terminated between the last test and the commit. I expected that to lose the rows of every table. A test that suspends the commit showed that a swapped table is safe, because the consumer's read waits for the swap's lock. Rows that are inserted in place were lost.

| Option | Result |
| --- | --- |
| Commit in the old transaction itself | Not built. Each failed fence ends its transaction, and would cost a whole staging. |
| Record the loss, and give the rows a new time afterwards | Not built. It changes landed values, which effects and undo refer to. |
| Lock `pg_stat_activity` until the commit | Not built. It would block the watchdog, and not a direct call of `pg_stat_get_activity`. |
| Lock those tables as the swapped ones are | Chosen. Long transactions on them now delay the swap. Its cost under the reference load is not measured. |

A new leader stages such a change again. Staging only the rows that hold the time would save little, because with an `updated_at` trigger those are all changed rows.

## Statistics and row order

Each swapped leaf is analyzed directly after the swap, in its own task, because the other steps of the cleanup wait for old snapshots.

A copy has the order of the key. Staging in physical order would need another division of the work, so a table is not swapped if a BRIN or clustered index has a correlation more than 0.1 above the key's.

## Other observers

| Observer | State |
| --- | --- |
| `n_tup_upd`, and commit timestamps by `xmin` | The rewrite updates them. `n_tup_ins` and `n_tup_del` do not count a swap. |
| `clock_timestamp()` and `uuidv7()` | They need the clock transaction too. |
| A stored `pg_current_xact_id()`, and `pg_notify` | Neither function is on the allowlist for staging. |
| Unchanged rows | They have a new `xmin`, so a consumer can get them once more. |
