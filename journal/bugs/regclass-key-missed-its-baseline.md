# An update of a row with a regclass key missed its baseline

Found by a model's audit of the places where the change feed's text meets a session's.

**Symptom.** A customer's update removed a row from what an early step had read, and the seal found no conflict.

**Cause.** A baseline identifies rows by the hash of their key's text. The change feed qualifies the name in a `regclass`, and the probe did not.

**Fix.** A table has no baseline if its key's text can depend on `search_path` or `lc_monetary`.

**Cost.** Each update of such a table conflicts with an early read of it. That includes keys with arrays or composite types. It was not measured.

**Tests.** `TestUpdateOfARowWhoseKeyTextDependsOnTheSearchPathConflicts` in internal/engine/seal.
