# A cancelled proposal landed after the restore of a disk snapshot

**Found by** an independent model tester. The snapshot had the whole machine, with the server's `state_directory`, so no evidence existed. The proposal landed and sent its webhook.

**Cause.** An unattended restart held only emails.

**Fix.** It is also a hold of the landings that were requested before it, which the verdict's transaction enforces. Another request ends it. Started landings are not suspended until they try to commit, so a long copy survives the moment in which a second observer has not yet reported.

A second tester found two faults in that. A held step built its unique index, which commits before the verdict, so schema steps are now suspended at once. And a second restart kept an observer's report from reaching the first, so a report covers every restart since its last check.

**Cost.** After each reboot of a one-machine installation, someone must run `pgland land` for each requested proposal.

**Tests.** `TestUnattendedRestartHoldsRequestedLandings`, `TestLateObserverOfARestartEndsItsHold`, `TestUnattendedRestartSuspendsASchemaStep` and `TestObserverOfTwoRestartsReportsBoth`.
