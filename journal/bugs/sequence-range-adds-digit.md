# A gap in a sequence truncated formatted numbers

Found by an independent model tester.

**Symptom.** At 500 inserts a second, a large change took identifiers beyond 99,999 where plain SQL stays near 25,000. A generated column with `lpad(id::text, 5, '0')` then repeated 18,000 invoice numbers.

**Cause.** The range of a staged change starts beyond twice what customers should use while it is staged.

**Fix.** Such a range is declined if its last value would have more digits than plain SQL's, and a generated column reads it or a copy, or an insert trigger or a statement that may read it has a function or a cast that limits a width, such as `lpad`. A first version declined for any insert trigger, and so refused ordinary credits. An effect query with such a function or cast declines it too (`TestRangeThatAddsADigitIsDeclinedIfAnEffectFormatsItsValues`). Declining every range that adds a digit would refuse most credits on a young ledger. A format in the application therefore stays invisible, and so does the shorter gap of a landing in place.

**Cost.** Such a change lands in place, or is refused. The share was not measured.

**Tests.** `TestRangeThatAddsADigitIsDeclinedIfCodeReadsItsValues` in internal/engine/shadow.
