# `init` misread role names in other encodings

Found by the developers, while fixing the encoding of stored text.

**Symptom.** In a LATIN1 database, `init` took the UTF-8 bytes of a role's name for LATIN1, and so looked for another role.

**Cause.** The connection had no `client_encoding`.

**Fix.** The installation's transaction uses UTF-8. The steps for users' tables keep the database's encoding, because their names need not have a UTF-8 form. PostgreSQL does not convert a login's name, so servers could not log in for such a role, and `init` refuses it with that cause.

**Cost.** None.

**Test.** `TestInstallReadsRoleNamesAsUTF8` in `internal/cluster/install`.
