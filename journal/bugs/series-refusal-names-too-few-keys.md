# The refusal of a series named fewer keys than had landed

**Found by** an independent model tester. The standbys stalled while a part committed, and a customer changed a landed key. The refusal said "the parts for id <= X have landed", so a user who continued after X changed the next part's rows twice.

**Cause.** The text came from the last confirmed part. Only one of the refusal's paths looked for a later commit, and not atomically.

**Fix.** The transaction that stores the refusal first locks and refuses the open parts. It now fails if a part has landed that the text omits, and the series is examined again.

**Failed attempts.** None.

**Cost.** One query for each refused series. Its verdict waits for the confirmation of that part.

**Test.** `TestRefusalOfASeriesIsDiscardedIfALaterPartHasCommitted` in internal/control/store.
