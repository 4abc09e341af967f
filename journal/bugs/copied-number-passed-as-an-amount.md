# A copied number replaced a customer's, because the differences were equal

Found by an independent model tester.

**Symptom.** `UPDATE tickets SET assignee_id = teams.lead_id` changed 1 to 2 in the rehearsal, and then replaced a customer's 3 by 4.

**Cause.** In a rehearsed row, any number passed if it changed by the rehearsed amount. Small identifiers often have equal differences.

**Fix.** A column has no amount if a `SET` clause only selects its value, from constants or a table that the file has not written, and no other computes it from itself. Neither has a column of a unique or foreign key, unless visible code computes it from itself. That test also covers functions and dynamic SQL.

**Rejected.** Requiring every rehearsed row to be computed from itself, as a new row is. That refuses each total that a trigger recomputes with `sum()` or from other columns, and each increment in dynamic SQL, once a customer has written the row.

A first version applied to every column with such a clause. A second tester found that it refused a refund beside an unused branch with `balance = quota`, and a copy of the file's own ledger row.

**Not covered.** A number outside any key that a function's result, arithmetic, `excluded`, a grouped subquery, a row assignment or dynamic SQL replaces still passes by an equal amount, which the guarantee allows: the result is their number plus the rehearsed amount. `TestCopiedNumberInAnUpsertHasNoAmount` is the expected failure.

**Cost.** A total that is copied from a table that the file does not write is refused after a customer's write of it.

**Test.** `TestCases` in internal/engine/overwrite (`copied_numbers`, `ordinary_inserts_beside_updates`).
