# Calls that no rollback undoes

`setval` or `dblink` in dynamic SQL ran on the primary, also in attempts that were rolled back.

| Option | Result |
| --- | --- |
| Revoke `EXECUTE` | Customers use the same role. |
| `track_functions` | Counts no built-in function, and only after the call. |
| Stubs earlier in the search path | A qualified name avoids them, and `current_schema()` changes. |
| Stubs in `pg_proc`, inside the rehearsal only | The first choice, and wrong. A command that was read from a table after the rehearsal reset a sequence, and the refusal did not undo that. |
| Insert overloads that make every call ambiguous | Landings would not wait for each other. But `EXCEPTION WHEN OTHERS` hides the error, and views call by OID. Not built. |
| **Stubs in `pg_proc`, inside the rehearsal and the landing** | Chosen. The verdict's function restores the catalog before the commit. |

Only a proposal with SQL that the analysis has not seen needs the stubs, or one whose analysis a schema change has outdated. Such landings update the same catalog rows, so they run one at a time. An administrator's `GRANT` on one of these functions met such a landing and failed with "tuple concurrently updated". The event trigger now makes it wait on an advisory lock first, which the watchdog limits. Applications run `CREATE OR REPLACE FUNCTION` often, so it takes a second lock, which only a landing that changes a user's function holds.

Renaming stops calls by name. Views, defaults and SQL-standard bodies hold the OID, so the original also loses its privileges, and a `SECURITY DEFINER` function with such a body gets a stub too. That left two faults: `EXCEPTION WHEN OTHERS` caught the privilege error, and a superuser's function could call `setval` through a view.

The planner calls `prosupport` for every call, of a built-in function too, and checks no privilege. The original therefore gets a support function that raises the error. Turning it into an inlinable SQL function would also work, but inlining needs `EXECUTE`, so a call that was not inlined would run.

PL/pgSQL can catch any error by name, and `TRUNCATE` and DDL had the same fault. Each of these errors now first scans an empty table. No rollback resets a session's scan count, and the audit compares it.
