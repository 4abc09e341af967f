# A lapsed approval met a new requirement of a started series

**Found by** an independent model tester.

**Cause.** Every stored approval counted once the landing had started. Separately, a refusal recorded insufficient approvals only in the state `rehearsed`, so a held series that was cancelled showed `approved`.

**Fix.** `start_landing` stores which approvals have lapsed. The refusal of a started series records unmet requirements.

**Cost.** One column, and one index lookup at each start. A landing that an earlier version started keeps all of its approvals.

**Tests.** `TestApprovalThatLapsedBeforeASeriesStartedMeetsNoLaterRequirement`.
