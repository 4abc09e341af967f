# Withdrawn inserts reached subscribers, or could not be deleted

Found by an independent model tester.

**Symptom.** A subscriber with `publish = 'insert'` kept hundreds of ledger rows that the primary never showed. Attempts failed for good on a published table without a key, and on a table whose owner had revoked its own `DELETE`.

**Cause.** The landing inserts rows before its fence, and deletes the outdated ones as the table's owner.

**Fix.** No row is deleted from a published table. Up to 500 rows are inserted inside the fence. With more, an outdated row fails the attempt, and the fourth declines the change. A row that is otherwise unchanged keeps its generated defaults, now also beside an audit trigger's rows. If the owner lacks a privilege, the deletion goes through a temporary view of the superuser, and still runs as the owner.

**Cost.** A change that inserts over 500 rows into a published table is not swapped while customers keep changing their values, or their sources if a trigger inserts them or a statement reads their identifiers. The share was not measured.

**Tests.** `TestPublishedTableGetsNoRowThatIsWithdrawn`, `TestPublishedRowsThatKeepChangingAreDeclined` and `TestOutdatedInsertIsWithdrawnFromAnAppendOnlyTable` in internal/engine/shadow.
