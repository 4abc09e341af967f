# A plain insert with NULL in a unique key was refused

Found by the differential test, with the seed 5100188.

**Symptom.** An insert that left a unique `citext` column `NULL` was refused with `overwrite` on an idle database, if another row had `NULL` there. So was one under an index on `lower(email)`.

**Cause.** `NULL` counted as a value under every inexact key, and the rehearsal did not record the keys of a plain insert.

**Fix.** `NULL` counts only under an expression, an exclusion or `NULLS NOT DISTINCT`. For those the rehearsal records its inserted keys even if the file does not read the table.

**Cost.** Unmeasured: the rehearsal hashes those keys.

**Test.** `TestCases/keys_without_case`.
