# A rename, a drop or a translated message revealed an error's row after a `REVOKE`

Found by an independent model tester.

**Symptom.** A refusal quoted a revoked table's row again once that table was renamed or dropped. A foreign key's value stayed visible under an `lc_messages` without double quotes.

**Cause.** An error has only names, and the API resolved them at each read. A name without a table counted as the proposal's own table, and a referenced table was searched in double quotes.

**Fix.** The names are resolved once, on the branch for a rehearsal's error and otherwise on the primary, and the verdict stores the OIDs in `error_tables`. No migration is needed. Earlier verdicts and restored dumps use names, and a name without a table or a constraint hides the detail. Identifiers are matched without their quotation marks.

The same mistake was in the busiest keys of a plan's risk, and in two errors of shadow tables that name no table. Those errors now need the privilege on every written table.

**Failed attempt.** Matching the referenced table's present name missed an earlier verdict whose table was renamed. A third quoted name in the message now counts too.

**Tests.** `TestRevokeHidesTheRowOfARenamedOrDroppedTable`, `TestErrorDetailWithoutValidOIDsFollowsTheTableName`, `TestReferencedKeyStaysHiddenWithoutItsConstraintOrTable`, `TestRevokeHidesTheDetailOfTranslatedAndStagedErrors` and `TestKeysAndValuesOfRefusalsFollowCurrentPrivileges`. The last two store their messages directly; the tests' PostgreSQL has no translations.

**Cost.** One scan of `pg_class` when such a refusal is stored, or at each read of an earlier one. Not measured. An earlier verdict loses the detail about a permanent table that the proposal itself created.
