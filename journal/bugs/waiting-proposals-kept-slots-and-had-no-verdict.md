# Waiting proposals kept their connection slots, and failing ones had no verdict

The first was found by reading the code, and the second by the soak.

**Symptom.** A `shadow` landing that waited for a transaction or for another landing, or a schema step that kept failing, stopped all others of its kind on any table. In the soak, 290 failing proposals took turns for many minutes.

**Cause.** Only landings in place released their slots. Only an attempt and the pause after it counted towards `contention_timeout`, and each took a small share of the time in a long queue.

**Fix.** A `shadow` landing releases its slot while it waits for the claim of its tables. Before its staging, it also closes its sessions for a waiting landing, after a time slice of 3 to 20 s, and keeps the time
that it has waited. A step does so between two attempts. From a proposal's third failure on, its waits for its turn and for a slot are contended time, unless all landings are waiting, as for a majority.

**Rejected.** Counting every wait in the queue would refuse a valid proposal behind one slow landing.

**Cost.** A proposal that has failed three times is refused after 2 minutes behind others, even if its next attempt would have landed. A landing that releases its sessions plans again. A step can wait behind a long series. None was timed, and the soak was not repeated.

**Not covered.** A job that has begun staging needs its sessions for repairs, and a step with an index or a constraint would leave that enforced while it waits.

**Tests.** `waiting_proposals_test.go` in test.
