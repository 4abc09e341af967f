# A deleted row returned behind each form of search that the analysis lacked

Found by an independent model tester.

**Symptom.** A landing inserted again a row that a customer had deleted, if the search was in dynamic SQL, by a JSON field, by a generated column, with `OR`, or through a new parent row.
So did a file that deletes and inserts rows without a unique key, and an upsert under indexes of single partitions. Conversely, an insert after `GROUP BY ... HAVING` was refused although nothing was deleted,
and so was a plain insert into a large table beside a trigger in C or an `EXCEPTION` block.

**Cause.** The rule guessed from the SQL which columns identify a row, and passed the insert if no listed row had its values there. Each wrong guess lost a write, and three rounds had each added cases.

**Fix.** The default is reversed. The rehearsal lists the rows that a search can find. An insert that the rehearsal did not make passes only if all of them still exist, which the landing reads.
The analysis can only narrow that to the rows with the inserted values, where it proves that the search and the insert use the same expression (`equalities.go`). The cases for ranges, lists, the clock,
anti-joins, nullable keys and released values are deleted. Whether hidden code searches a table comes from the trace and the session's scan counters.
Where there is no list, of rows or of keys, the insert passes if the change feed shows no removal from the table.
A change that deletes and inserts without a unique key must repeat all of the rehearsal's deletes. A partition's own key is rehearsed only for that partition.

**Rejected.**

| Design | Why not |
| --- | --- |
| Refuse every unrehearsed insert after a search | Any signup refuses an idempotent backfill. |
| Only the query, without the analysis | It runs in the fence, so it cannot read a large table. |
| Compare only the number of inserts | A deleted source row hides a deleted target row. |
| Mark deletes in the customers' triggers | It costs every delete, and misses a soft delete. |
| Only the change feed | A change of leader is a gap, and an update has no old values. |

The first version refused two ledger proposals of the corpus, whose inserts have a new transfer's identifier and so never equalled the rehearsal's. Foreign keys did not show that column, but its values do.

My own review then found that it missed a search through a temporary table, by `lower()` of a unique column, or by a timestamp alone.
The generated cases found a changed column that only `FILTER` tests. A second tester found `EXCEPT` with `NULL` in a unique key, a subquery that computes the key of `ON CONFLICT`, a status that is tested outside the scan, the `RETURNING` list or trigger of an earlier `UPDATE`, and false refusals of sources in `WITH`, subqueries and loops.
Each loss was in an exemption by analysis, and none in the comparison.

**Open.** An unconditional insert could restore a key of a large table, until [the next fix](inserts-that-passed-without-evidence.md). Refusing each key that the rehearsal did not insert would refuse plain inserts beside any delete, and a watch of those keys would have to replay
the feed's history inside the fence. A part of a series cannot tell the deletes of earlier parts from a customer's, so it has no test for rows that it deletes and inserts without a key.

**Cost.** A search without a proven equality refuses unrehearsed inserts after any delete from its rows, and beyond 10,000 rows also after an update or a gap in the feed. Reading 9,900 rows again added about 20 ms to an execution, on a machine with a load average of 150. From 1,000 rows on, the feed is therefore asked first. The evidence format is 7.

The corpus was rehearsed, got 5,000 transactions of each schema's traffic, and was then executed under the rule alone, without a change feed. That is one run of each version.
The last change, which requires the rehearsed deletes also beside a unique key, followed that run.

| | Before | After |
| --- | --- | --- |
| Proposals that pass, of 302 | 293 | 293, the same ones |
| Total size of the baselines | 98 MB | 128 MB |
| Generated reinsertion cases with a lost write, of 100 | 29 | 0, of other seeds |

**Tests.** `TestCases` in internal/engine/overwrite (`searches_without_an_equality`, `searches_of_large_table`, `sources_of_inserts`, `rebuilt_rows`, `keys_of_one_partition`), `TestStagedInsertAfterAnInexactSearch`,
`TestStagedRebuildWithoutAUniqueKeyRestoresNoRow`, `TestUnlistedInsertLandsUnlessARowWasRemoved`, and the reinsertion cases of `overwritetest`.

One case of `searches_of_large_table` passed only now and then. The tests' session kept earlier cases' counts of read rows, which let the rehearsal list a whole table. The fixture now flushes them.
That insert of a sum for a new user is then always refused, because this fixture has no change feed to show that nothing was removed.
