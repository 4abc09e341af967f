# A check could not read a row that violates a NOT VALID domain

**Found by** an independent model tester: the repair of legacy values was refused with `sql_error`, because its check read `pgland_old`.

**Cause.** A captured row is text, and its cast to the table's row type evaluates each domain's constraints. An update of another column failed on `pgland_new` too.

**Fix.** The rehearsal tests whether the cast fails for the rows that it has written. Only then is the table's image parsed field by field, with the base type and the same collation in place of that domain, of the domains over it, and of their arrays. A domain with an operator or an overloaded function keeps its type, because the base type would select other code.

A first version did that for every table with such a domain. An independent model tester found that it broke comparisons of whole rows and of arrays, and that it ran a user's cast from `text`, which changed an enum's value. A table with such a cast now keeps its types.

No SQL makes a domain's value without its check. Hiding the constraint in `pg_constraint` for the cast would need the superuser, who could then run a constraint that a user adds meanwhile.

**Not done.** A violating value inside a composite type, or of a domain that keeps its type, is still an error. So is one that only the landing writes. `TestImageHasEveryRowThatViolatesAnUnvalidatedDomain` is the expected failure.

**Cost.** These images are parsed in PL/pgSQL. Not measured.

**Tests.** `TestImagesHaveRowsThatViolateAnUnvalidatedDomain`, `TestImageKeepsItsTypesIfItsRowsSatisfyAnUnvalidatedDomain` and `TestImageKeepsAnUnvalidatedDomainThatOverloadsAFunction`.
