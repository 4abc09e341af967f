# A check read the row image of another schema's table

**Found by** an independent model tester: a negative balance landed, because the check saw the empty image of `public.accounts` while the file wrote `tenant.accounts`.

**Cause.** Only the rehearsal compared image names with the written tables, and it had written no row.

**Fix.** The landing compares them too. A file that sets its search path may not write both tables of a short name either.

**Cost.** Such a file must name the image's schema.

**Test.** `TestImageNameMustNotDependOnTheFilesSearchPath`.
