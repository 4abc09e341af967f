# A stopping server could omit its last history mark

**Found by** `TestRestartedServerRefusesAFormerPrimary`, which failed once on an overloaded machine. The restarted server only suspected a restore, as if it had confirmed nothing.

**Cause,** inferred from the code. `saveHistory` tested its context after each save. If a confirmation and the shutdown both came during one slow `fsync`, the loop ended without saving that mark.

**Fix.** The last save begins after the context has ended.

**Test.** The same test covers it, but does not force the race.

**Cost.** At most one more write and `fsync` at shutdown. It was not measured.
