# An error that names no table kept its value after a `REVOKE`

Found by an independent model tester.

**Symptom.** A failed cast, a `RAISE`, and the reason why `shadow` was not used still quoted a value of a revoked table.

**Cause.** The filter needed the error's table.

**Fix.** The verdict stores what the role could read of the proposal's tables and views, and the error is hidden once it can read less. The relations come from the analysis for a rehearsal's error, and from the rehearsals' reports for a landing's. An error that ruled out a plan needs the privilege on every table that the rehearsal read or wrote.

**Rejected.** Requiring that for all errors. An author with row security, column privileges or only a view would never see an error.

**Tests.** `TestRevokeHidesAnErrorThatNamesNoTable`, and `TestRevokeHidesTheErrorThatRuledOutShadow`, which stores its messages directly.

**Cost and open cases.** Up to two queries when such a refusal is stored or read, not measured, and up to 1,000 relations in `error_tables`. Errors that an earlier version stored stay visible, and so does one from a table that only the landing read. A changed policy hides neither an error nor the key bounds of a series: `TestChangedPolicyHidesTheLandedKeysOfASeries` is an expected failure.
