# pg_upgrade failed before a job's cleanup

An independent model tester found it.

**Symptom.** The servers were stopped right after a `shadow` landing's verdict. `pg_upgrade --check` passed, and `pg_upgrade` failed on the name of a TOAST index.

**Cause.** Staging renamed the live table's TOAST table, and only `drop_job` assigned the names that PostgreSQL expects. The swap also renamed the gate's index without its constraint, on which `pg_upgrade` failed next.

**Fix.** Staging renames nothing. `begin_swap` exchanges the TOAST names and renames the constraint, in the swap's transaction and before its locks.

**Cost.** Three catalog updates before the fence. The time is not measured.

**Test.** `TestToastTablesKeepTheNamesOfTheirTables` in `internal/engine/shadow`.
