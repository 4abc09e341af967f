# A series changed a joined row twice if it got another parent

**Found by** an independent model tester. A series by `accounts` updated `orders`, and a customer moved an order to an account on the other side of the landed range.

**Cause.** Only the keys of the batch table were watched. The change feed lacks the old value of a column that is not in the replica identity.

**Fix.** Before its first part, a series stores the primary key and the parent of each row of a table that it updates, deletes from or joins by the key, and the leader keeps them in a map.
The map supplies the old parent of each update in the feed, so the move is judged like that of a key. Each part first appends the feed's changes to the stored list, which precedes its commit in the WAL.
After an interruption the leader loads the list and reads the table again. A table whose rows cannot be identified stops the series at any update.

**Failed attempts.** The first fix missed a row that also moved to another partition, as an independent model tester found. That is a delete and an insert with another primary key, so the two now count as one row if the key's other columns are equal. These were rejected:

- The keys that each part wrote prove a repeated row, but not a missed one: an unwritten row in the landed range can also be new, or not match.
- A digest of the pairs cannot be kept current, because a delete in the feed lacks the parent.
- A trigger is exact, but would run in customers' transactions for days, appear in dumps, and need attachment to each new partition.

**Cost.** About 25 bytes of memory for each joined row (computed, not measured), one read of the table at the start and after each interruption, and one insert by the service role inside a part's fence if customers have inserted or deleted rows.
With a joined table that has no key or over 10 million rows, a series now stops under ordinary updates: 29 of the 30 random cases did on a keyless table.

**Tests.** `TestSeriesStopsAtAChildRowThatChangesItsParent` and `TestSeriesStopsAtAChildRowThatChangesItsParentWithoutALeader` in test, and `TestRandomMovesNeverRepeatOrMissARow` in internal/engine/series.
