# `init` raised the cluster size

Found by an independent model tester.

**Symptom.** With a reporting replica connected, a plain `init` made a cluster of three nodes one of four.

**Cause.** It stored the greater of the stored size and the number of connected nodes.

**Fix.** It keeps the stored size.

**Cost.** After adding a node that `synchronous_standby_names` does not list, give `--cluster-size`.

**Test.** `TestInstallKeepsTheClusterSize` in `internal/cluster/install`.
