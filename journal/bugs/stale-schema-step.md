# A schema step landed on another schema than was rehearsed

Found by an independent model tester.

**Symptom.** A rehearsed widening rounded values after another change of type. A detached partition got a cascading foreign key. `DROP TRIGGER IF EXISTS`, rehearsed before the trigger existed, dropped it without the table's approvers.

**Cause.** Stored steps were never compared with the primary's catalog.

**Fix.** A step stores digests of the objects that it names, and compares them under its tables' locks. A difference refuses it with `drift`. So does a step of an earlier release, which has no digests.

**Cost.** Not measured. A migration must be submitted again after DDL on an object that it names.

**Tests.** dependencies_test.go in internal/engine/migration.
