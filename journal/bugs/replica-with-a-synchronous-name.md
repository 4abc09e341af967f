# A clone of a synchronous standby made a majority

**Found by** reading the code, and reproduced by a test. A replica outside the cluster streamed under the name of a synchronous standby. With that standby stalled or dead, commits were confirmed.

**Cause.** A name in `synchronous_standby_names` was exempt from the comparison with the listed nodes, because a dead connection of the member itself would have stalled confirmations until `wal_sender_timeout`.

**Fix.** The exemption is gone. While a name has surplus senders, the position that the member reports in its own probe counts too, which ends that stall. A server that has seen a surplus sender counts the name only while a listed node streams under it.

A tester stalled the member until its sender had timed out. It still reported that it streamed, so the clone counted in full. Now a shared name counts only for the member's reported position, until the member has received WAL from after the last surplus sender.

Not fixed: a server that never saw both senders. It cannot tell a clone from a member that only it cannot reach. Requiring an answer from every synchronous standby would take the majority from installations whose `database_url` or firewall omits the standbys.

**Cost.** While a name has surplus senders, each confirmation that needs it waits for the next probe, up to 200 ms. Not measured.

**Tests.** `TestOutsideReplicaWithASynchronousNameDoesNotCount`. `TestNewServerDoesNotCountAReplicaWithTheNameOfAStoppedStandby` is expected to fail.
