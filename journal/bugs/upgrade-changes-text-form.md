# A proposal from before an upgrade overwrote a customer's time

Found by an independent model tester who examined the [fixed text form](undo-names-and-settings.md) of captured rows.

**Symptom.** Outside UTC, dynamic SQL that the release had rehearsed replaced a customer's later value.

**Cause.** The stored images were in the session's time zone, and new ones are in UTC. The overwrite rule took the other text of the new
value as evidence that it follows from current data.

**Fix.** Images without their formats give no such evidence, except for integers, text and booleans.

**Cost.** Such a proposal is refused even if nothing has changed, and must be submitted again.

**Test.** `TestOverwriteRuleTrustsNoTextOfAnEarlierRelease` in `internal/engine/execution`.
