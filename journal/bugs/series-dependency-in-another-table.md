# A series passed its rehearsal although another table's constraint would stop it

**Found by** reading the code. A test then showed four cases: a foreign key within another table, one from it to another row of the batch table, a unique key of a table that the role reads by column, and an index of one partition.

**Cause.** The captured writes were examined only for the batch table's own constraints, and the search by index only for indexes of a readable root table.

**Fix.** The writes of every table whose rows have the key are examined. The search includes the indexes of single partitions, with their bounds as a predicate.

**Failed attempts.** None.

**Cost.** The rehearsal keeps the values of such foreign keys in memory, except those that join equal keys. That was not measured. With a key of text, any such dependency between two keys is refused.

**Test.** `TestRehearsalFindsADependencyInAnotherTableOrAPartition` in internal/engine/series.

## Tables without the key, and columns that the role can read

Reading the code found two more cases. A table from which the file deletes through a third one was not examined. Its join columns now stand for the key, and since their order is unknown, a dependency between two of its rows with different ones is refused. The first fix also refused each dependency on another table, and so the purge of a tenant whose items reference it, as an independent model tester found. Those stay unexamined.
That also refuses a valid file whose two rows belong to one key through different rows of the third table. The search by index needed `SELECT` on the whole table, and now tries each index by itself.
Under row security it still cannot run. Refusing each change of an indexed column there would refuse every soft delete, and was not built.

The tests are `TestRehearsalFindsADependencyInATableWithoutTheKey` and `TestRehearsalFindsAnIndexConflictInATableThatItReadsByColumn`.
