# A silent leader delayed landings by 32 s

Found by an independent model tester.

**Symptom.** After a leader paused inside a landing, the next one had no change feed for 30 s.

**Cause.** The new slot waited for the former leader's open transaction.

**Fix.** A term begins by ending the open transactions of runners and of landings' control sessions.

**Cost.** One query for each term.

**Test.** `TestOnlyTheLeaderTerminatesOpenLandings` in `internal/control/store`.
