# A trigger or a default read a new column before its backfill

Found by an independent model tester.

**Symptom.** A block landed, and writes between its parts read the unfilled column. A trigger's `WHEN` clause charged fees to exempt accounts, `IF NEW.bonus_state IS NULL` paid a bonus to excluded accounts, and a default of `max(number) + 1` repeated invoice numbers.

**Cause.** `Block.isReadByCode` searched only function bodies for the column's name, exempted every test for `NULL`, and did not examine defaults.

**Fix.** The search includes defaults' functions, `WHEN` clauses, trigger arguments, views, and the triggers of tables that the code names. A whole row, the column's table, dynamic SQL and a trigger function without source count as reads. A test for `NULL` is exempt only in an `INSERT` trigger whose branch assigns just that column. The search does not follow operators, casts or domains' defaults to their functions.

**Failed attempts.** None.

**Cost.** Not measured. More blocks need a `COMMIT` before their backfill.

**Tests.** `TestBlockIsRefusedIfAWriteCanReadAColumnBeforeItsBackfill` in internal/engine/migration.
