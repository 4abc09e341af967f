# Some dumps and restores failed after `init`

Found by an independent model tester.

**Symptom.** `pg_dump --role` with a role that cannot log in failed. So did the restore of one schema from a full dump, and that of a role's own table.

**Cause.** Only logins joined the dump role, and only its members could attach the trigger function. The restore of the triggers published the table before the dump's own `ALTER PUBLICATION`.

**Fix.** Any role can join. Anyone may attach `pgland.capture_row`, which does nothing outside a runner's session. The event trigger unpublishes a table before that command.

A second tester found that the member of a group with `BYPASSRLS` then inherited the dump role, though not the attribute. That attribute now counts only if each member that inherits has it too, or can become the group (`TestMemberThatRowSecurityRestrictsInheritsNoDumpRole`).

`pg_dump --schema-only` also failed for a role that cannot read every row, such as the owner of a table with `FORCE ROW LEVEL SECURITY`, because it locks pgland's tables. Every privilege that permits the lock also permits reading or writing. But pgland's triggers reject foreign writes anyway, so such a role now gets `INSERT` through a second group (`TestOwnerWithForcedRowSecurityDumpsTheSchema`). A second tester found that the gate and its tickets have no such trigger, and that `INSERT` permits a lock on the gate, so those get `SELECT`. The copies of a large change are left out, so that dump still fails while they exist.

**Cost.** One more test for each row that is captured singly.

**Test.** `TestRoleWithoutLoginCanStillDump`, `TestSchemaIsRestoredFromAFullDump` and `TestRoleRestoresItsOwnTable` in `internal/cluster/install`.
