# A translated script differed from psql

Found by independent model testers.

**Symptom.** `:ROW_COUNT` was stored as text, a repeating `\g` ran once, a data file that ends in a backslash or in `\.` gave other rows, `COPY` into a view fired its rule, and a removed `pg_sleep` changed `FOUND`.

**Cause.** Each translation was applied without testing that it means the same.

**Fix.** The first four are errors. The sleep is replaced by `PERFORM 1`.

A first fix let `\echo :ROW_COUNT` discard the rest of its line, such as a `\q`, which a second tester found. That line is now rejected.

Not fixed: `current_query()` in a trigger still shows the `INSERT` that stands for a `COPY`.

**Cost.** None.

**Test.** `TestScriptThatPsqlWouldRunDifferentlyIsRejected` and `TestDataFileWithAnAmbiguousEndIsRejected` in `internal/proposal`, and `TestCopyIntoAViewWithARuleIsRefused` in `internal/proposal/scripttest`.
