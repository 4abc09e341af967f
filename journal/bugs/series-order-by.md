# A series ignored `ORDER BY` across its parts

**Found by** an independent model tester, once: `INSERT ... SELECT ... ORDER BY` drew its identifiers in that order only within each part.

**Cause.** The division allowed any `ORDER BY`, and the rehearsal's comparison exempts generated columns.

**Fix.** A statement is refused if it can use a sequence, `uuidv7` or `clock_timestamp`, also in a default or a trigger, and a divided query of it has an order that does not begin with the key, ascending. A temporary table passes its order on to a query without one.

**Cost.** The order counts even if only an audit trigger uses a sequence, or an outer query sorts again. The refusal names the remedy. The time is not measured.

**Tests.** `TestGeneratedValuesInAnotherOrderThanTheKeysAreRefused` and `TestOrderThatThePartsPreserveIsAccepted` in `internal/engine/series`.

## Identifiers and the order of commits

Another tester saw rows of a `shadow` landing with lower identifiers than customers' rows that had committed earlier. That is no bug: PostgreSQL gives no such order between concurrent transactions. `TestStagedIdentityValuesKeepTheirOrderBesideACustomersInsert` in `internal/engine/shadow` shows it, and that `ORDER BY` still holds.
