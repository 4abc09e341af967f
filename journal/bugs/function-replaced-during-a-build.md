# A function that was replaced during a build wrote rows (partly open)

Found by reading the code.

**Symptom.** While a migration built an index, another session replaced a function that the index's function calls with a volatile one. The build inserted rows, and the step landed.

**Cause.** A concurrent build has no guards. Its code was proven harmless only before the scan.

**Fix.** The proof is repeated after the scan, and the step is refused with the function's name. The rows stay, because the build has committed them.

**Failed attempts.** None was built. A lock that excludes `CREATE FUNCTION` would block all such commands for the hours of a build. Rejecting every write of a step's session would also fail a cleanup whose `DROP INDEX CONCURRENTLY` fires an event trigger that logs it.

**Cost.** A few catalog queries for each scan.

**Test.** `TestFunctionThatIsReplacedDuringABuildWritesNoRow` in internal/engine/migration. It requires the refusal, and is skipped as an expected failure for the rows.
