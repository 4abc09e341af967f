# Evidence of a restore was reused, lost or never checked

**Found by** an independent model tester, in five forms. The last was found while fixing them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A server showed a landing that it had reported as open again, without an alarm. | Another server had issued the lost confirmation numbers again. | Each new primary skips the numbers up to its clock, and stores the skipped range. | `TestOtherServersDoNotReissueLostConfirmations` |
| Waiting servers resumed after a promotion, and landed a cancelled proposal. | The evidence of a backup's label needs the present timeline, and was not stored. | Every cause is stored. | `TestPromotionKeepsTheEvidenceOfABaseBackup` |
| A new email was shown as delivered, and never sent. | A server that slept through a restore recorded its result by a reused number. | The key must match, and such a server exits. | `TestLateDeliveryIsNotRecordedForAnotherEffectOfItsNumber`, `TestRunningServerStopsAfterAnAdoption` |
| A delivered email was shown as `failed`. | The adoption skipped that state. | It becomes `in_doubt`. | `TestAdoptionPutsAFailedEffectInDoubt` |
| An email went out twice after a disk snapshot. | A paused server counted as an observer, because the restore had also set the others' heartbeats back. | After an absence of over 10 s, every running server must report. | `TestLongAbsenceNeedsEveryServerAsAnObserver` |
| Statements reached a restored disk until the next probe. | The pool reconnected within the old epoch. | Connections and confirmations compare the process's start time. | `TestNoStatementReachesARevertedDiskBeforeItsProbe` |

The skip is an offset in `pgland.origin`, because `setval` could outlive a transaction that failed to store the range. A random skip would need no clock, but an adoption relies on numbers that never exceed the clock. So a lost number can still be issued again if the new primary's clock is behind the start of the lost one.

A second tester restarted PostgreSQL within 2 s of an upgrade. An old server drew a number without the offset, which then looked lost. The sequence has another name now, so old servers draw none (`TestEarlierReleaseCannotDrawAConfirmation`).

**Cost.** One round trip for each new connection of a pool, not measured. A server that is lost together with a primary which is down for over 10 s now makes the restart unattended. `init --restored` ends running servers.
