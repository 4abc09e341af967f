# An insert into an inheritance parent ended every server

**Found by** an independent model tester: the child had a unique column of its own.

**Cause.** The parent's definition listed the unique indexes of its children, as for partitions, and so columns that the parent lacks.

**Fix.** Only partitions contribute indexes. A write to an inheritance parent is opaque anyway, and a trace examines each written child by its own definition.

**Cost.** None.

**Test.** `TestInheritanceChildWithUniqueColumnOfItsOwn`.
