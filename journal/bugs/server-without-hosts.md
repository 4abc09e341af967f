# A server that reached no branch host kept its rehearsals

An independent model tester found it.

**Symptom.** One of two servers reached only the database. The proposals that it claimed stayed in `rehearsing`, while the other server was idle.

**Cause.** It waited for a host under a lease that its heartbeats renewed, for up to 12 hours.

**Fix.** Each server probes the ready hosts. After it has reached none for longer than a dead host stays ready, it releases its rehearsals at each probe, and claims none for a second. It then claims what remains, because the progress of those proposals is where an operator reads the cause.

**Cost.** One request to a host every 3 s. A proposal that such a server claims starts some seconds later.

**Test.** `TestServerWithoutABranchHostReleasesItsRehearsal` in `test`.
