# A restore expired the declaration of an unchanged trigger

Found by an independent model tester.

**Symptom.** After `pg_restore`, the declaration of a trigger with `WHEN (NEW.status IN (...))` on a `varchar` column had expired.

**Cause.** The digest covers printed SQL, which changes when PostgreSQL parses its own output.

**Fix.** A declaration has a second digest, of the definitions as they are printed after being created again in a subtransaction that rolls back. The trigger goes on a temporary table, so no writer waits. Computing a new digest at the adoption was rejected, because it would accept a change between the restore and `pgland init`. An object with a constant of a composite type, a range or an array of domains is not created again, because its input could run a domain's check as the administrator. Nor is a condition that passes a whole row to a function. A restore can still expire those, which is safe.

**Cost.** A temporary table for each `pgland declare` of a trigger with a condition. Not measured.

**Tests.** `TestRestoreKeepsADeclarationWhoseTextItChanges` in internal/control/declaration.
