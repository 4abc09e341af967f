# A read that nothing used exempted a constant from the overwrite rule

Found by an independent model tester.

## How it showed

A constant replaced a customer's value after `FOR r IN SELECT *`, `PERFORM *`, `count(t.*)`, a backup with listed columns or `to_jsonb`, and a temporary copy.
It also did under `NOT (a AND b)`, `1 IN (id, balance)` and `WHEN NOT MATCHED BY SOURCE`.

## Cause

Each selected column counted as read. Those three conditions were taken for conjunctions.

## Fix

`*` proves a read only of the fields that later code names. An insert into a permanent table proves only the operands of arithmetic and `sum`.
Negations and lists are treated like `OR`, and a join condition proves nothing for unmatched rows.

## Failed attempts

None.

## Cost

`INSERT INTO ledger SELECT id, balance` before `SET balance = 0` has the form of a backup, so the update needs its own test of the balance.

A backup through a temporary table whose query lists the column is still taken for a read. `coalesce(max(v), 105)` over no rows still counts as current data,
and a new row that an update gives the key of a deleted one is not paired with it.

## Test

`TestOverwriteRuleRejectsUnusedReads` and `TestOverwriteRuleRejectsCopiesAsReads` in internal/execution. `TestOverwriteRuleKnownBugs` has the remaining cases.

A third tester found that a field which the code assigns before any use counted as read. It no longer does (`TestFieldThatIsAssignedBeforeItsUseIsNoRead`).
