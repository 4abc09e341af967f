# A series used a row of a joined table twice

**Found by** reading the code. A test then moved a row across the landed range in three kinds of table that the file only read: one without a key, one with the series' key in its primary key, and one that was joined through a third table.

**Cause.** Those were not followed, because their lists stopped a series at ordinary inserts during an interruption, or because their rows do not have the series' key.

**Fix.** Each table of a divided `FROM` clause is followed, unless it is only looked up by one of its unique keys. One without the series' key gets a map of its join columns, and any change of those stops the series.
One that cannot be listed stops it at any update, which the feed or the WAL shows. Inserts and deletes stop neither.

**Failed attempts.** The first fix looked only at equalities, exempted a table whose join columns included a unique key, and kept one reference for each table. An independent model tester found a wrong result for each: a range join, the middle of a chain, and two joins of one table. Join columns are now all that share a condition with another table, in any reference. That first stopped a backfill through two lookups at a change of the copied value, so a chain of lookups is exempt.
Finding the part of a row that is joined through a third table would need a map of each table in between, and was not built.

**Cost.** Such a table is read at the start and after each interruption, and takes about 25 bytes of memory for each row (computed, not measured). With over 10 million rows or without a key, any update of it now stops the series, unless it has `REPLICA IDENTITY FULL`.

**Test.** `TestSeriesFollowsEachJoinedTableWhoseRowsItUses` in internal/engine/series.
