# A swap ignored a stopped standby, and waited for a delayed one

Found by an independent model tester.

**Symptom.** A consumer on a stopped standby missed a swap. An idle session on a delayed standby made a change of two tables give up.

**Cause.** The survey compared only the number of answers with the cluster's size. The replay gate needs the job's table on the standby.

**Fix.** Every node of the connection string must answer. A standby with a delay of over 10 s gets no gate.

**Cost.** No table is swapped while a listed node is down. A transaction on a delayed standby can deadlock with the replay of a swap of several tables.

**Tests.** `TestListedNodeBeyondTheClusterSizeDelaysTheSwap` and `TestSessionOnADelayedStandbyDoesNotPreventASwapOfTwoTables` in internal/engine/shadow.
