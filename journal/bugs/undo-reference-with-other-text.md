# The undo of a cascade inserted the child first

**Found by** an independent model tester. The reference equalled its key but had another text, as with `citext` or a numeric's scale, and the undo was refused with `23503`.

**Cause.** Statements are ordered by matching the texts of stored values.

**Fix.** A reference without an exact match is matched again without letter case, padding, trailing zeros and the UTC offset. Ordering it after every insert of the referenced table was rejected, because most such references name an existing row, and that would create cycles. A second tester closed a cycle with a wrong match, so those matches are dropped if there is a cycle. That tester also showed the same fault for deletes and updates, which now use the same match. Other equalities, such as a collation that ignores accents, still give the refusal.

**Cost.** None that is known.

**Tests.** `TestUndoInsertsAParentFirstWhoseKeyHasAnotherText`.
