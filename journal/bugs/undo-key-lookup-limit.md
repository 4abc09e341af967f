# An undo reset a counter whose limit was a lookup by key

An independent model tester found this regression of [an earlier fix](undo-chained-limits.md).

**Symptom.** A trigger counted a pair unless the reverse row existed. A landing inserted (1, 2) and a customer (2, 1). The undo reset the counter to 0 although one pair remained.

**Cause.** A lookup that equated a unique key with fields of `NEW` or `OLD` did not count as a limit, although it can find the landing's row.

**Fix.** The exemption is removed. Rejected: exempting only `id = NEW.id`. In the `BEFORE` trigger of an upsert, that lookup can also find the landing's row.

**Cost.** The undo of an unlimited counter without an inverse, whose trigger looks up a row of its own table, is refused until the marked line is deleted.

**Test.** `limit_lookups_test.go` in `internal/generate/undo`, with an expected failure for the cost.
