# A DO block that did not parse was not validated

**Found by** an independent model tester: `NOTIFY` landed from a block that assigns to a field of a `%ROWTYPE` variable.

**Cause.** The PL/pgSQL parser has no catalog and fails for such a block, which the validator then accepted.

**Fix.** The validator finds the statements of such a body by its tokens, and validates each one that is SQL.

**Cost.** None.

**Test.** `TestScriptWithoutAClearMeaningIsRejected`.
