# A gap in a sequence crossed a power of ten, or the last partition

Found by reading the code.

**Symptom.** A credit took six-digit identifiers where plain SQL stayed below 100,000, also in place and without customers. One whose partitions ended within the gap was refused with `23514`, or filled the default partition.

**Cause.** The gap ignored partition bounds, and how many values the landing itself needs.

**Fix.** `pgland.predict_sequence_position` takes the rehearsal's counts. The gap is at most half of the values between plain SQL's last one and the next power of ten or the end of the partitions.

**What stays open.** The limit of a digit is dropped once customers have used that half, or are expected to within the landing. Keeping it was rejected: each restart would halve the range again, or the landing would leave the sequence at 99,999. Customers then reach the digit within about the landing's duration anyway. A dry run or a failed attempt without a range also keeps the values that it has drawn.

**Cost.** One more catalog query for each range, and at most one more restart near a power of ten. Not measured.

**Tests.** `TestGapOfARangeCrossesNoLimitThatPlainSQLKeeps` in internal/engine/shadow and internal/engine/landing. `TestGapAddsNoDigitAfterCustomersHaveReachedARange` is an expected failure.

## Repairs

An independent model tester found that repairs draw further values, which passed a digit under `lpad`, and the last partition. A range now ends with the partitions, and before a further digit if code formats its values. Reaching that end declines the strategy (`TestRepairsDrawNoIdentifierBeyondALimitThatPlainSQLKeeps`). A sequence without a range has no such end.
