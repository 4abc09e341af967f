# A series missed rows that a customer reordered

**Found by** an independent model tester. One transaction deleted a list with the key `(list_id, position)` and inserted it in another order, across the series' bound. Ten rows were changed twice, and ten missed.

**Cause.** A key that a transaction both deletes and inserts counted as unchanged.

**Fix.** Two or more such keys count as moves between them. The same tester renumbered all rows by `TRUNCATE` and `INSERT`, so a truncation now stops a series too.

**Cost.** A transaction that only replaces rows on both sides of the bound also stops the series.

**Tests.** The test of key changes in `test/series_key_change_test.go`, whose case of two reinserted keys now expects `drift`.

## Lists with a `uuid` or a text

Reading the code showed that this rule did not apply if `list_id` was a `uuid` or a text. It now applies within each list, so it stops a series only if that list has one of its bounds. Pairing the keys of different lists would stop it at each replacement of an order's rows.
`TestReorderedListWithARandomKeyStopsASeriesOnlyAtItsBound` in internal/engine/series shows it.

## A move onto a deleted key

An independent model tester deleted a remaining key, and moved a landed row there in the same transaction. That key counted as unchanged, because it was the only one that was deleted and inserted again.
Each deleted key is now paired with each inserted one, without any count. A transaction that replaces one row and deletes another across the bound also stops the series.
`TestSeriesStopsAtARowThatMovesOntoAKeyWhichItsTransactionDeletes` in internal/engine/series shows it.
