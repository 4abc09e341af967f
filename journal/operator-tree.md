# Repair by operator

## Problem

Ten repair mechanisms each recognised one shape of SQL. A check that ended in `LIMIT 10`, a `UNION`, a
writing CTE or a temporary table matched none, and on unseen schemas only 20 of 28 and 27 of 54 proposals
landed. Each mechanism also guessed from spelling what a name meant, which caused wrong results.

All times below are single runs on a shared 32-core machine at a load average of 40 to 70. They show
orders of magnitude, no more.

## Where old row versions come from

The change feed has only the key of an old row. Finding the groups that a row has left needs its old values.

| Option | Outcome |
| --- | --- |
| Keep every changed row's version in the server | Not built. Memory follows the traffic: 30 minutes at 60,000 writes/s is 100 million rows. |
| Send old rows as literals, and compute all affected keys in one query on the new state | Not built. A join on an aggregate's value, as in `id NOT IN (SELECT min(id) ... GROUP BY ...)`, needs each subtree in both states, so the SQL doubles at each level. |
| **Two readers, one for each state** | Chosen. Each operator returns a pair of queries, one for each state, for its rows that can differ. The states can be a branch and a snapshot, or two cursors of one transaction. It costs a round trip or two for each aggregate. |

The first sketch ran removed rows against the old state and added rows against the new one. That is
wrong. If two `NOT EXISTS` conditions both lose their last row, each change is hidden in the old state by
the other condition. So the changed rows of a subquery or of an outer join's inner side are first united
over both states, and then joined in both.

## What is compared

A statement that ran before the fence is valid if it would use the same values at the commit point.

| Option | Outcome |
| --- | --- |
| Watch the statement's footprint | Every update of a joined row is a conflict, whatever it changes. |
| Compare the view before the statement with the view in the fence | Wrong. The statement has a snapshot of its own between the two, and a value can change and change back. |
| **The statement returns the values that it used** | Chosen. Its input is one materialized CTE, which feeds both the write and the returned entries. |

READ COMMITTED lets an update act on a newer version of its target than the CTE saw. The write therefore
repeats its conditions, and reports every key as stale if it skipped a row. A row that was deleted and
inserted again during the statement would otherwise count as written. The target's own columns are not
compared, so `balance = balance + 1` never conflicts.

## Restricting

| Option | Outcome |
| --- | --- |
| A lateral join from each key to the unchanged query, leaving the pushdown to PostgreSQL | Not built. Without an index it is one scan for each key, and `EXCEPT` gets no pushdown. |
| A join with the list of keys | Not built. One underestimated filter makes it a nested loop over the list. |
| **`= ANY` of a constant array, pushed down by each operator** | Chosen. PostgreSQL uses an index or a hash table for it. |

Two plans were still quadratic, and ran into a 60 s timeout where the original took 1 to 5 s:

- Composite keys need an exact test of the combination. PostgreSQL hashes such a subquery only if it fits
  `work_mem`. It is now split into lists of 20,000 keys.
- A restriction that one side of a join passes to the other was applied again above a window, where the
  estimate was one row. Such restrictions are now hints that only scans apply.

## Ties

A property test on `OFFSET` led to a worse case. With `row_number() OVER (PARTITION BY email ORDER BY
created_at)` and equal times, the scan can call row 2 the duplicate. After an update of an unread column has
moved row 1, the statement restricted to row 2 calls row 1 the duplicate, and deletes nothing. No serial
execution does that. Every order-dependent operator now gets its input's key as a last sort key. The first
fix missed the shortcut that appends a key condition to the original text; the regression test found that.

## Costs that the first version had

Each row is the time of one round with 20 customer transactions, for a statement of the corpus.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A change reached a window over all rows, though the `DISTINCT` below it was unchanged | Compare each affected group's rows in both states, and stop if they are equal | 30 to 50 ms | 5 ms |
| A self-join or a group on a column without an index, 150,000 rows | An index in the server's memory, built in the second round that needs it, in 0.2 to 0.5 s | 17 to 40 ms | 3 to 7 ms |

These were found by counting the rows that PostgreSQL read (`TestAdvanceAndRestrictReadOnlyAffectedRows`):

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| `accounts JOIN ledger GROUP BY accounts.id`: a new balance changes every joined row | Aggregate below the join | 280,000 rows | under 1,000 |
| A busy column that only a filter reads, as in `quantity > 0` | Compare the rows after the filter, without that column | Not counted | under 1,000 |
| A correlated `sum` over the busiest account | Totals grouped by the correlation | 160,000 rows | under 1,000 |
| A global `min`, `max`, `bool_and` or `bool_or` | A top-N of one row for each call | The table | under 1,000 |
| A correlated subquery that no index serves | Read its table once for all changed outer rows | One scan for each key | One scan |

A top-N keeps 100 spare candidates, so a row that leaves it has a successor. A comparison of an unindexed
column with `now()` keeps, from the scan, the rows that will cross the bound within an hour. An expression
such as `date_trunc('month', now())` is compared by value, and usually changes nothing.

A corrected `numeric` sum would keep the scale of a deleted row, and never recover from `NaN`. Totals are
therefore kept for each scale and special value, with a row count.

## Wrong guesses

- **The property tests cover the totals.** They passed on their first run, with a misspelt type name that
  disabled all totals. A view that recomputes everything is correct too. Only the test that counts rows notices.
- **Keeping the rows near a clock bound is always cheap.** It read a whole ledger for a 2 ms statement on
  eight keys. It is now done only if the scan itself was slow enough to have read the table.
- **The result would be much smaller than what it replaces.** It has a tenth more lines, 6,600 against 6,000. Much is the
  lowering of SQL's syntax, which the old code avoided by refusing most of it.

## Faults outside the tree

The first runs of whole proposals failed for reasons in the analysis that orders the steps:

| Symptom | Cause |
| --- | --- |
| A check ran first, on empty row images, and gave a wrong result | It read none of the updated columns, so it seemed independent of the update. The differential test found it. |
| `COPY` into a temporary table failed with an unknown type | A use of a temporary table as a type was no dependency on its creation. |
| No statement on a table of issues was rewritten | Its `tsvector_update_trigger` made every such proposal opaque. |
| An undo file conflicted with every customer | `CREATE TABLE AS ... WITH NO DATA` counted as a read of the whole table. |

## Still slow or not covered

- A lateral top-N for each group, over an unindexed column of busy rows, takes 340 ms a round.
- An update or a delete in a table without a key evaluates the dependent subtree again.
- A window over a busy partition is computed again for that whole partition, and so is a grouped aggregate other
  than an exact `sum`, `count` or `avg`.
- Any change of a table that a function in a condition reads evaluates that condition again for all rows.
- Writes through views, `WHEN NOT MATCHED BY SOURCE` and volatile functions in conditions are not lowered.
- A left join to an unindexed expression, as in a calendar of days, takes 12 round trips and 35 ms a round, which is too slow for a fence.
- A common table expression is expanded at each reference. Of 2,000 random statements on PostgreSQL 17, two that
  nest three and five self-joined ones ran into the test's 60 s timeout.
