# A function that was replaced during a build wrote rows

**Found by** reading the code.

**Symptom.** While a migration built an index, another session replaced a function that the index's function calls with a volatile one. The build inserted rows.

**Cause.** A concurrent build has no guards. Its code was proven harmless only before the scan.

**Fix.** Before its proof, a scan that reaches the application's code takes a shared advisory lock for each name in that code, and waits for the open transactions that have defined a function.
The event trigger of a command that defines a function, a view or a policy with such a name terminates the scan before that command commits. The step then repeats the proof.
Another migration's step fails its attempt instead, because its guards disable `pg_terminate_backend`.

**Failed attempts.** The first fix repeated the proof after the scan, which refused the step but left the rows. It stays, for commands without event triggers. These were not built:

- A lock that excludes `CREATE FUNCTION` would block all such commands for the hours of a build.
- The later transactions of a build can be read-only, but that also fails the application's event triggers at its end, and allows `pg_notify` and `dblink`.

**Cost.** Such a command restarts the build, even if it is harmless. An open transaction with `CREATE FUNCTION` delays the start of such a scan. A view or a policy whose transaction was already open at that start is found only afterwards. The time was not measured.

**Tests.** `TestFunctionThatIsReplacedDuringABuildWritesNoRow` and `TestBuildSurvivesHarmlessReplacementsOfFunctions` in internal/engine/migration.
