# Nobody was told that a requirement held a started series

**Found by** an independent model tester.

**Symptom.** A new requirement held a half-applied series until further persons approved it, and no `awaiting_approval` notification was sent.

**Cause.** The event and its description required the state `rehearsed`. A held series stays in the state `landing`.

**Fix.** Both also accept a started series or migration that lacks approvers. Its notification's ID has a hash of the requirements that apply, so it differs from that of the first approval, and each periodic check of the hold repeats it.

**Cost.** Each check of a held series inserts one event. Not measured.

**Test.** `TestRequirementThatHoldsAStartedSeriesIsAnnounced` failed first.
