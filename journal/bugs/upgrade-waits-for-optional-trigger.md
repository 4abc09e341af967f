# One open write left no server ready during an upgrade

**Found by** an independent model tester. The upgrade was from schema version 48.

**Cause.** `init` added the trigger `pgland_update` to every table after it had stopped the old servers, and before it admitted the new ones. Nothing depends on that trigger.

**Fix.** It is added after the new servers are admitted.

**Cost.** None.

**Tests.** `TestUpgradeAdmitsServersBesideAnOpenWrite`.
