# Declarations

## Problem

Five rules need a fact that only an administrator knows, such as that a column may be overwritten. A declaration waives a check, so it must not pass to another object, and it must survive a dump.

| Identity of the object | Result |
| --- | --- |
| Its name | A table that is dropped and created again inherits the declaration. |
| A `regclass` or `regprocedure` column | `pg_upgrade` rejects `regprocedure`, and a restore that omits the table fails on the row. |
| A comment or a security label | The object's owner can write a comment, and a label needs a C provider. |
| OID, name and a digest of a function's definition (chosen) | A restore changes OIDs, so `init` binds them again by name. |

Binding by name would revive a declaration whose object was replaced before the dump. The leader therefore records each expiry within a second. An event trigger would do that at once, but would write inside customers' DDL and inside the restore itself. If no server ran between the replacement and the dump, the declaration is revived, and the audit trail shows that.
