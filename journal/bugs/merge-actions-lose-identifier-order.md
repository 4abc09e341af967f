# A `MERGE` with two `INSERT` actions drew identifiers action by action

Found by reading the code.

**Symptom.** Identifiers would not have followed a sorted source. The test shows only that the change was staged.

**Cause.** Each action becomes a statement of its own.

**Fix.** A `MERGE` with several `INSERT` actions is declined if it, a default or a trigger uses a sequence or reads the clock. The missing lookups of a second action were [fixed earlier](repair-misses-trigger-queries.md).

**Cost.** It lands in place, or is refused. The share was not measured.

**Tests.** `TestRestrictionsAreReportedByTheRehearsal` in internal/engine/shadow.
