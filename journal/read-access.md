# Error texts after a REVOKE

## Problem

An error can quote any value that its role could read. Several fixes traced a text to its tables, by the error's fields, the names in its message and the footprint. They still missed a changed policy, and a `RAISE` that imitates a constraint violation.

| Option | Result |
| --- | --- |
| Authorize only at the execution | A `REVOKE` hides nothing until the values expire. |
| Store one hash of the role's access | Every `GRANT` and new table hides all earlier errors. |
| Store the list of readable objects, and hide the texts once one is lost (chosen) | Proposals share equal lists. A report with such a text costs one scan of the catalog. |

Two refinements keep errors readable:

- A dropped table counts only if the footprint has it, or is unknown. Otherwise a job that creates and drops tables would hide each error within seconds. Ignoring all drops would show a text again after `REVOKE` and `DROP`.
- The error of a rehearsal is compared only with the access on its own branch. Otherwise the `permission denied` that a `REVOKE` causes would be hidden by that `REVOKE`.

Policies are compared by their node trees, because `pg_get_expr` waits for a lock on the table. The time of the scan was not measured.
