# Proposals that no server claimed

**Found by** an independent model tester, in three forms. Each proposal waited until its deadline on a healthy cluster.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After four deaths of the leader, a proposal that needed another rehearsal stayed `queued`. | Suspects run one at a time, and the one was chosen among those that were rehearsing already. | It is chosen among all that can run. | `TestSuspectThatCannotRunKeepsNoOtherFromRunning` |
| A paused suspect kept another from landing. | It counted as running. | Paused and held ones do not. | The same |
| A rehearsal that ended just before a failover stayed `rehearsing`. | The failover kept the host's registration and lost its removal, and an idle host sent no other. | A host registers in every heartbeat. | `TestIdleHostRemovesARegistrationThatAFailoverRevived` |

**Cost.** One query for each heartbeat of an idle host, not measured. A paused suspect's copy is not kept current.
