# Fair shares, and rehearsals that outlast a fault

## Fairness

Every queue was first in, first out. Behind an agent's 1,000 one-row proposals, a person's fix took 119 s instead of 0.8 s.
Behind 100 rehearsals of a minute it took 247 s, because they held every slot.

An order alone does not free a slot, and preemption would discard hours of work. So the principal with the fewest jobs is
served next, and a quarter of the slots takes only a principal's first two jobs. A fixed limit for each principal was rejected: two agents would fill a server.

The wrong guess was that the claims were the only queue. The fix then waited on the branch host, behind the agent's 24 requests.
These are medians of nine fixes in three alternating runs, on three saturated cores with three nodes:

| Behind 1,000 proposals | Submission to verdict | Without a backlog |
| --- | --- | --- |
| Fair claims and admission | 2.55, 1.98, 1.41 s | 0.33, 0.44, 0.42 s |
| Also a fair queue on the branch host | 1.04, 0.93, 0.93 s | 0.41, 0.43, 0.42 s |

That is 2.2 to 2.6 times the usual time, and the target is 2. Nearly all of the excess is in the rehearsal and its wait for a branch.
Behind the 100 slow rehearsals, one fix took 0.75 s instead of 0.54 s.

## Silent servers

Another server took over a rehearsal after 2 s of silence, whatever its age. A long fixed timeout would delay every small proposal after a crash.
A server may now be silent for as long as the rehearsal had run, up to 5 minutes, so waiting never costs more than repeating the work. A server of the same name ends the wait.

Three more timers discarded the work:

- The branch's lease of 30 s. It is now extended in the same way while a connection is open.
- The server counted its own pause as silence of the branch host.
- After an outage of the primary, every server looked silent. Only the time since the claimant's own heartbeats resumed counts now.

A rehearsal of 30 s with a pause of 3 s took 53 to 55 s, and now takes 31.5 s. One of 60 s ended as soon as a pause of 35 s did.

## Not solved: a restart of the server

A rehearsal is an open transaction and the memory of the process that drives it.

| Option | Why it was not built |
| --- | --- |
| The host keeps the session, and replays its responses to the next server | The server's requests depend on timings and random names. |
| Move a rehearsal to the host once it is long | Every long rehearsal would start twice. |
| Run every rehearsal in the branch host's process | The best design. Hosts would need the servers' configuration, their samples of the primary and their exact build. |
