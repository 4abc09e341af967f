# A copied number replaced a customer's, because the differences were equal

Found by an independent model tester.

**Symptom.** `UPDATE tickets SET assignee_id = teams.lead_id` changed 1 to 2 in the rehearsal, and then replaced a customer's 3 by 4.

**Cause.** In a rehearsed row, any number passed if it changed by the rehearsed amount. Small identifiers often have equal differences.

**Fix.** A column has no amount if a `SET` clause only selects its value, from stored values or constants. Neither has a column of a unique or foreign key, unless visible code computes it from itself. That test also covers functions and dynamic SQL.

**Rejected.** Requiring every rehearsed row to be computed from itself, as a new row is. That refuses each total that a trigger recomputes with `sum()` or from other columns, and each increment in dynamic SQL, once a customer has written the row.

**Not covered.** A number outside any key that a function's result, arithmetic or dynamic SQL replaces still passes by an equal amount, which the guarantee allows: the result is their number plus the rehearsed amount.

**Cost.** A total that is copied from another table, such as the last running balance, is refused after a customer's write of it.

**Test.** `TestCases` in internal/engine/overwrite (`copied_numbers`).
