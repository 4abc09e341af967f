# A snapshot that is exported by the fast-path call escapes the guard

Found by reading the tests. It is open.

**Symptom.** A session imports a snapshot from before a swap, runs a cached plan, and sees half of the landing.

**Cause.** The protocol's fast-path call finds the built-in `pg_export_snapshot` by its OID, and never runs the wrapper in `pg_proc`. Neither an import nor a cached plan evaluates the guard.

**Failed attempt.** On PostgreSQL 18.6, the built-in function was renamed and lost `EXECUTE`, and a wrapper with a new OID took its name.

| Case | Result |
| --- | --- |
| An ordinary role calls the original OID by the fast path | Denied, as intended |
| A superuser does | The snapshot is exported. |
| An ordinary role reads an earlier view that calls the function | `42501`, for as long as any guard is attached |
| A view that calls the function is created meanwhile | The cleanup cannot drop the wrapper (`2BP01`), so the catalog stays altered. |

With `proretset`, the fast path also rejects a superuser. The planner inlines no such function, so earlier views would then export without the guard, and the cleanup has the same obstacle.
Discarding cached plans while any older snapshot exists more than halves the throughput of prepared statements.

**Test.** `TestSnapshotExportedByFastPathShowsOneState` in internal/engine/shadow, an expected failure.
