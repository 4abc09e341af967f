# The server of a copy made production look restored

**Found by** an independent model tester. A staging copy's server used production's `state_directory`. At its next restart, production's server declared the intact database restored.

**Cause.** The file was named by the database's identity, which a physical copy shares, and an adoption gives the copy higher numbers.

**Fix.** The name also has the first number since the last adoption, and a digest of the hosts in `database_url`. A server ignores only a file that differs in both.

The adoption alone was rejected as the name: a server that was set up after one restore would miss a second restore of the same backup. A lock was rejected because production's server can be stopped.

**Cost.** One more file of 74 bytes for each adoption or change of hosts. A second restore that also has other hosts is not recognized by a server that saw only the first; it is an unattended restart.

**Tests.** `TestServerOfAnAdoptedCopyCanShareTheStateDirectory`. `TestSecondRestoreIsDetectedByAServerThatSawOnlyTheFirstAdoption` guards the rejected design.
