# A replica outside the cluster made a majority

**Found by** an independent model tester. Both standbys of three nodes were down, `synchronous_standby_names` was `*`, and a reporting replica streamed. A landing that one node had was reported, and its email sent.

**Cause.** The denominator was the cluster's size, and the numerator every physical WAL sender.

**Fix.** A standby counts if `synchronous_standby_names` names it, or if the probe of a node in `database_url` shows that it streams under that name. If the URL has more nodes than the cluster, the surplus is assumed to be the most advanced unnamed standbys.

A second tester then gave the members and the replica the default name `walreceiver`. Not counting a name with more senders than listed nodes stopped that healthy cluster. Such a name now has the position that a listed node must have reached. A replica that has the name of a synchronous standby still counts, as it does for PostgreSQL.

Storing the members' names at `init` was rejected: the primary's name as a standby is unknown until a failover, and an installation beside a reporting replica would have stored that one too. Remembering a node's last name was rejected because an outside replica can have the same default name while the node is down.

**Cost.** A standby that `synchronous_standby_names` does not name counts one probe (200 ms) after it has connected, and not while the server cannot reach it. The probe reads one more view. Not measured.

**Tests.** `TestReplicaOutsideTheClusterMakesNoMajority`, `TestOutsideReplicaDoesNotAcknowledgeForAMember`, `TestOutsideReplicaWithAMembersNameDoesNotCount` and `TestMemberIsIdentifiedByEachKindOfName`.
