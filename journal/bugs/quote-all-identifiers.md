# `quote_all_identifiers` broke the installation

Found by an independent model tester.

**Symptom.** With the setting on the database, `init` succeeded, but pgland's tables lacked their guards and grants, and an undo was refused.

**Cause.** `pgland.is_installed_object` compared a quoted schema name with unquoted ones, and functions stored a quoted `search_path`.

**Fix.** pgland's own sessions override this setting, `array_nulls`, `standard_conforming_strings` and `transform_null_equals`. Comparisons that can run in other sessions remove the quotes.

**Test.** `TestDatabaseSettingsDoNotChangeTheInstallationOrTheAuditTrail`.

**Cost.** Not measured.
