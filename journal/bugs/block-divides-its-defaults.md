# A block's defaults landed in separate fences

**Found by** the generated migrations, in 3 of 800 new seeds.

**Symptom.** `DROP DEFAULT`, a write to `schema_migrations` and `SET DEFAULT` in one block landed as three parts, and a customer's insert between them stored `NULL`. In another block, an insert got a new column's default beside another column's old one.

**Cause.** A default was compared only with data statements on its own table, and a write to a table of versions was not recorded at all. A `SET` and a data change of another table divided the fence in the same way. The default of a new column counted as an addition that no write observes.

**Fix.** After a separator, a default for an existing column is refused if an earlier part has changed a default or code. So is code after such a default. A temporary default, as Django writes it, does not count. A new column's default commits with the other statements that change a write's result.

**Failed attempts.** None.

**Cost.** Such a block needs `COMMIT`, or another order. No file of the corpus is affected.

**Tests.** `TestBlockWithAHarmfulGapIsRefused` and `TestDefaultOfANewColumnSharesTheFenceOfOtherDefaults` in internal/engine/migration.

Two more seeds showed the old body of a trigger function writing a table that its block had replaced. PostgreSQL alone does that for a call that spans the commit, as `TestCallSpansTheReplacementOfItsTable` shows, so the reference now accepts it.
