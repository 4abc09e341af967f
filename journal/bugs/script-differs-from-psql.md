# A translated script differed from psql

Found by independent model testers.

**Symptom.** `:ROW_COUNT` was stored as text, a repeating `\g` ran once, a data file that ends in a backslash or in `\.` gave other rows, `COPY` into a view fired its rule, and a removed `pg_sleep` changed `FOUND`.

**Cause.** Each translation was applied without testing that it means the same.

**Fix.** The first four are errors. The sleep is replaced by `PERFORM 1`.

A first fix let `\echo :ROW_COUNT` discard the rest of its line, such as a `\q`, which a second tester found. That line is now rejected.

An audit trigger that stores `current_query()` got the whole data file in each row, 93 MB for 1,500 rows. The data of a permanent table's `COPY` now always
passes through a temporary table. The text is still that of an `INSERT`: only a real `COPY` sets it, and that would wait for the server while it holds row locks.

**Cost.** A small `COPY` takes two more statements. Their time was not measured.

**Test.** `TestScriptThatPsqlWouldRunDifferentlyIsRejected` and `TestDataFileWithAnAmbiguousEndIsRejected` in `internal/sql/proposal`, and `TestCopyIntoAViewWithARuleIsRefused` and `TestTriggerOfCopySeesNoDataInCurrentQuery` in `internal/sql/proposal/scripttest`.
