# Batch loops and STABLE functions

## Problem

Of 100 new changes for a learning management system, at 5,000 customer transactions a second, four missed because their work was hidden from
the planner: a `DELETE ... LIMIT 1000` loop, a loop over 20 ranges of keys, `SET final_grade = compute_grade(user_id, course_id)`, and a loop
that calls a procedure with that function. Rewritten by hand as plain statements, the first three landed in 2.6, 26.7 and 3.2 s.

## Options for loops

| Option | Result |
| --- | --- |
| Print the statement without `LIMIT` | Built earlier. The author must edit the file, and it has nothing for ranges. |
| Unroll a loop with constant bounds | Not built. It is exact, but most loops take their bounds from `max(id)`, which every insert changes, and each batch would be a staged statement. |
| Translate the loop in the parser | Rejected. The rehearsal would no longer run the file, and equivalence depends on triggers, keys and the primary's rows. |
| Stage one statement under `shadow`, with guards | Chosen. Staging is compared with the file, its guards run until the commit, and a declined loop still runs as written. |

The loop's integer variables are evaluated as linear expressions of the counter, `min(id)`, `max(id)` and the row count. That one form decides
whether ranges are adjacent and reach the extremes, and whether a loop with `LIMIT` ends only when no row is left. Matching spellings
would have needed a case for each of `FOR`, `WHILE` and `EXIT`, times `<`, `<=` and `BETWEEN`. It also declines the common defect
`WHILE low < max_id`, which skips the last row for some tables, so that file keeps its own result.

Not covered: keyset loops (`id > last_id ... RETURNING`), `INSERT ... SELECT` in ranges, and ordered batches whose triggers draw identifiers.

## Options for functions

A view treated a call as a read of whole tables, so each of 200 writes a second to `submissions` failed the try. A `STABLE` function in SQL
reads in its caller's snapshot, so it is replaced by its query before lowering, for views and for `shadow` alike.

Substituting parameters by name is wrong, because a column hides a parameter, and the body's aliases can capture an argument. PostgreSQL
binds the body instead, in a query with only the parameters and the arguments' aliases. An aggregate of parameters alone would move to the calling query, so it is excluded.
PL/pgSQL is not inlined: its assignments convert types by rules of their own.

## Results

One run each, on 3 cores of a saturated machine, at 1,500 transactions a second. The earlier runs had 5,000, so the columns do not compare speed.

| Change | Before | After, from submission to verdict |
| --- | --- | --- |
| `LIMIT 1000` purge, with its `overwrite` line | refused for contention, without that line | 8.6 s, `shadow` |
| 20 ranges, 200,000 rows | refused for contention | 35.7 s, `shadow` |
| Function in `SET`, 1,478 rows | no verdict in 55 s | 7.8 s, `optimistic` |

The differential test ran 164 generated cases, of which 69 landed by `shadow`. Its one difference was a defect of the generator: a customer's exchange of two
rows under an immediate unique constraint, which plain PostgreSQL accepts in only one physical order. The loop that calls a procedure is still not staged.

The first version of the inlining gave a wrong value for `(SELECT a, b) q` over two parameters, because the output columns took their arguments' names. A review found it, not the generated cases.
