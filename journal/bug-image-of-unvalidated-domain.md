# A check could not read a row that violates a NOT VALID domain

**Found by** an independent model tester: the repair of legacy values was refused with `sql_error`, because its check read `pgland_old`.

**Cause.** A captured row is text, and its cast to the table's row type evaluates each domain's constraints. An update of another column failed on `pgland_new` too.

**Fix.** The image of such a table is parsed field by field, with the base type and the same collation in place of that domain, of the domains over it, and of their arrays. A domain with an operator or an overloaded function keeps its type, because the base type would select other code.

No SQL makes a domain's value without its check. Hiding the constraint in `pg_constraint` for the cast would need the superuser, who could then run a constraint that a user adds meanwhile.

**Not done.** A violating value inside a composite type, or of a domain that keeps its type, is still an error.

**Cost.** These images are parsed in PL/pgSQL. Not measured.

**Tests.** `TestImagesHaveRowsThatViolateAnUnvalidatedDomain` and `TestImageKeepsAnUnvalidatedDomainThatOverloadsAFunction`.
