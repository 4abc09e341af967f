# Online forms failed writes and files that their statements accept

Found by an independent model tester.

**Symptom.** A violated check was added under `FORCE ROW LEVEL SECURITY`. `SET NOT NULL` rejected composite values with a NULL field. The builds of a deferrable key and of a duplicate unique index failed valid writes. A step's lock stalled `remote_apply` commits. Valid files were refused for lost parentheses, a materialized view's index, a qualified column and a named `SET CONSTRAINTS`. A table after a dump's header was not enrolled.

**Cause.** Each online form assumed that it equals its statement in every state, which the rehearsal verifies only for the final one.

**Fix.** The search for violations reads through a temporary view that ignores policies. The check is `IS DISTINCT FROM NULL`. Both kinds of unique build are refused. A step waits for standbys' readers as a swap does. Nested operations get parentheses, only tables are locked, and an unused `SET CONSTRAINTS` is omitted.

**Cost.** Not measured. Under `remote_apply`, each fence on a table waits at least two seconds while a standby has customers.

**Tests.** `TestProbeIgnoresRowSecurity`, `TestBuildThatWouldFailValidWritesIsRefused`, `TestStepsAcceptWhatTheirStatementsDo`, `TestStepWaitsForStandbyReaders` and `TestTableAfterADumpHeaderIsEnrolled` in internal/engine/migration.
