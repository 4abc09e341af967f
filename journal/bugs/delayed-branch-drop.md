# A delayed drop deleted a newer branch

An independent model tester found it.

**Symptom.** A partition held a server's `DELETE`. The command went on to another server, and the user created the branch again and committed on it. When the partition healed, the new branch was deleted with its record.

**Cause.** The statement deleted by name and committed itself, so it ran whenever it arrived. `resume` and `pause` could revert a later request in the same way.

**Fix.** These writes commit in a separate round trip, which a server sends only while its client waits. The other requests cannot be reverted, so a late copy changes nothing. A request that is delayed on its way to the server can still arrive late.

**Cost.** Two more round trips for these requests. Their time was not measured.

**Test.** `TestAbandonedResumeIsNotCommitted` and `TestAbandonedDropOfABranchIsNotCommitted` in `test`.
