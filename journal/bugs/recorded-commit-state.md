# A recorded batch was applied twice

Found by independent model testers.

**Symptom.** A temporary table with `ON COMMIT DROP` or `DELETE ROWS` kept its rows across the client's commits, so a batch was credited twice, or a write went to a table that should have been dropped. A setting that a `DO` block made for its transaction outlived it.

**Cause.** The landing is one transaction. The file repeated the end of a transaction only for what the text of a top-level statement showed.

**Fix.** The recorder reads the session's temporary tables before and after each statement, and the file drops or empties those that the branch dropped or emptied, whatever code created them. A table that was empty at a commit is asserted to be empty. Names of custom settings are also collected from `DO` blocks, dynamic SQL, defaults, constraints, policies and views.

Rejected: executing the file on a second branch at the same point, and comparing all rows. Generated values differ between the two, so the comparison would need the same exemptions that it is meant to check, and a closed branch has no rows to compare.

Failed attempt: noticing a commit's effect only at the connection's next statement. A second tester showed that a rolled-back insert in between hid the
truncation. The tables are now read just after each commit. A third tester found that one `DELETE` for each emptied table violated a foreign key between them, so they are one statement.

**Cost.** Each recorded statement reads `pg_settings` and `pg_locks` twice.

**Test.** `TestRecordLandsTheRowsOfItsBranch` and `TestRandomSessionsLandTheRowsOfTheirBranch` in `internal/generate/recording`.
