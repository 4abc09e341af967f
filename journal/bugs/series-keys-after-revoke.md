# A series showed its key bounds after a `REVOKE`

Found by an independent model tester.

**Symptom.** `landed_keys` of a stopped series still had a key of a revoked table. So had the refusal's message and hint, the progress text, also in lists, and the file of each part.

**Cause.** The filter for present privileges did not cover them.

**Fix.** The API takes the table's OID and the key's columns from the stored key range, and removes all of these unless the role can still read those columns.

**Rejected.** The rule for samples requires all rows and columns. It would hide the bounds from an author who always had row security or column privileges, and who needs them to continue without writing rows twice. The first range therefore records whether row security applied. A later change of the policies does not hide the bounds.

**Tests.** `TestRevokeHidesTheLandedKeysOfASeries`, `TestRevokeHidesTheKeysInTheProgressOfASeries` and `TestSeriesUnderRowSecurityShowsItsLandedKeysUntilARevoke`.

**Cost.** Two queries for each read of a series or a part, and for each open series in a list. Not measured. A series that an earlier version began under row security loses its bounds.
