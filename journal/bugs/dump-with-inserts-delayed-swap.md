# `pg_dump --inserts` of another table delayed a swap

**Found by** an independent model tester.

**Symptom.** The swap waited for the whole dump.

**Cause.** `find_starting_dump` took only `COPY` as proof that a dump has locked its tables. With `--inserts`, it reads through a cursor.

**Fix.** The commands of that cursor count too. It costs nothing.

**Test.** `TestDumpOfAnotherTableWithInsertsDoesNotDelayTheSwap` in internal/engine/shadow.
