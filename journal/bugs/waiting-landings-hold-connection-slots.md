# Landings that waited for a customer kept every connection slot

Two independent model testers found it, one with a locked row and one with an unarmed writer. The soak showed it too.

**Symptom.** Three `optimistic` proposals waited for a batch job, at `max_connections = 100`. A fourth, on another table, waited "for other landings to release their connections" for as long.

**Cause.** A job kept its slot from its first preparation to its verdict.

**Fix.** `yieldSlotDuring` covers each wait between attempts: for a blocker, a retry, an unarmed writer or a resume. It closes the landing's views and releases the slot if another landing waits for one.
The landings that have done so share one position in the queue, so any number of them delays a first attempt by one turn.

**Rejected.** Releasing the slot at every failure repeats a slow search although nobody needs the slot, and a first attempt often fails only to correct the plan. A landing therefore keeps it for as long as its preparation took, between 3 and 10 s.

**Cost.** While slots are scarce, a failing landing repeats its slow searches.

**Test.** `TestWaitingLandingsReleaseTheirConnectionSlots` in `test`.
