# An unchanged TOAST value hid a row that began to match

Found by an independent model tester.

**Symptom.** A `DO` block updated the rows that satisfied a JSON condition and a comparison with a variable. A customer made a row with a large JSON value match before the commit, and the landing omitted it.

**Cause.** The seal ignored an update of an unrecorded row whose residual columns were unchanged TOAST values, because the row must have failed the residual. After a failed probe, the baseline of an update's target is empty, so no row was recorded.

**Fix.** A baseline says whether it has every row that satisfied the residual. Only a completed probe without another filter sets that, and the seal needs it for the shortcut.

**Cost.** On a table of over 150,000 rows, an early update without a view now conflicts with each customer's update of a row whose tested value is out of line. It was not measured.

**Tests.** `TestUpdateBesideAnUnchangedToastValueConflictsAfterAFailedProbe` in internal/engine/seal.
