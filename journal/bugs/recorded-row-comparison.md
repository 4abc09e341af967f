# A recorded file lost a row of a trigger that compares whole rows

**Found by** an independent model tester. Two recorded transactions each assigned `now()` to a column, and an audit trigger had `WHEN (OLD.* IS DISTINCT FROM NEW.*)`. The file has one `now()`, so the second update changed nothing, and its audit row was missing. Reading the code found the same for `to_jsonb` of a row, `suppress_redundant_updates_trigger`, and the functions behind operators, casts and aggregates.

**Cause.** A whole row counted as a copy, or as no column at all, and only a named call led to a function.

**Fix.** A whole row reads every column unless it is only serialized into a column or a notification. Operators, casts and aggregates lead to their functions.

A first attempt stopped there, and rejected ordinary soft deletes and upserts beside an `updated_at` trigger that compares whole rows. Such a comparison is now exempt if its function can do nothing but set times, and the earlier statement has set those too.

**Cost.** Two transactions that update one table with both a time and an audit trigger that compares or examines whole rows need one transaction, or `--literal`.

**Tests.** `TestTriggerThatUsesAWholeRowCannotShareOneNow` and `TestTimeIsFollowedThroughRowsOperatorsCastsAndAggregates`.
