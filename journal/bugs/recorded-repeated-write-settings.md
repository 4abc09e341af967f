# Rolled-back writes were repeated under another statement's settings

Found by an independent model tester.

**Symptom.** A dry run with `SET LOCAL` between its writes was refused with `stale_read` on unchanged data.

**Cause.** The assertion's `DO` block ran all writes under the settings of the read. The block for a failed statement had the same mistake.

**Fix.** Both blocks give each statement its own settings. The subtransaction's rollback restores them.

**Test.** The cases `settings` and `settings before a failure` of `TestRolledBackDryRunLands`.

**Cost.** One `set_config` for each change.
