# `uninstall` left a slot on a former primary

**Found by** an independent model tester who read the code, and reproduced by a test.

**Cause.** Only a running leader dropped the slots on standbys.

**Fix.** `uninstall` does the same for each host of its URL, and warns about one that does not answer.

**Cost.** Up to 5 s for each such host.

**Tests.** `TestUninstallDropsTheSlotOfAFormerPrimary`.
