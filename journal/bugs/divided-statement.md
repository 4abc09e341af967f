# A divided statement differed from the whole one

**Found by** an independent model tester: a row got 1 instead of 10 after one recent customer write, and a statement landed two batch identifiers instead of one.

**Cause.** The test for divisibility compared a statement's own uses with nested ones, but not nested ones with each other. A `STABLE` function of a later part therefore saw what an `AFTER` trigger of an earlier part had written. Also, a function in the `FROM` clause beside a writing common table expression ran once for each part.

**Fix.** Each use has a timing: the pass over the rows in which it runs. A write may affect another use only within one pass, where a division just changes the order of the rows. A follower is divided only if it has one `FROM` item and no aggregate of any syntax.

**Cost.** Statements run whole if two passes meet in one table: for example cascades that reach it at two depths, or a `VOLATILE` function that updates it.

**Test.** `TestDivisibilityDependsOnTheTimingOfInvokedCode` and `TestTreeProperties`.
