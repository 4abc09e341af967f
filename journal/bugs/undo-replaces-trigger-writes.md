# The rebuilt undo lost values through its own triggers

An independent model tester compared 106 scenarios with plain SQL, and found five silent differences.

| Case | Cause | Fix |
| --- | --- | --- |
| A trigger set a status, a customer changed it, and the undo's trigger reset it. | The check compared only the original value with the final one. | The value before the undo must be the landing's, or stay. |
| A customer set a time in a row that a trigger had inserted, and the undo deleted the row. | Times were not compared. | All columns are. |
| `paid_at` went from 2020 to the landing's time, and to `NULL` in the undo. | The landing's time exempted any later value. | It exempts only a value that the undo keeps. |
| A balance was 10 instead of 1,000, or lost a credit in a partial undo (two cases). | The proposal and a trigger had both updated it, and the undo restores such a value absolutely. | That needs `-- pgland:accept`. A child that is attached to a reinserted parent must be unchanged. |

Restoring a shared number by the proposal's own difference would need no directive. It was not built, because a proposal that recomputes a total has no
meaningful difference, and the values do not show which kind a statement is.

The undo of a `DELETE` under a trigger on `INSERT` alone credits twice, as plain SQL does. It is refused for its unlisted table, and the hint now says what the directive would allow.

Two refusals remain, and are in the known issues. Tests: `internal/generate/undo/shared_values_test.go`.
