# A series changed a row twice after its key had moved

Found by an independent model tester.

## How it showed

Between two parts, a customer moved a credited account to a later key, and another one into the landed range. The series landed with one credited twice and one not at all.

## Cause

Parts select by the current keys, and nothing observed changes of keys.

## Fix

The leader collects the batch table's key changes from the change feed. Each part examines them before it commits, and stops the series if one crosses the landed range.
The leader also examines them during a pause, and a series is refused if the feed lacks its key.
This is incomplete: the feed does not deliver the commits during a change of leader or a failover.

## Failed attempts

Counting the keys of each range cannot tell a move from a delete and an insert, and would stop every series on a table with random keys. A trigger that logs key changes would survive a failover, and was not built.
The first fix kept a pause's moves only in memory, missed new partitions and generated keys, and stopped at the feed's summary of the series' own large part.

## Cost

Each part waits for the change feed inside its fence. That was not measured. With a key of text, any change of a key stops the series.

## Test

`TestSeriesStopsAtAKeyThatMovesAcrossItsLandedRange` and `TestPausedSeriesStopsAtAKeyThatMovesIntoANewPartition` in test, `TestKeyThatTheChangeFeedLacksIsRefused` in internal/engine/series,
and `TestMoveWatchIgnoresTheSummaryOfOneTransaction` in internal/engine/seal.
