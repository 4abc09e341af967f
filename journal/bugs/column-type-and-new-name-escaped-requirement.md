# A column's enum, or a new view, changed a trigger without its table's approvers

**Found by** an independent model tester.

**Cause.** The search for affected tables ended at a table with a column of the changed type, and ignored composite types in function bodies. Only new functions counted as able to take over a name.

**Fix.** Code that names such a table, or depends on that column, uses the type. The names of new relations and types count too.

**Cost.** A migration needs a table's approvers if it creates a relation whose name is any word of that table's code, or changes an enum of any table that this code names.

**Tests.** `TestRequirementCoversAMigrationThatAffectsItsTableIndirectly`.
