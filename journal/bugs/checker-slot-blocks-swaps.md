# The checker's slot blocked every swap

Found by the cluster tests.

**Symptom.** Beside the checker, a `shadow` landing waited until its timeout for "the standby of replication slot checker_catalog".

**Cause.** The swap waits for an inactive physical slot with a `catalog_xmin`, whose standby has a logical slot. The checker keeps such a slot without a standby.

**Fix.** The slot must also have an `xmin`, which a standby's feedback always sets.

**Cost.** None.

**Tests.** `TestPausedShadowLandingLetsSmallProposalsLand` in `test`, and `TestSlotOfAnUnknownStandbyDelaysTheSwap` in `internal/engine/shadow`.
