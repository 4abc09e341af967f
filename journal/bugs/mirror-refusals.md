# The mirror refused valid proposals, and copied rows of any size

**Found by** an independent model tester, who showed the first row and suspected the others.

| Cause | Fix | Test |
| --- | --- | --- |
| The mirror's trial met a unique violation in the outdated copy, which counted as the proposal's. | A trial that fails on a row is repeated with other keys. | `TestConflictInTheMirrorsTrialRefusesNothing` |
| The fence overwrites rows in any order, so unique values that had moved through a join gave `23505`. | That stops the mirror, and an ordinary repair decides. | `TestUniqueValuesThatMoveThroughAJoinUnderTheMirrorLand` |
| A customer's transaction copied a large row without a limit. | A row with more than 1 MiB of stored values stops the mirror. | `TestWriteThatCannotBeMirroredStopsOnlyTheMirror` |

**Cost.** Each such event takes another fence to start the mirror.

The same tester's other refusals, by the loss of a branch host and by reports of 25 s, had been fixed with the markers and the repeated comparison. So had the failing rewrite after a swap. `TestTableThatWasCreatedLikeASwappedOneKeepsNoGuard` covers `LIKE`.
