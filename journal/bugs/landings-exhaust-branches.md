# Waiting landings used up their submitter's branches

Found by an independent model tester.

**Symptom.** With `max_branch_count_per_principal = 1`, a rehearsal waited while a landing of the same submitter kept trying to lock a row. The default needs 32 such landings.

**Cause.** A landing without a rehearsal's views scans on a branch, and keeps it between attempts under the submitter's name. The views of a rehearsal already counted under the proposal's ID.

**Fix.** A submitter's landings have a count of their own.

**Rejected.** The proposal's ID. Nothing limits the number of waiting landings, so one submitter could fill the host.

**Test.** `TestViewsOfAWaitingLandingLeaveItsSubmitterABranch`.

**Cost.** One submitter can hold twice the limit. Landings at their limit still wait for each other, and give up a branch after 15 to 30 s without a second one.
