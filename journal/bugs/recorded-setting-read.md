# A value read from a setting landed stale

Found by an independent model tester.

**Symptom.** A `DO` block returned a balance through `set_config`, and the client's write of it lost a customer's withdrawal.

**Cause.** `recordPortal` ignored `SHOW` and queries that scan no table.

**Fix.** `current_setting` and `SHOW` of a custom setting that a recorded statement has changed add an assertion of its value.

**Test.** `TestComputedValuesAreAsserted`.

**Cost and open cases.** A generated value that is read in this way causes `stale_read`. If another connection's statement is recorded between the two statements, the file restores the setting from a literal, and the assertion passes. bugs/recorded-setting-across-connections.md fixes that.
