# `init` skipped the tables of a swapped schema

Found by an independent model tester.

**Symptom.** If two schemas were swapped by renaming during `init`, it succeeded and left the live one unenrolled.

**Cause.** `alterTables` skipped each name that it had attempted, and listed the tables again only after a missing name.

**Fix.** It identifies a table by OID and name, and repeats the listing until it has no new row. The OID alone would not help if both names still exist.

**Tests.** `TestInstallEnrolsTheTablesOfSwappedSchemas`.

**Cost.** One more listing in each step that alters tables.
