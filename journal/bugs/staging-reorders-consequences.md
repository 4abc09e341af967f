# Cascades and trigger updates ran in another order than in PostgreSQL

Found by an independent model tester.

**Symptom.** Overdrafts landed that a trigger rejects in plain SQL: below a `BEFORE` trigger, and between batches. A trigger's sum included later rows, a recount included those of a later cascade, and an update missed a nested counter. A cascade and a `SET NULL` gave other history rows, and a delete landed that a foreign key rejects. A range loop ignored its own `SET NULL`, and its function read the table through a view. An upsert lost a row that its statement had deleted.

**Cause.** PostgreSQL runs cascades by level, and triggers row by row. Staging runs each for all rows, depth first. The rules against that each looked at one position, before the later ones were known.

**Fix.** consequence_order.go has three rules, which apply to all writes of a statement and its consequences. They list the pairs that commute or whose order is certain, and decline any other. A batch loop and a `BEFORE` trigger count as interleaved with their statement. `SET NULL` is staged before the cascades of its level, which gives PostgreSQL's order for the usual diamond. An upsert declines beside another write of its table.

**A refund was credited twice.** Two statements fired one counter trigger. The second reused the export of the first one's calls, because deleting those did not count as a write. It now does.

**Cost.** Such changes land in place or as a series, or are refused. The most ordinary are a recount in a batch loop, and a table with a cascade and a `SET NULL` to one parent. The share was not measured.

**Tests.** consequence_order_test.go in internal/engine/shadow, and `TestOrderedWritesEqualPlainSQL`.

## The next tester

An independent model tester found six more, all in the values between two trigger updates. A debit and a credit of two statements, or of two inserts of one call, ran in another order under a `CHECK`. A column trigger missed another update of its row, and a delete trigger a credit. A nested trigger numbered a sorted update by key.

The first rules asked whether the rows had an order, and missed further sources of one. They no longer ask. Guards allow several updates of one row only if they are equal, or commute and fire no trigger. Under a `CHECK`, that constraint must be a bound and the amounts must have one sign. A cascade may write an action's target only if it precedes every call.

The same tester showed false declines. `total - OLD.amount + NEW.amount`, a `CASE` of additions, and a cascade beside a `SET NULL` without a trigger are staged again. For the last, the count of updates follows one of the orders that PostgreSQL can have. `coalesce(total, 0) + x` and a domain stay declined, because a NULL or the domain's constraint shows the order.
