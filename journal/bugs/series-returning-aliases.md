# A series dropped the aliases of RETURNING

**Found by** an independent model tester.

**Symptom.** `RETURNING WITH (OLD AS o, NEW AS n)` was refused with "pgland's rewrite of the change failed".

**Cause.** The parser has PostgreSQL 17's grammar and blanks the clause, so the deparsed statement lacked it.

**Fix.** `restoreReturningAliases` copies each clause to the corresponding `RETURNING` token. If the counts of those tokens differ, as with an unquoted column label `returning`, the file is refused.

**Test.** `TestPartsKeepTheAliasesOfReturning`.

**Cost.** One more scan of each restricted statement.
