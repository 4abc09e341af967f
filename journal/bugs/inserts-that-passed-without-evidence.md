# Inserts passed without evidence, and restored deleted rows

Found by an independent model tester, after [the previous fix](searches-needed-a-case-for-each-form.md).

| Symptom | The assumption that caused it | Now |
| --- | --- | --- |
| The rehearsal inserts a reminder for a user, and that user's deleted coupon returns. So does a row of one partition. | Two inserts are the same if their searched columns are. | Against a delete, all columns are compared. Against an update, constants are too. |
| `max(period) + 1` inserts a deleted period again. | `max()` is no search. | It is one, against deletes. |
| A row of an inheritance child returns in the parent. A delete in a joined table causes a second row. | A search depends only on the insert's table. | The change feed must show no removal from the others. |
| The file deactivates ended subscriptions, and subscribes a user whose subscription a customer has ended. | A row is intact if its searched columns are. | If the file can update one of those, all columns that it reads count. |
| A rebuild with a day in its key restores a row. | One replaced key shows that keys identify all rows. | Keys must match all deletes or all inserts. |
| A file inserts a row for each user and deletes the new duplicates, or catches the error of an `AFTER` trigger that rejects them. | Only an earlier scan decides an insert, and each rehearsed insert stays. | A scan before a later delete or under `EXCEPTION` counts. After a delete of an inserted row, no insert counts as rehearsed. |
| A search by a virtual column misses a soft delete in a row that the file updates. | A captured row has every column. | The stored columns identify such a row. |
| A profile returns for a user whose reference `ON DELETE SET NULL` has cleared. | Only a scan of a table is a search of it. | A read of such a column is one too. |
| Dynamic SQL that the rehearsal never reached restores a row. | Hidden code searches only what the rehearsal saw it scan. | Its inserts into other tables need the change feed. |
| An unconditional insert, or one under `EXCEPTION`, restores a key of a large table. | A key that the file did not search for was not deleted. | A list covers only the keys that it has looked up. The four exemptions in `findCoveredRows` are deleted. |

Each assumption let an insert pass by default. An insert now passes only if the rehearsal made it with the same values, or a list or the change feed shows that nothing which could prevent it is gone.
While writing the tests I found one more: a column counted as a generated key if any of its values equalled one, so a bulk insert's `user_id` was ignored beside a `serial`. Its least value must now be such a key.

My first version counted all scans of a function in `FROM` as joined, which refused `SELECT * FROM add_posting(1)` after any update of a balance that it read. It also took 7 s of CPU time to analyze 4,500 statements.

That version also counted updates against every insert that differed in any column, and against every unlisted key. A second tester showed that this refuses ordinary work on a busy row: a history trigger,
a ledger row with `balance_after`, an event with the next version, the next invoice number, and a random code. Each has a value that customers change, in a table that they update.
Updates now count only where they did before, or if a constant differs. Deletes count everywhere. The corpus had shown none of this, because its traffic updates no ledger.

**Rejected.**

| Design | Why not |
| --- | --- |
| Refuse every unrehearsed insert for which the search could find a row | A ledger row with a running sum never equals the rehearsal's. |
| Test every table that the file reads for removals | A function that posts to a ledger reads balances, which customers keep updating. |
| List the rows of joined tables and of inheritance children | The landing would have to capture its own writes to each, to tell them from a customer's. |

**Not covered.** `TestDeletedRowReturns` has these as expected failures:

- The file decides by another table: a counter that a delete trigger changes, a child that a cascade deletes, or a table that the search joins through `WITH`, a temporary table or a second statement.
  Treating each table that a delete can write as a search would make every credit that reads a balance depend on the change feed, and refuse it after a failover.
- The file inserts duplicates, and deactivates them by an update. No insert could count as rehearsed in a file that updates its own rows, which is common.
- A soft delete changes only a computed value of an insert, or an update frees a second unique key that the file inserts unconditionally. Counting those updates was the version above.

Under `shadow`, a rebuild whose keys all matched in the rehearsal is not tested again if the landing inserts other keys.

**Cost.** An unrehearsed key in a large table that is neither generated, above the greatest nor under a listed prefix is refused after any delete from that table, or a change of leader.
So is an insert after a search of a table that is too large to list. A file that reads a table now has its plain inserts captured, and each search has two lists. The evidence format is 8.

The corpus was rehearsed without its effects, got 5,000 transactions of each schema's traffic, and was then executed under the rule alone. That is one run of each version, with the same verdicts with a simulated change feed and without any.

| | Before | After |
| --- | --- | --- |
| Proposals that pass, of 302 | 293 | 293, the same ones |
| Total size of the baselines | 121 MB | 140 MB |

**Tests.** `TestCases` in internal/engine/overwrite (`inserts_that_resemble_rehearsed_ones`, `searches_after_own_updates`, `searches_after_the_insert`, `searches_of_other_tables`, `searches_by_a_virtual_column`, `inserts_without_a_scan`, `ordinary_inserts_beside_updates`, `rebuilt_rows`, `unconditional_inserts_into_large_table`), and `TestInsertIsRefusedAfterARemovalOutsideItsList`.
