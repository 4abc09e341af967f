# A lossless failover was reported as a restore

Found by an independent model tester.

**Symptom.** A server that could not reach the new primary for some seconds exited, and advised `pgland init`.

**Cause.** Another server had marked the former primary as lacking commits, and every such mark counted as a restore.

**Fix.** In a cluster of several hosts, a node below a confirmed timeline is a former primary. It is not used, and the server waits for another. Only the pool judges that.

**Cost.** After a real restore to an earlier timeline, servers answer 503 with the cause until they are restarted, instead of exiting.

**Test.** `TestRestartedServerRefusesAFormerPrimary` in `internal/cluster/primary`.
