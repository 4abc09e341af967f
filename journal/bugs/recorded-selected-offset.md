# A date that stored data selected in a dry run landed stale

Found by an independent model tester.

**Symptom.** A rolled-back dry run set `current_date + 60` or `+ 30` by a stored tier, in two updates or in a default and a trigger. A write of the date that the client read landed after the tier had changed.

**Cause.** `findArbitraryColumns` compared a column's expressions only within one function, so the date was masked as generated.

**Fix.** It compares them across all repeated writes, their defaults and their code.

**Test.** `TestOffsetThatRolledBackWritesSelectIsAsserted`.

**Cost.** By the code, a dry run that reads a timestamp column with different offsets from the clock is refused on unchanged data, and so is one with dates on a later day.
