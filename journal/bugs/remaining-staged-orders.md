# Three orders of writes still differ under `shadow`

Found by an independent model tester, after [the previous fix](staging-reorders-consequences.md). **They are open, and no fix was tried yet.** Each fails before that fix too.

| Symptom | Cause | Proposed fix |
| --- | --- | --- |
| Two additions of `amount * 1.005` give 24.13 instead of 24.12. An overdraft passes a generated column's domain. | `isAddition` ignores the column's scale, and `listBoundedColumns` such domains. | Decline different calls for one row if an addend can have a greater scale. Count the domain as a `CHECK`. |
| A cascade hides that `SET NULL` violates a `CHECK`. | `commutesWithKey` tests only triggers. | Decline if a constraint reads a cleared column. |
| A trigger inserts a child before its parent, and lands. | The keys of a trigger's inserts are checked after all of them. | Decline an insert that precedes one into the table that it references. |

**Tests.** The scripts in `test/openbugs/order`.
