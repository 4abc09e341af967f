# An undo left a wrong sum in a ledger

An independent model tester found it.

**Symptom.** A trigger appended `CASE WHEN NEW.paid THEN 10 ELSE 0 END` for each update. The undo kept the landing's entries, its own trigger appended more, and it landed with a sum of 20 instead of 0.

**Cause.** The undo tested whether the trigger appends for the inverse write, and not what it appends.

**Fix.** The check `ledger_amounts_cancel` sums each amount over the entries of the landing and of the undo, by the log's foreign keys. An amount is any number that is not shown to be a key, a literal, a copy or a value of the session.

Rejected: deciding from the values alone. If a balance goes from 0 to 10 and back, a trigger that appends only credits writes 10 and 0, exactly as a history of the balance does.

Three false refusals went with it. A history trigger on `UPDATE OR DELETE` is a log although the inverse of a delete appends nothing. A landing that gave a referenced value to another row is reverted in phases, which restore the references that the foreign key's action cleared. A column without a net change is restored only if both a statement and a trigger changed it.

Failed attempt: taking any log that gets one row for an update as a history. A second tester's ledger kept the opening entry of a row that the undo deleted. That tester's debit and credit columns were refused, and are now compared with each other.

A third tester broke two more guesses: that any log with a JSON column is a history, and that a column whose values equal written keys is an account. Both now follow from the trigger's expressions.

What remains a declared exception: a log whose numbers are all literals or copies, and one that a trigger with invisible SQL fills and that can hold whole rows. The widely used audit trigger with a row variable is of that kind.

**Cost.** An undo is refused beside a computed number that is no amount, such as `max(version) + 1` outside a key, or an absolute amount with a direction column, until the author removes it from the check.

**Test.** `amounts_test.go` and `TestUndoUpdatesRowsInPlace` in `internal/undo`.
