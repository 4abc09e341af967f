# `propose` rejected an ORM session with an audit trigger

An independent model tester found it.

**Symptom.** A session inserted rows with `RETURNING id, created_at` into a table with an audit or `updated_at` trigger, or also ran `SET updated_at = now()`. `propose` demanded `--literal` for each such write, although the previous release had landed the session. A role with column-level `INSERT` got a file that was refused, and a read with `created_at = now()` was stale on unchanged data.

**Cause.** The [fix for mixed times](recorded-generated-order.md) rejected every reading of the landing's clock beside a pinned time, whatever became of the value.

**Fix.** The value is followed through the parse trees of the statement and its stored code: into variables, function results and columns, and from those columns through every write of the record. A position that is not known to pass it on, converted or with an offset, is a use, and so is a call in the text that the tree lacks. A time without a use is a generated value that may differ. Reads need no analysis, because they are asserted.

`SET valid_to = now()` is only stored too, but would overlap with a successor that has the branch's time. So a table whose new rows get the branch's time takes the landing's only as a modification time. An `UPDATE` by the key of a row that the file inserts gets the branch's time, because no customer can have written that row. A default that the role may not insert stays a default.

A second reading of the earlier fix found two more faults. `DO UPDATE SET used_at = excluded.used_at` still moved a customer's time backward, and a statement's problem with the clock hid its problem with keys, which `--literal` then accepted unseen.

An independent model tester then showed that this fix landed wrong results, and the acceptance was narrowed:

- Periods overlapped if a trigger with `WHEN` or an early `RETURN` ended them. Only a trigger without any condition now sets a modification time.
- They also overlapped if the next period began with a copied or literal time. Any time that is not read from the clock now counts as the branch's.
- `ORDER BY to_jsonb(o) #>> '{updated_at}'` selected another row. A whole-row reference now reads every column.
- An upsert's new row had two values of `now()`. The proposed value is pinned again, and only an existing row with a later time gets the landing's.

Still open: an earlier update's `updated_at` is later than a subsequent insert's. Rejecting that would reject the ordinary ORM session. `TestModificationTimesKeepTheirOrder` is its expected failure.

Not chosen: accepting `now()` in a condition on columns that the file does not write. A session can archive the rows before a returned time and then delete those before `now()`, which at landing are more.

**Cost.** A stored time can be later than a returned time of a later transaction. An `updated_at` trigger beside a comparison of whole rows or a history table with copied times needs `--literal`. `propose` reads each function's definition; its time was not measured.

**Test.** `TestTimesThatAreOnlyStoredLand`, `TestTimesOnWhichRowsDependAreRejected` and `TestCustomersTimesDoNotMoveBackward` in `internal/generate/recording`. `TestKnownIssuesOfGeneratedValues` has the sessions that still fail.
