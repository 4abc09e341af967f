# A money key was misread under another lc_monetary

Found by a model's audit of the places where the change feed's text meets a session's.

**Symptom.** The proposal's role had `lc_monetary = 'es_CL.UTF-8'`. A customer made two rows match a slow statement, and the landing missed both.

**Cause.** The change feed printed their key as `$7.00`, and the view's session read that as 700.

**Fix.** A statement gets no view if the feed identifies the rows of one of its tables by a value that contains `money`, at any depth. In a table without a key, those are the columns that the statement reads.

A view cannot misread the other two suspected types. The feed prints an `interval` with a sign on each field after a negative one, which every `IntervalStyle` reads alike, and it qualifies the name in a `regclass`.

**Cost.** Such a slow statement runs as written. It was not measured.

**Test.** `TestViewFollowsAKeyWhoseTextDependsOnASetting` in internal/engine/landing. It shows the wrong result only where that locale is installed, as with `localedef` and `LOCPATH`, and otherwise only the missing view.
