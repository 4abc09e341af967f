# Small proposals took minutes across faults, and one rehearsal did not end

**Found by** the fault suite (seed 305, up to 8 minutes) and by a run of the corpus. Neither left a stack dump, so their causes are unknown.

**Waits.** I read the channel receives, the waits for goroutines and the uncancellable queries of the scheduler, the rehearsal, the fence and the branch client. I found none that
holds a proposal without a deadline. A rehearsal that sleeps for ever, even one that catches its cancellation, expires and releases its slot (`TestEndlessRehearsalExpiresAndReleasesItsSlot` in `test`).
That test passed without a change.

**A reproduction of the symptom.** Seed 305 ran on two busy cores with 2,000 accounts, 100 writes/s and 35 kills, pauses, partitions and failovers in 17 minutes. The median proposal took 7 s,
but at least twelve took 10 to 11 minutes. P1 to P4 held. The run missed P5 once, and 14 limits for resuming.

Each takeover had counted as a crash against every open landing, though at most five servers were killed. From four crashes on, proposals run one at a time, so they all waited behind one whose fences kept
timing out. [bugs/outage-counted-as-crash.md](outage-counted-as-crash.md) has the fix. That count is newer than the first finding, so it does not explain it.

**Not changed.** `contention_timeout` starts again with each leader. Under continuous faults, only the landing's deadline of an hour bounds a proposal that cannot win its fence.

**Seed 305 again**, with every kind of fault, on f7959bc. Every proposal got its verdict, and the slowest small one took 205 s. It was open across a failover and four kills of a server, on saturated cores.
Another took 166 s in the same period, with four attempts that timed out. So minutes remain possible under continuous faults, but 8 minutes did not recur.

**Seed 142, with the attempts of each slow proposal.** The slowest small one took 125 s, and was open across two failovers and two kills of the primary. Six attempts timed out, and the seventh committed.
The CPU pressure was above 80% for nearly all of that time, at which attempts are up to 3.5 s apart. Its longest gap between attempts, of 49 s, overlapped a swap's attempt of 20 s.
The data of the 205 s in seed 305 is gone, so its cause remains inferred. [The penalty for failed attempts](retry-penalty-starved-landings.md) could add minutes to such a wait, and is now limited.
