# Dropping a type disarmed the guard

**Found by** a model that read the guard, and confirmed by a test.

After a swap, a migration dropped a column and its type. A REPEATABLE READ transaction from before the swap then read the swapped table without an error.

The guard recognized a swap by the new name of the copy, which has the replaced rows. `DROP TYPE` removes a job's tables that use the type, so that it does not fail. The guard then took the table for one that had not been swapped. So did the trigger that calls the mirror.

**Fix.** The swap also renames the index of the job's gate, which depends on no customer's object, and both test that name.

**Test.** `TestGuardOutlastsTheReplacedTable`.

**Cost.** One more row of `pg_class` is updated in the fence. It is not measured.
