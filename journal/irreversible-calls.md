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

Only a proposal with SQL that the analysis has not seen needs the stubs, or one whose analysis a schema change has outdated. Such landings update the same catalog rows, so they run one at a time. An administrator's `GRANT` on one of these functions can meet such a landing and fail with "tuple concurrently updated".

Renaming stops calls by name. Views, defaults and SQL-standard bodies hold the OID, so the original also loses its privileges, and a `SECURITY DEFINER` function with such a body gets a stub too. The privilege error, unlike the stub's, can be caught: the call then has no effect, and the proposal continues.
