# One statement timeout on a busy branch host ruled out `shadow`

**Found by** the fault suite, with seed 305. A large probe was refused with `contention`.

**Cause.** The comparison that runs beside the staging limits each statement to 5 s, so that a batch that is as slow as the whole change becomes an obstacle.
On a saturated machine, the creation of its temporary tables took longer. `shadow` declined, and the change could not land in place.

**Fix.** Such a comparison runs up to three times, each on a new branch.

**Not changed.** A comparison inside the rehearsal runs once. Its timeout is half of the rehearsal's time if that is more, and so grows on a slow host.

**A later change.** One batch can have all slow rows of a change, and then takes as long as the rehearsal. A statement may therefore take twice the rehearsal's time, up to 30 s.
`TestChangeThatCannotBeMirroredReturnsToLandingInPlace` had spread its slow rows over many batches to avoid the timeout, and has them in one again.

**Test.** `TestLateComparisonIsRepeatedAfterATimeout`, which failed before.

**Cost.** Two more rehearsals before a change whose batches really are too slow is declined. That is not measured.
