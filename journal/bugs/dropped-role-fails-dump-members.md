# A concurrent DROP ROLE failed the update of the dump role

A test that shares its cluster with others found it.

**Symptom.** `pgland.update_dump_members`, which `init` and the servers call, failed with `syntax error at or near "65592"`.

**Cause.** A role was dropped between the query and the `GRANT`, so its `regrole` printed as a number.

**Fix.** The statement quotes the name, and a role that no longer exists is skipped.

**Cost.** None.

**Test.** `TestDumpMembersTolerateARoleThatWasJustDropped` in `internal/cluster/install`.
