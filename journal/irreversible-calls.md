# Calls that no rollback undoes

`setval` or `dblink` in dynamic SQL ran on the primary, also in attempts that were rolled back.

| Option | Result |
| --- | --- |
| Revoke `EXECUTE` | Customers use the same role. |
| `track_functions` | Counts no built-in function, and only after the call. |
| Stubs earlier in the search path | A qualified name avoids them, and `current_schema()` changes. |
| Stubs in `pg_proc`, inside the landing | The catalog change would have to be undone by another one before each commit. |
| **Stubs in `pg_proc`, inside the rehearsal** | It always rolls back, and every proposal is rehearsed first. |

The rehearsal sees only the branches that it takes, so the strings of code that uses `EXECUTE` are searched too.
