# A removed declaration still applied to a landing that was being staged

**Found by** an independent model tester. After `declare --remove overwrite`, the swap replaced a value that a customer wrote later. After the removal of `no-incremental-readers`, a new consumer missed 499,900 of 500,000 rows.

**Cause.** A job reads the declarations once, and only the kinds `pure` and `gradual-updates` were verified again.

**Fix.** The removal of any declaration of a table, column, trigger or function is a schema change of that object, which every landing verifies when it commits.

**Cost.** Open proposals on that object are rehearsed again, and their staging restarts.

**Test.** `TestRemovalChangesTheVersionOfItsObject`.
