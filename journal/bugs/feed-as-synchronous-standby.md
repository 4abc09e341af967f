# The change feed counted as a synchronous standby

**Found by** an independent model tester, as a lead from reading the code. The tests below confirmed it.

**Symptom.** With `*` in `synchronous_standby_names`:

- Under `ANY 2 (*)` or `FIRST 2 (*)`, a customer's commit returned although only one standby had it.
- With a stored cluster size of 1, a commit returned although no standby had it. With the right size and plain `*`, it already waited.
- Under `FIRST 1 (*)`, PostgreSQL selected the feed in place of the standby, so commits depended on its status updates, 500 ms apart.

**Cause.** PostgreSQL takes every matching WAL sender with a valid flush position as a candidate. The feed reported
what a majority had flushed, which can be fewer standbys than the setting requires, or none.

**Fix.** With a wildcard, the feed reports only what the required number of real standbys has flushed too. That advances the
slot. A second update in the same write has an invalid flush position, which ends the candidacy. Explicit names are unaffected.

**Tests.** `TestFeedReleasesNoCommitUnderWildcard` and `TestFeedIsNotTheSynchronousStandbyUnderWildcard`.

**Cost.** Not measured. With a wildcard and too few standbys, the slot does not advance until its WAL limit drops it. The feed is
still a candidate between the two updates. A standby's reply in that interval may release nothing, and its commits then wait
for the standby's next reply or the feed's next update.
