# A migration divided what its author had made atomic

Found by an independent model tester.

**Symptom.** A block that copied and renamed a table lost 14 of 788 deposits. A replaced trigger missed 21 writes, and a backfill before its trigger left outdated values. A refused `DROP CONSTRAINT c, ADD CONSTRAINT c` left no constraint. A repeated `ADD COLUMN IF NOT EXISTS ... REFERENCES` landed without its key.

**Cause.** `BEGIN` and `COMMIT` were ignored, and each statement or subcommand became its own part.

**Fix.** The rehearsal executes a block's consecutive schema statements in one transaction, classifies their steps, and combines all that change a write's result into one fence. A replacement is built first, under its marker. The drop of a foreign key that the block adds again moves to that addition. Other gaps are refused with both lines. A column whose constraints are outstanding has a comment, by which a repetition completes it.

**Rejected or failed attempts.** One fence for all consecutive statements: a block that creates many tables would hold its locks for too long. Additions therefore stay separate parts.

**Cost.** Not measured. A combined fence locks several tables. Some blocks need a `COMMIT`, such as one that drops a constraint before a data statement.

**Tests.** blocks_test.go and gaps_test.go in internal/engine/migration.
