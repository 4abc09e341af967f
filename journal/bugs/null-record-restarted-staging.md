# A trigger's lookup by `NEW` restarted the staging of a `DELETE`

**Found by** an independent model tester.

**Symptom.** A trigger branched on `TG_OP`, and looked up a row by `NEW` in the branch for updates. Each write of that table restarted a large `DELETE`, which was refused with `contention`.

**Cause.** The fix for stale lookups treats each field of a record that can be NULL as unknown, so any change of the table affected every key.

**Fix.** A query without subqueries whose `WHERE` requires an equality with a field of that record finds no row if the record is NULL. Its fields count as the row's again, unless a user-defined cast or comparison is not strict.

**Cost.** None. Other queries by such a record still restart the staging.

**Tests.** `TestLookupByANullRecordDoesNotRestartStaging` in internal/engine/shadow. `TestLookupByAFieldThatIsNotStoredIsNotStale` and `TestLookupByANullRecordWithAnEqualityThatIsNotStrictIsNotStale` cover its limits.
