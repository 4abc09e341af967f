# Nothing named the privilege `TEMPORARY`

Found by an independent model tester.

**Symptom.** After `REVOKE ALL ON DATABASE ... FROM PUBLIC`, an update landed and its undo was refused with "permission denied to create temporary tables".

**Cause.** An undo file keeps its rows in temporary tables, and the documented grants lacked the privilege.

**Fix.** The documented grants have it, and `doctor` warns about a role without it. An undo still needs it.

**Test.** `TestRoleWithoutTemporaryPrivilegeGetsAWarning`.

**Cost.** Not measured.
