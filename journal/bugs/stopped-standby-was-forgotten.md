# A swap ignored a stopped standby that had streamed before

Found by reading the code.

**Symptom.** A table was swapped while a standby was stopped that was in neither `database_url` nor the cluster's size, and had no slot. A logical consumer on it would miss the change.

**Cause.** Only the current standbys were known.

**Fix.** The leader records the primary's standbys every second in `pgland_shadow.seen_standbys`, and a landing's surveys add the cascaded ones. A swap needs as many answers as any timeline has had nodes. Names alone would not do, because a failover makes a recorded standby the primary. The first version also waited after an operator had lowered the cluster's size, which `TestLongCopyResumesOnAPromotedStandby` showed.

**Cost.** After a standby is removed or renamed, no table is swapped until an administrator lowers the cluster's size or deletes its row. The progress line has the command. The leader runs one more query each second.

**Tests.** `TestStoppedStandbyThatWasSeenDelaysTheSwap` in internal/engine/shadow.
