# Undo as the inverse of the proposal's own writes

## Problem

An undo restored every value that a landing had changed, including those of triggers. A later write can depend on such a value without
changing it: a lower bid needs the same `has_bids`. No comparison shows that, so the generator read the triggers' bodies to classify each
value as a counter, a time, an aggregate or a log. The `bug-undo-*` entries are the result. Three wrong answers remained: a cleared
timestamp, a second undo in a table without a key, and a conversion that a restore had hidden.

It also refused ordinary work. With 100 inserts a second whose trigger moved a counter and `updated_at` in five accounts, 4 of 4 undos
that wrote two of those accounts were refused.

## Options

| Option | Result |
| --- | --- |
| More cases in the classification | Not tried again. Each earlier case traded a wrong answer for a refusal. |
| Revert every write with triggers disabled | Not built. It has the same wrong answers, and skips the audit trail. |
| The inverse statements alone | Not built. A credit whose trigger has no inverse would stay without a notice. |
| The inverse statements, and a check that the triggers' writes cancel | Chosen. The package has 2,477 lines instead of 5,019. The same 4 undos land, each after at least one timed-out attempt, on three cores of a busy machine. |

Smaller decisions:

- **BEFORE triggers.** The first guess was that `IsFromTrigger` separates all values. It does not: a BEFORE trigger's values are in the
  statement's own write. Comparing with the clock cannot tell `paid_at = now()` from `updated_at`, and says nothing about a flag. So the
  generator reads the `SET` clauses of the proposal and of its functions. A missed column is still compared. If the code is not visible,
  every changed column counts as the proposal's own, and only a time that a trigger replaces again is exempt from the comparison.
- **One undo.** The unique index is on `proposals`, for the state `landed`. The landing's transaction already updates that row, so the
  fence gets no further statement. Earlier releases' undos have no link, and their titles can be edited. So a table without a key has no
  undo if one of their generated files wrote it later.
- **A number must cancel even if it has its original value.** A customer can have spent exactly the credit that the undo fails to reverse.
- **Column versions.** Refusing whenever one differs would refuse after `SET NOT NULL`. The check still needs a rewrite of the table too.
  Rows without stored versions are refused.

## Measurements

`TestUndoEqualsTheInverseInPlainSQL`, with 500 cases for each of the seeds 1000000, 2000000, 3000000 and 4000000, on PostgreSQL 18:

| Outcome | Cases |
| --- | ---: |
| Wrong result | 0 |
| Landed without an edit | 1,638 |
| Landed with the printed `accept` line | 179 |
| Refused, and the plain inverse fails or loses a later write | 182 |
| Refused falsely: a later write to another column of a row without a key | 1 |

Its schema has two maxima and a flag without an inverse, which can need that line. The test first reported a wrong count in a reinserted row.
The fixture's count was stale, and the undo had restored it exactly.

The checks cost more than before. The landing attempt of an undo of 10,000 rows with 12 columns took 1.9 s instead of 0.9 s, in one run each.
It took 3.1 s with one expression for each column that the landing did not change. They are now compared as one row first.
