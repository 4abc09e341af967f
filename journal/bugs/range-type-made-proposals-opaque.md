# One range type kept every rule from approving

**Found by** an independent model tester, after rules began to cover notifications.

**Cause.** `CREATE TYPE ... AS RANGE` adds a cast with an internal function. That counted as code which cannot be analysed, so every proposal was opaque, and could notify.

**Fix.** That function is known to read nothing.

**Cost.** None.

**Tests.** `TestRangeTypeDoesNotMakeAProposalAbleToNotify`.
