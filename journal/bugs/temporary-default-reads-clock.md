# A temporary table's default read the clock before the file's row locks

Found by an independent model tester.

**Symptom.** A file credited accounts, filled a temporary table with `id uuid DEFAULT uuidv7()`, and copied it into the ledger. A busy account's ledger row got a key below those of customers' earlier commits.

**Cause.** The analysis does not follow the defaults of a temporary table. It made a file opaque for `nextval` and users' functions there, but not for the clock, so the insert ran before the fence.

**Fix.** `clock_timestamp`, `statement_timestamp` and `uuidv7` in such a definition make the file opaque too. The same gap existed for a column whose domain has such a default, so each write of a temporary table now counts as using the clocks and sequences of all domains.

**Cost.** Such a file loses the plans that reorder its statements. It was not measured.

**Test.** `TestGeneratedValuesFollowTheLocksOfTheFile` in internal/engine/landing.
