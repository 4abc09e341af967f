# A view missed a custom setting that a function had defined

**Found by** the long differential test, with seed 11110039 on PostgreSQL 17.

**Symptom.** The first statement called a function with `SET app.tenant = 5`. The second read a table whose policy compares with `current_setting('app.tenant', true)`. `optimistic` inserted one row less than plain SQL.

**Cause.** After that function returns, the session reads the setting as `''` instead of NULL, which changed the visible rows. The view was computed in a session that had never called it.
Views were already rejected after `SET` and `set_config`, but a `SET` clause counted as local to its function.

**Fix.** If a file reads a setting, such a function or trigger counts like `set_config`.

**The same mistake elsewhere.** No savepoint undefines a setting, so a second try read `''` where the file reads NULL. That also happened with `set_config` after a read. Such a file now gets one try in each attempt.
Under `shadow`, the value depended on the batches that a session had run before. It now declines a read of a setting that a function defines, unless the file sets it first.

**Cost.** In such a file, a statement that calls any function with a `SET` clause or `SECURITY DEFINER` keeps its position and is not divided. From there on, a step that can read a custom setting has no view. The time is not measured.

**Tests.** `TestViewSeesCustomSettingThatAFunctionDefined`, `TestInterruptedTryDefinesNoCustomSetting` and `TestReadOfASettingThatAFunctionDefinesIsAnObstacle` failed first.
