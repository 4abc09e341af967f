# A second identity column got its values before the row locks

Found by an independent model tester.

**Symptom.** A consumer that polled by a table's second identity column never received the landed row.

**Cause.** The analysis gave every identity column the table's first sequence, so only that one got a range.

**Fix.** The sequence is found by the column's name in the root table.

**Cost.** None is known.

**Tests.** `TestGeneratedValuesFollowTheLocksOfTheFile/second_identity_column` in internal/engine/landing.
