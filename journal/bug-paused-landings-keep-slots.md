# Two paused series stopped every other series

**Found by** an independent model tester, with `max_connections = 100`.

**Cause.** A series held its [connection slot](bug-landings-exhaust-connections.md) until its verdict.

**Fix.** It closes its session and releases the slot while it is paused.

**Not done.** A paused `shadow` landing keeps its slot, because its sessions keep repairing. With 100 connections, other `shadow` landings wait for it.

**Cost.** After a resume, a series may wait for a slot.

**Tests.** `TestPausedSeriesReleaseTheirConnectionSlots` in `test`. `TestPausedShadowLandingReleasesItsConnectionSlot` is an expected failure.
