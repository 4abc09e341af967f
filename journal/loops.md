# Staging a loop by key

A `FOR` loop over 2,500 of 5,000 wallets called the application's posting function. That runs `UPDATE ... RETURNING balance INTO`,
tests the value, and stores it as `balance_after`. Beside customers who post with Zipf keys, it was [refused after 48 s](lock-order.md#ranges).
The [update queue](update-queue.md) cannot repeat one iteration whose read value has changed, and the loop takes 0.2 s.

## Options

| Option | Result |
| --- | --- |
| Repeat single iterations in the queue | Not built. An iteration's inserts would need an undo, and the replay of 2,500 rows still holds rows that customers keep writing. |
| Print a set-based file in the refusal | Not built. It needs the same translation, and then nothing compares it with the loop. |
| Run the real function for each key in the workspace | Not built. Its table names would need copies, and 2,500 calls in a repair are as slow as the loop. |
| Translate the body to set-based statements in the planner of `shadow` | Chosen. That plan already has the comparison with the file, guards that each repair evaluates, ranges for sequences, and the check of every inspected function at the commit. |

The translation is an allowlist, whose five rules are at the top of `do_block_loop.go`. What depends on data is a guard: each iteration
finds its row, no two share one, and no `IF` raises. A violated guard ends the staging, and the file then runs as written.

## Identifiers

`shadow` repairs an insert with `ORDER BY` and a sequence as a whole, so each customer's posting would rewrite 2,500 entries. The loop therefore draws its
identifiers into a table of their own, from the keys and the sort columns alone. That table is repaired only if those change.

My first version joined the entries to that table and gained nothing. The planner anchored the join in the identifiers' unit, which has one key, because the
wallets' unit would have formed a cycle. A log of the statements showed 26 ms in each round for storing the identifiers again. The join now has its own unit, with the wallet's key.

All figures are from five shared cores of a machine with a load average above 100, with one node. The role did not own the function.

| Version | Customers' postings a second | Result |
| --- | --- | --- |
| The set-based statements by hand, with one ordered insert | 150 | Landed in the second attempt, after 38 s with its setup |
| Translated, with the join in the identifiers' unit | 150 and 1,000 | No verdict in 60 s: its fences timed out. |
| Translated, with the join in its own unit | 150, 1,000 and 150 | Landed in each first attempt, after 8, 9 and 12 s with setup and rehearsal. The fences lasted 13.7, 12.9 and 17.6 ms. |

After those three runs, each of 19,415 entries had the balance that its wallet's entries give in the order of their identifiers, and the loop's entries were in its order.

In 60 differential cases, 48 landed staged, 8 in place, and 4 were refused with the error of plain SQL. None differed from it.

## Open

- A transfer updates one table twice, and often the same house account in every iteration. It still depends on the queue.
- `SELECT ... INTO` in the body, also with `FOR UPDATE`, a counter of iterations, `%TYPE` and `INSERT ... RETURNING` have no rule yet.
- If customers keep inserting rows that the loop's query selects, each repair draws all identifiers again.
