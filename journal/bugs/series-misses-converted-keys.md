# A series missed keys that a rewrite had changed

**Found by** an independent model tester. `ALTER COLUMN account_id TYPE int USING ...` gave joined rows other parents between two parts. The same held for the batch table's key.

**Cause.** The column's type stayed the same, and the change feed has no rows for a rewrite.

**Fix.** After a schema change of a listed table no part commits until the leader has verified it again. The series stops if both the table's files and the catalog rows of its key's columns differ from those at its start.

**Failed attempts.** None.

**Cost.** Each such command makes the leader read the joined tables again. A series also stops if, for example, its key gets a default and its table is then rewritten by `VACUUM FULL`.

**Test.** `TestConversionOfAKeyStopsTheSeries` in internal/engine/series.
