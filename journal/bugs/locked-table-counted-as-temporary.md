# A view took a locked table for a temporary one

Found by an independent model tester.

**Symptom.** After a function had run `LOCK TABLE orders`, a later statement's view ignored the order for which that lock had waited.

**Cause.** A table counted as created by the file if the session held its `ACCESS EXCLUSIVE` lock. A view copies such a table, and does not follow its commits.

**Fix.** A permanent table counts as created only if the catalog that was loaded before the execution also lacks it.

**Cost.** None is known.

**Tests.** `TestViewOfALockedTableFollowsCommits` in internal/engine/landing tests the classification.
