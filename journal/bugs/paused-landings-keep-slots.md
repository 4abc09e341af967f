# Two paused series stopped every other series

**Found by** an independent model tester, with `max_connections = 100`.

**Cause.** A series held its [connection slot](landings-exhaust-connections.md) until its verdict.

**Fix.** It closes its session and releases the slot while it is paused.

A paused `shadow` landing also kept its slot, and its claim on its tables, because its sessions keep repairing. It now closes them once another landing needs shadow tables. Its staged rows and logs remain, and it adopts them after the resume.

**Cost.** After a resume, a series or a `shadow` landing may wait for a slot. The latter stages again if it cannot be resumed, as after the loss of a leader, or if another landing has swapped its table.

**Tests.** `TestPausedSeriesReleaseTheirConnectionSlots` and `TestPausedShadowLandingReleasesItsConnectionSlot` in `test`.
