# A recorded file is replayed at its branch point

## Problem

The file of a recorded branch joins several transactions, connections and clocks into one of each. About 2,500 lines
read SQL and PL/pgSQL to guess when that was harmless: which columns only store a time, and which rolled-back values
a read could show. After 24 fixes, five wrong answers were still open: overlapping periods, two clocks, a shared `now()`,
and two kinds of unasserted read after a rolled-back write. Four of five Django and Knex scripts were refused under traffic,
two of them for a column that they never used.

## Decision

- No time is pinned, so the file has one clock.
- A response that saw a rolled-back write is rejected.
- Every row count is asserted, not only 0 and 1. Nothing after the last commit is.
- `propose` runs the file at the branch point, and compares responses and written rows with the session's.
- `--unasserted` is the author's declaration, and heads the file.

## Where the file runs

Only the chosen option was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| An old snapshot on the recorded branch | It cannot update a row that the session has written: 40001. |
| Revert the session's rows in a transaction | A superuser would parse values of users' types, and the rows' physical order changes. |
| Run both the session and the file on a new branch | The least code. But a customer's write then fails `propose`, and cannot be told from a defect of the file. |
| **A second server from the same snapshot** | Exact. It costs one idle PostgreSQL server for each open recorded branch, and such a branch cannot use a spare. |

The second server ends with its branch. A closed branch's file runs on a new branch instead, where only the changed columns
are compared. That is stricter than necessary: a relative update of a row that a customer has since written needs `--literal`.

## How rows are compared

A recorded branch has no landing, so its host redefines the function of the trigger `pgland_write` to log rows. Creating a trigger on
each table would cost time for each table. The record keeps a few digests for each column of each statement, whatever its row count.

No code is read to find generated values. The file runs again if a digest differs, and a digest that differs between two runs is exempt.
A third run, a second later, finds `timestamp(0)`. A generated value that repeats, such as a random boolean or `current_date` on the next day, can need `--literal`.
Before each statement the sequences are set to the session's positions. Keys are therefore compared exactly, which finds a wrong `currval`.

## Wrong guesses

- Comparing only the columns that an update changed. A second `updated_at = now()` changes the column in the session and not in the file.
- That `--unasserted` only removes an assertion. Django's `save()` writes every column back, so it would restore the outdated value,
  and the overwrite rule sees only writes after the rehearsal. Replacing an unasserted column therefore needs `--literal`.
- That a rolled-back write without rows tells the client nothing. Its row count does. One row or none is now asserted in a subtransaction.
  More is rejected, because the landing would lock those rows.
- That a search for the returned value in later writes covers `SELECT now()`. A client that added 3,600 to the epoch landed with no flag.
  Any write after a returned time now needs a declaration on the statement that returned it. The search only catches a false `--unasserted`.
  `--literal` on every later write was rejected: an ORM's script of 100 inserts would need 99 flags.

## Cost to users

An ORM that returns a time needs one flag. A dry run needs its own branch or `--omit`. An insert without `RETURNING` before one with it,
on the same sequence, is rejected: the spare keys that kept their order would differ from the session's.

## Measured

PostgreSQL 18, on three cores of a busy machine.

`go test ./internal/generate/recording -run RandomPrograms -recording.seed 10000 -recording.cases 2000`, divided among five processes, took 44 minutes.
It compares each landing with the same client program on a database without pgland. One template in seven is deliberately hard to replay.

| Outcome | Cases |
| --- | --- |
| Wrong result | 0 |
| Landed | 1,185 |
| Refused with `stale_read`, each with a changed response | 244 |
| Rejected by `propose`, with a changed response | 171 |
| Rejected by `propose`, although no response had changed | 400 |

Of those 400 false refusals, 228 had a rolled-back write, 58 differed in the replay, 55 drew a key before a returned one, 37 used `currval`,
and 22 replaced an unasserted column. The replay also found a difference that no rule had foreseen: a deferred trigger sees a `SET` between a
transaction's last statement and its `COMMIT`, and the file lacks that setting. Such a session is rejected.

At 200 customer transactions a second, psql, psycopg 3.1, Django 3.2 and Knex each landed a change, with the one or two `--unasserted` flags that their refusals named.
`branch create` took 0.74 to 0.77 s. An update of 300,000 rows took 5.2 s to record and 5.2 s to propose. The previous design was not timed.
