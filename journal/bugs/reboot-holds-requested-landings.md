# A reboot of the only machine holds requested landings (open)

Found by an independent model tester.

**Symptom.** A landing is scheduled for later, and the machine with PostgreSQL and the only server reboots cleanly. The landing waits for another request, and its email becomes `in_doubt`.

**Why no evidence is sound.** Compare two histories that begin with the same shutdown.

1. The machine starts again at the time T.
2. Its disks are copied. It starts, someone cancels the proposal or lands it at once, and it stops. The copy is restored, and starts at T.

At T, the database, the `state_directory` and the clock are equal in both, so pgland must do the same. In the second, landing would break a confirmed cancellation, or send the email twice. [That has happened](restored-snapshot-lands-cancelled-proposal.md).

| Evidence | Why it fails |
| --- | --- |
| The server's history matches the database | The copy has both. |
| A record of the clean shutdown | The copy has it. |
| The landing is not due yet | A request in the lost history can have changed its time, or cancelled it. |
| The downtime was short | The lost history needs only seconds, and a clock can be restored too. |
| The inode or the birth time of a file | A snapshot of the block device keeps them. |

Only state outside the machine separates the two. A second server that observes the restart is such state, and then nothing is held.

**The script.** Its first version expected the proposal to land, and took the later hold for a failed set-up. `recovery/reboot_holds_email_of_later_landing.sh` in test/openbugs reports the hold as the bug.
