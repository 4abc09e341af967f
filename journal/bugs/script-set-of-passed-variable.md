# A script could not copy a passed variable with a name of psql

**Found by** an independent model tester.

**Symptom.** With `--set USER=ada`, `\set author :USER` was rejected with the advice to pass that value. A passed variable also failed as the name in `\set`.

**Cause.** The resolved file keeps its `\set` lines, and the parser resolves it again without the assignments.

**Fix.** A `\set` that would be invalid without the assignments is stored with its name and value as literals. Other lines keep their text.

**Test.** `TestResolvedScriptIsValidWithoutItsAssignments`.

**Cost.** The stored file shows the value in such a line.
