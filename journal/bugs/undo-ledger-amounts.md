# An undo left a wrong sum in a ledger

An independent model tester found it.

**Symptom.** A trigger appended `CASE WHEN NEW.paid THEN 10 ELSE 0 END` for each update. The undo kept the landing's entries, its own trigger appended more, and it landed with a sum of 20 instead of 0.

**Cause.** The undo tested whether the trigger appends for the inverse write, and not what it appends.

**Fix.** The check `ledger_amounts_cancel` sums each amount over the entries of the landing and of the undo, by the log's foreign keys. An amount is any number that is not shown to be a key, a literal, a copy or a value of the session.

Rejected: deciding from the values alone. If a balance goes from 0 to 10 and back, a trigger that appends only credits writes 10 and 0, exactly as a history of the balance does.

Three false refusals went with it. A history trigger on `UPDATE OR DELETE` is a log although the inverse of a delete appends nothing. A landing that gave a referenced value to another row is reverted in phases, which restore the references that the foreign key's action cleared. A column without a net change is restored only if both a statement and a trigger changed it.

Failed attempt: taking any log that gets one row for an update as a history. A second tester's ledger kept the opening entry of a row that the undo deleted. That tester's debit and credit columns were refused, and are now compared with each other.

A third tester broke two more guesses: that any log with a JSON column is a history, and that a column whose values equal written keys is an account. Both now follow from the trigger's expressions.

A fourth tester broke both again, with a row snapshot as a ledger's metadata and with a key in a record variable, and showed that a JSON audit table was refused. The guess that a table is a history is deleted. Each number is judged alone: a copy that only an insert or a delete appends is an amount. Accounts no longer follow from expressions either. The check groups by each column that has a written row's key or unchanged value, provided that the undo appends no other values to it.

A fifth tester credited 10 to accounts 1 to 100 through dynamic SQL, and the amount was taken for a key because it was among the written keys. A column now counts as the key only if it alone has all keys of several written rows and no other value. The undo of a single row whose key equals its change is refused beside such a trigger.

What remains a declared exception: numbers that are literals or copies for a write and for its inverse, and those that a trigger with invisible SQL puts beside whole rows, unless they equal a written number or its change. The widely used audit trigger with a row variable is of that kind. The file lists these columns.

**Cost.** An undo is refused beside a computed number that is no amount, such as `max(version) + 1` outside a key, or an absolute amount with a direction column, until the author removes it from the check.

**Test.** `amounts_test.go`, `TestUndoIsRefusedIfAnAmountEqualsAWrittenKey` and `TestUndoUpdatesRowsInPlace` in `internal/generate/undo`.
