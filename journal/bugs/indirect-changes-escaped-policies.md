# Changes of functions and types escaped requirements and declarations

Found by an independent model tester, and by reading the code.

**Symptom.** A migration replaced a function that the ledger's trigger calls, exchanged the labels of an enum under a domain, or referenced the ledger, without its approvers. A declaration survived `CREATE OR REPLACE TRIGGER` and the replacement of a called function.

**Cause.** Both compared only the object's own definition.

**Fix.** `list_dependent_tables` follows `pg_depend`, and the words of function bodies, from each changed function, type and view to tables. A declaration's digest covers the trigger and the functions that its words name. An upgrade converts the digests that are still valid. The analyzer was not used, because it needs a statement, and the database must evaluate declarations itself.

**Cost.** A word that is also a function's name, in any schema, makes a policy apply or a declaration expire without need. A table with `EXECUTE` in its trigger is affected by every replaced function. With 600 functions of 2 kB on busy cores, the search took 0.1 s for a statement, and 0.5 to 0.8 s if it reached all 300 tables. A first version, which split words by `translate` and scanned all bodies for each dependent, took 1 s and 5 s. A digest with one called function takes 0.5 to 1 ms instead of 0.02, so the callers inside a fence now select their own declaration.

**Tests.** `TestRequirementCoversAMigrationThatAffectsItsTableIndirectly` in test, `TestDeclarationExpiresWithItsTriggerOrACalledFunction` and `TestUpgradeKeepsADeclarationWithAnEarlierDigest` in internal/control/declaration.
