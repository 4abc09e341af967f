# A constant differed from the rehearsal's, and passed

Found by reading the code, and by an independent model tester.

## How it showed

Dynamic SQL, or a function's argument, set a balance to 105 or 110, depending on another table. A customer changed both, and the landing replaced the balance.

## Cause

The rule took another new value as evidence that the write was relative.

## Fix

That is evidence only if data can flow into the value. A further pass of the analysis follows constants through variables, arguments, results, staged rows and
`USING`. A write without data is refused if it changes a value that a customer changed. Where one statement has both kinds of assignment, the new value decides:
it passes if it is none of the constants, or if it adds the same amount as in the rehearsal.

For code that the analysis cannot see, the rehearsal's trace has the literals of each `SET` clause. The constants among which the visible code selects count there too.
Such code can compute with them, so any value that it assigns from a variable counts as a constant then. It also does if no query of the statement returns a value from a table.

That missed a constant that the hidden code itself selects, in a statement that also fetches a value, because the trace has no PL/pgSQL expressions. But the call stack of each plan has the text of each
`EXECUTE` and the name of each function. The file is now analysed once more with those texts, and with the trigger functions that no analysed write fires. A traced variable whose assignment that pass does not find is a constant.

Tests of this fix found further misses. `CALL` or `GET DIAGNOSTICS` made the analysis forget the constants of all variables of a block, and now affects only those that it can assign. The trace took any mention of the column in a
condition for a guard, also under `OR` or in `IS NOT NULL`. A tester's `10.45::numeric(3, 1)` in an integer column is rounded twice, and is now a constant that the analysis cannot list.

## Failed attempts

- Marking the column for all rows of the statement refused rows in which it was not assigned. The write must change the value.
- Exempting a column that any earlier statement had read let a read of another row hide a constant. The property test found that.
- Comparing a literal's text with the output missed `'2030-01-01'` in a timestamp, as an independent model tester showed. Numbers, days and JSON are now normalized,
  and beside a literal of another type any new value counts as a constant. A later tester added `'redacted'` in a `bytea`, `1.0 / 3` in a `real` and `10.6::int * 10`.
  The output of `real` is now compared too, and the other two are constants that the analysis cannot list.
- Counting every parameter of `EXECUTE` as a constant refused `USING now()`, also in triggers. A parameter now has the source of its argument.

The statement's text in the capture trigger's context was considered, and not built. It cannot tell two statements of one string apart, or the branches of a `CASE`.

## Cost

A file with a write that the analysis cannot prove is analysed once more. The trace parses each distinct update and upsert of opaque code. Neither time is measured.
Beside a constant that the analysis cannot list, such as an interval or a function's result, a relative update of the same statement passes only if it adds the same number.
That includes an array or a `bytea` literal. A relative result within a day of a date literal counts as that literal. These false refusals are open.
A trigger that selects a status among constants is refused if a customer changed that status and the landing changes it again.

A rehearsal whose hidden code updates or deletes rows runs a further analysis, with its own catalog queries. That time is not measured.
A variable's value passes only if it adds the same amount as in the rehearsal where the call stack does not explain it: in another language, below `FOR ... IN EXECUTE`, under translated messages, or beyond 1,000 texts or 1 MiB.
So does a literal argument that dynamic SQL computes from another column.

Only the rehearsal's trace is analysed. If the landing executes another text, or hidden code computes with a selected constant for a rule's action, another new value still passes.

A later attempt refused every blind write of a number that adds another amount than in the rehearsal. That caught both cases of
`TestOverwriteRuleMissesConstants`, but refused 32 valid statements of `TestOverwriteRuleFollowsSelectedConstants`, and the relative branch of the
same rule. Ignoring a transfer whose target column has a second write caught that test's third case, and refused a valid transfer beside such a write.
Captured rows do not say which write made them, so both changes were reverted.

## Test

`TestOverwriteRuleCoversChangedDynamicConstants`, `TestOverwriteRuleFollowsSelectedConstants`, `TestOverwriteRuleFollowsConstantsInHiddenCode`, `TestOverwriteRuleComparesValuesOfUnresolvedCode`, `TestOverwriteRuleRecognizesConstantsOfEachType` and `TestOverwriteRulePassesDynamicTimes` in internal/engine/execution. `TestOverwriteRuleKnownBugs` has the remaining cases.
