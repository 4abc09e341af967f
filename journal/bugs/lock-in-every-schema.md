# After a SET, LOCK locked the table of that name in every schema

**Found by** an independent model tester: another tenant's open transaction failed each attempt.

**Cause.** The landing takes the lock apart from the file's statements, so after any setting it did not know the search path.

**Fix.** Each lock records its position in the file. The landing follows the `SET` and `RESET` statements before it, and the footprint says which other statements can change a setting. Only after one of those is the name still locked in every schema. A part of a series keeps each `LOCK` in its position.

**Not covered.** A search path that `set_config`, a function or a `DO` block sets. `TestLockAfterAComputedSearchPathTakesOneTable` is the expected failure.

**Cost.** Not measured.

**Test.** `TestLockUsesTheSearchPathOfItsPosition`.
