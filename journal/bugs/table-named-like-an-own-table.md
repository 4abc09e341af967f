# A table with the name of one of pgland's made proposals opaque

Found by an independent model tester.

**Symptom.** Beside a trigger with its own `search_path`, no rule approved an update of `jobs`, and a series on it was refused.

**Cause.** The analysis took `pgland_shadow.jobs` for a second table that the name could denote.

**Fix.** An unqualified name denotes one of pgland's relations only if that is visible, is in the file's search path, or is the only one with that name.

**Cost.** Code that computes a path with pgland's schemas is analysed as if it read the application's table. A write to pgland's tables is still refused at run time.

**Test.** `TestRuleCoversATableWithTheNameOfOneOfPgland` in test.
