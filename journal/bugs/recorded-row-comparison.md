# A recorded file lost a row of a trigger that compares whole rows

**Found by** an independent model tester. Two recorded transactions each assigned `now()` to a column, and an audit trigger had `WHEN (OLD.* IS DISTINCT FROM NEW.*)`. The file has one `now()`, so the second update changed nothing, and its audit row was missing. Reading the code found the same for `to_jsonb` of a row, `suppress_redundant_updates_trigger`, and the functions behind operators, casts and aggregates.

**Cause.** A whole row counted as a copy, or as no column at all, and only a named call led to a function.

**Fix.** A whole row reads every column unless it is only serialized into a column or a notification. Operators, casts and aggregates lead to their functions.

A first attempt stopped there, and rejected ordinary soft deletes and upserts beside an `updated_at` trigger that compares whole rows. Such a comparison is now exempt if its function can do nothing but set times, and the earlier statement has set those too.

A second attempt listed the uses: operators, other functions and variables. A tester lost an audit row through `EXCEPT` of transition tables, and showed that eight ordinary audit triggers were rejected. Now every whole row is a use, unless all between it and a column, a variable or a notification is on a list of operations that pass it on. The same tester broke the exemption with a supplied `updated_at`, so it now also needs conditions on nothing but the rows and those times, and an earlier statement that supplied none of them.

**Cost.** Two transactions that update one table with both a time and an audit trigger that compares or examines whole rows need one transaction, or `--literal`.

**Tests.** `TestTriggerThatUsesAWholeRowCannotShareOneNow` and `TestTimeIsFollowedThroughRowsOperatorsCastsAndAggregates`.
