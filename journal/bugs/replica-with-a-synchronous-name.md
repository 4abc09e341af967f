# A clone of a synchronous standby made a majority

**Found by** reading the code, and reproduced by a test. A replica outside the cluster streamed under the name of a synchronous standby. With that standby stalled or dead, commits were confirmed.

**Cause.** A name in `synchronous_standby_names` was exempt from the comparison with the listed nodes, because a dead connection of the member itself would have stalled confirmations until `wal_sender_timeout`.

**Fix.** The exemption is gone. While a name has surplus senders, the position that the member reports in its own probe counts too, which ends that stall. A server that has seen a surplus sender counts the name only while a listed node streams under it.

A tester stalled the member until its sender had timed out. It still reported that it streamed, so the clone counted in full. Now a shared name counts only for the member's reported position, until the member has received WAL from after the last surplus sender.

A server that never saw both senders still counted the clone, also beside a stalled member that had lost its sender. Remembering shared names was therefore replaced by the opposite rule: no sender counts in full until it is identified. A listed node's receiver process must exist before the query that lists the senders, and later have WAL from after that query. The result is kept for the senders' process IDs and start times, so a server that later loses its route to the standby keeps its majority. Confirming by a probe of the standbys each time was rejected, because it adds a round trip to every request. That left [a listed node that cascades](replica-with-a-cascading-name.md).

An independent model tester found two regressions in that. The primary escapes a name and truncates it to 63 bytes, so a standby with a long or non-ASCII name never matched its probe. And a branch host that could reach only the primary stopped trimming its WAL, because it at first trusted the names only if its URL omitted nodes.

**Cost.** A server whose `database_url` omits the standbys, against the manual, has no majority until they are listed, and `status` says so. So has one that has never reached them. The first confirmation after a standby has connected waits for a probe, up to 200 ms, and so does each one while a name has surplus senders. A branch host, and `doctor` with an administrator's URL, still trust the names, because they confirm nothing.

**Tests.** `TestOutsideReplicaWithASynchronousNameDoesNotCount`, `TestNewServerDoesNotCountAReplicaWithTheNameOfAStoppedStandby`, `TestNewServerDoesNotCountAReplicaWithTheNameOfAStalledStandby` and `TestIdentifiedSenderCountsWhileItsNodeRejectsProbes`. The regressions have `TestMemberIsIdentifiedByEachKindOfName` and `TestTrustedStandbyNameCountsWhileItsListedNodeIsUnreachable`.
