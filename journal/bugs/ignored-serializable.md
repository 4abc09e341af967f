# Ignoring SERIALIZABLE permitted a write skew

**Found by** an independent model tester: a proposal and an open serializable transaction both committed, where psql makes one fail.

**Cause.** A landing runs in READ COMMITTED, and so takes no part in PostgreSQL's conflict detection. The gate orders it only after committed transactions.

**Fix.** A file that selects SERIALIZABLE is rejected, with the remedy of `LOCK` or `FOR UPDATE`. An execution is also refused if the level is the default of the role, the database or the server, unless the file selects another one. A role's setting is no remedy, because the application can share that role.

**Not done.** A landing cannot honour the level, because it must see the commits up to its fence.

**Cost.** Such files were accepted before. Under such a default every file needs one more line, including an undo and a recorded file. A branch need not have the server's setting, so that refusal can come as late as the landing. Each login reads the configuration files once more.

**Test.** `TestScriptWithoutAClearMeaningIsRejected`, `TestSerializableDefaultRequiresAnotherLevelInTheFile` and `TestSerializableDefaultOfTheServerIsDetected`. No test sets the level on the server's command line.
