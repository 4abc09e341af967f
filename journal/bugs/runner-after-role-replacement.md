# Two gaps in following a replaced proposal role

An independent model tester found both while reviewing the registration of roles by OID.

**A reverted replacement.** `init` had removed `SET` from the runner's membership in the renamed role. When that role got its name back, `init --role` saw a membership and granted nothing, so every proposal was refused. It now grants unless the membership has `SET`.

**A role that was dropped with its runner before the upgrade.** A missing runner counted as evidence of a restore, so a later role of that name got the tokens. In the transaction that first records the OIDs, a registration of the original database without a runner is now removed.

**Cost.** If only the runner was dropped before the upgrade, its role must be registered again and needs new tokens.

**Test.** `TestInstallRepairsTheRunnerAfterARevertedReplacement` and `TestUpgradeUnregistersARoleThatWasDroppedWithItsRunner`.
