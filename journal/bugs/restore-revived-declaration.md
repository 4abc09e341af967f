# A restore revived the declaration of a replaced table or column

Found by reading the code.

**Symptom.** If a declared table or column was dropped or renamed and created again, and a dump was taken before the leader noticed, `pgland init` bound the declaration to the new object.

**Cause.** Only the leader recorded an expiry, and those objects have no digest.

**Fix.** The event trigger records it in the transaction of the DDL. A function or a trigger is revived only with an equal definition.

**Cost.** One query of the declarations for each DDL command. Renaming a declared table and renaming it back now always ends its declaration.

**Tests.** `TestRestoreDoesNotReviveTheDeclarationOfAReplacedObject` in internal/control/declaration.
