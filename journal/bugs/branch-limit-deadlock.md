# Slow landings waited for each other's branches

Found by an independent model tester, with two slow landings and a limit of two branches.

**Symptom.** Both stayed in `landing` until their deadline, and their author could not rehearse.

**Cause.** Views move to a new branch while they hold the old one, and that wait had no limit.

**Fix.** It ends after a random time of 15 to 30 s. The landing that gives up first closes its branch, so the other continues.

**Cost.** That landing repeats its scan, also if its branch host was merely slow for that long.

**Test.** `TestFollowerStopsWaitingForASecondBranch` in `internal/engine/landing`, with a branch source that never answers.
