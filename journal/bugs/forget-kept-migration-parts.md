# forget kept the files of a migration's parts, and stopped at an unreadable erasure

Found by an independent model tester, and by reading the code.

**Symptom.** `pgland show --source PART` printed the literals after `forget`. An erasure that could not be decrypted blocked all later ones.

**Cause.** `Forget` cleared one file, and first decrypted the proposal. `ForgetErasures` returned at the first error.

**Fix.** It clears the files of all parts, and an upgrade clears those of forgotten migrations. The removal decrypts nothing, and continues after an error.

**Cost.** None.

**Tests.** `TestForgetRemovesTheFilesOfAMigrationsParts` and `TestUnreadableErasureDoesNotBlockTheOthers` in test.
