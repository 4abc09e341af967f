# A replica counted under the name of a cascading node

**Found by** reading the code, and reproduced by a test.

**Symptom.** A listed node followed another standby, and a replica outside the cluster streamed from the primary under its name. After the node had died, commits were still confirmed.

**Cause.** A sender was identified once a listed receiver with its name had received newer WAL. Nothing showed that this WAL came from the primary.

**Fix.** Only a receiver that has connected to the primary's address identifies a sender. Any other counts for the position that its node reports in a probe. A confirmation that waits for such a position requests the probe at once, instead of waiting up to 200 ms.

**Rejected.** Comparing the ages of the receiver and the sender depends on clocks, and both can start together. The name of a slot can be cloned too. Listing the senders of the listed standbys misses an upstream outside the URL. Probing for every confirmation would also slow the usual topology.

**Cost.** A standby that reaches the primary under another address than the server does counts only while the server reaches it. The median confirmation then took 4.8 to 5.7 ms instead of 1.4 to 1.8 ms (three alternating runs of 500, on four cores of a busy machine). Its position in other uses of the majority, such as the feed's slot, is up to 200 ms old.

**Test.** `TestReplicaWithTheNameOfACascadingMemberDoesNotCount` failed first.
