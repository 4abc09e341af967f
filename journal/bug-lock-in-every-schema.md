# After a SET, LOCK locks the table of that name in every schema

**Found by** an independent model tester: another tenant's open transaction failed each attempt.

**Cause.** The landing takes the lock apart from the file's statements, so after any setting it does not know the search path.

**Not fixed.** Naming the schema in the `LOCK` avoids it. The parser could determine the search path where only `SET` statements with literal values precede the `LOCK`.

**Test.** `TestLockAfterSetLocksOneSchema` is an expected failure.
