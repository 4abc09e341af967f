# Old servers answered 500 during an upgrade

**Found by** an independent model tester. Running commands exited with `outcome_unknown` in the 2 s before the old servers exited.

**Cause.** A fix had renamed the sequence from which their confirmations draw, and an undefined table counts as a defect.

**Fix.** A sequence has that name again, with values too low to be evidence. For later upgrades, a server that is about to answer 500 first tests whether the schema has changed, and then answers 503.

**Cost.** An unused sequence, and two queries before each 500.

**Tests.** `TestErrorAfterAnUpgradeIsA503` and `TestEarlierReleaseDrawsNoNumberThatIsEvidence`, which replaces a test that required the error.
