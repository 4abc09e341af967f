# Queuing the updates of procedural code

A loop, a function or a trigger locks a busy row in its first iteration and holds it to the commit. That was the second
largest cause of misses in the [corpus](corpus.md). [docs/design/procedural-code.md](../docs/design/procedural-code.md) describes the result.

## Options

| Option | Why not |
| --- | --- |
| Divide a loop by its iterations | In a refund, every iteration debits the same account. |
| Lower a loop to set-based statements | It covers only plain bodies, and no trigger. |
| Divert each update in a `BEFORE` trigger | PostgreSQL locks the row before it calls the trigger. |
| Hide the table behind a temporary view, a rule or inheritance | Qualified names pass a view by. The others write the table's row in `pg_class`. |
| Defer each statement as a cursor with its variables | Nothing can be summed, and `FOUND` and `RETURNING` are lost. |
| Call temporary copies of the functions | Every caller, default and trigger would have to be bound again. |
| Replay `new - old` | It differs from the operand when the column rounds, or has no fixed scale. |

So the statement runs unchanged on a copy of its rows, and PostgreSQL still evaluates every expression. Only the table's
name is replaced in the source text, and a check at run time confirms which table that name had.

The queued form is a second file with its own evidence, in which the replay is an ordinary divisible step. The planner and
the executor needed only a few hooks. The price is a second assessment in the rehearsal, and scans that are not kept for the landing.

## Mistakes

- I assumed that locks were the only obstacle. On the first run with traffic, every queued plan lost to conflicts of reads.
  `SELECT * INTO account` counted as a read of the balance, and a loop's own query seemed to see the loop's writes.
- The replay is analysed as an `UPDATE` of the whole table, so the planner expected every insert to conflict with it and
  chose the plain form.
- A statement that filled the queue had to finish before the replay, so any row that began to match failed the try. Such rows
  now run in the fence, after the replay and without the queue.
- I first ordered reads and updates by their position in the text, which is wrong for a `WHILE` condition.
- Deferred triggers that ran before the fence were not traced, so a landing could miss a commit that invalidated their checks.
- The queue's objects belong to the proposal's role, so a file could have emptied them to suppress a trigger's updates. Code
  that could name them gets no queue.

## Measurements

`pgland-bench corpus corpus/APP --run NAME --timeout 30s` on one 8-core VM, at 1,000 transactions a second. The times are
from `land` to the verdict. The earlier result is of one run, and the later of three.

| Proposal | Before | With a queue as an option |
| --- | --- | --- |
| `refund_fees_by_function` | Missed | 0.7 to 2.7 s |
| `run_missed_standing_orders` | 6.8 s | 1.2 to 4.6 s |
| `guarded_bulk_update` | 8.1 s | 1.3 to 1.7 s |
| `correct_terminal_clock`, which only sets a time zone | Missed | 0.4 s |
| `close_stale_issues_with_todo` | Missed | 8 to 10 s, but on shadow tables |
| `charge_overdrawn_accounts` | Missed | Missed: its loop's condition reads a busy balance. |
| `announce_on_open_issues` | Missed | Missed: customers write half of its counters. |
| `delete_spam_users`, one run | Missed | Missed: 170 ms of opaque SQL must follow the replay. |
| `backfill_search_in_ranges`, one run | Missed | Missed: the replay takes 2 s. |

An insert of 2,400 rows, each numbered by a trigger from a counter in a table with 1,500 updates a second, landed in all five
runs. Its fences lasted 12 to 25 ms.

## Open

- Code that tests a busy balance conflicts on any change to it, even if the test has the same outcome.
- The replay runs row by row, so it does not help a loop of 20,000 updates.
- The database cannot check that a rewrite is faithful, so pgland's password gains the power that the manual describes. I tried
  to allow only the role's own functions. That ruled out the corpus, whose schemas belong to a migration role.

## Settings

A `SET` or opaque SQL anywhere in a file used to rule out every rewrite. Each step is now bound in the state that the session
has at that step, and its view is computed under that `search_path`, time zone and text search configuration. A query before
each rewritten part compares the session's state with the rehearsal's. Its first version failed on `tcp_keepalives_idle`,
which differs between a branch's Unix socket and the primary's TCP connection.

## Why footprint keeps its own name resolution

Package `relational` gets its trees from PostgreSQL, which can bind a statement only in a session that is about to run it.
A statement in PL/pgSQL has variables, `NEW` and records, and may be in a branch that never runs. Dropping the prediction for
such code would make `drift none` refuse files that it accepts today. A dead-code analysis found no unreachable function.
Only the analysis of time dependence had lost its last user.
