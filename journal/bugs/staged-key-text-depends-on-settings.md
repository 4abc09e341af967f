# Staging accepted keys whose text depends on settings

Found by reading the code.

**Symptom.** The rewrite could have misread a `money`, `regclass` or `interval` key. The test shows only that such tables were staged.

**Cause.** Staging and the rewrite's queue identify a row by the text of its key, and read it under other settings or after a rename.

**Fix.** A key with `money` or a `reg` type is declined, also inside a domain, an array, a range or a composite type. So is `interval` under `IntervalStyle = sql_standard`, the only style whose output another style misreads.

**Cost.** Such a change lands in place, or is refused.

**Tests.** `TestKeyWhoseTextDependsOnSettingsIsDeclined` in internal/engine/shadow.
