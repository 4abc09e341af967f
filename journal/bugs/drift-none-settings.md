# drift none landed after a change of settings or memberships

**Found by** an independent model tester: a fee of 50 landed where 1 had been reviewed.

**Cause.** Only the change feed was asked, which has neither settings nor roles. The landing noticed the other digest, but only chose another plan.

**Fix.** Each attempt of such a proposal refuses unless its session and its objects match those of the first rehearsal.

**Cost.** A change that could not have affected the result refuses too, such as a new membership.

**Test.** `TestDriftNoneRefusesAfterChangedSetting`.
