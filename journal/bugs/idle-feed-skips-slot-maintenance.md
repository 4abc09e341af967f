# An idle change feed did not maintain its slots

**Found by** an independent model tester. Two finds: the slot stayed persistent after `max_slot_wal_keep_size` came to exceed the free space, and a former primary kept a slot that stopped its slot synchronization.

**Cause.** Both checks ran only inside a stream.

**Fix.** The idle leader measures the same limits, and resumes the feed if they no longer permit the slot's kind. The cleanup of standbys runs for the leader's whole term.

**Cost.** While idle, two queries on the primary and one connection to each node every 30 s.

**Tests.** `TestIdleSlotBecomesTemporaryIfItCouldFillTheDisk` and `TestIdleLeaderDropsItsSlotOnAStandby`.
