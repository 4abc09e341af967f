# Queries beside a long history

## Problem

Proposals are never deleted, and `list`, `show`, `status` and the scheduler must not slow down as they accumulate. The queries
were written for that, but had run only on small tables.

## Findings

| Query | With 1 million proposals | Cause | Change |
| --- | --- | --- | --- |
| `list` | 1,341 ms, against 4 ms | It reads the newest rows of each state. The planner did that through the unique index of `sequence_number`, which it scans completely for a state with no rows. | That index is gone. Nothing else needed it. |
| The author's last landing, before each rehearsal | Not timed | It joined all of the author's proposals with their verdicts. | The position is in `proposals`, with an index by author. |

`go test -run '^$' -bench History -benchtime 100x ./internal/control/store` alternates twelve operations between the two sizes. On an
8-core virtual machine the ratios of the medians are now 0.97 to 1.41; the highest is a filtered `list`, 3.2 against 2.3 ms. A test
counts the rows that the same operations read, so it needs no timing.
