# A recorded write with the clock replaced an unasserted column

Found by an independent model tester.

**Symptom.** `SET expires_at = now() + interval '30 days'` and `SET settings = jsonb_build_object(..., now())` erased a customer's value under `--unasserted`, without `--literal`.

**Cause.** Any call or operator that contained the clock counted as relative to the old value.

**Fix.** Only the unchanged clock is exempt, in a column that the overwrite rule takes for a modification time.

**Cost.** `SET paid_at = now()` needs `--literal` if the session read `paid_at` without an assertion.

**Test.** Three cases of `TestOverwriteOfAnUnassertedColumnIsFoundUnderEveryName` failed first.

The tester found two more writes without `--literal`: an insert after `DELETE ... RETURNING *`, whose own result added the unasserted column after its deletes were noted, and an update of a renaming view that named the table in a subquery.
Deletes are now noted after the result too, and only a statement's targets count as naming the table. Both cases failed first.
