# Under the mirror, effects named identifiers that did not land

Found by an independent model tester.

**Symptom.** 39 to 121 of 5,000 webhooks named another account's ledger row.

**Cause.** A repair under the mirror replaced its inserted rows by the mirror's, but a temporary table kept the repair's own identifiers. The replacement also fired the table's `INSERT` triggers a second time, which changed effects too.

**Fix.** The mirror's rows are adopted only if no earlier step keeps a generated value, and no inserted row has a trigger. Otherwise all columns are compared, and the fence replaces the rows that differ.

**Cost.** For such a change, the fence repairs every key that customers wrote under the mirror. Not measured.

**Tests.** `TestEffectsNameTheLandedRowsUnderTheMirror` in internal/engine/shadow.
