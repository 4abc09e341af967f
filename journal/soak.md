# The soak on 50 GB

## The question for separate machines

The [32-core runs](scorecard.md#why-customers-fall-behind-at-56600) kept three database nodes on one disk, and could not separate that disk's share of the customers' collapse from pgland's.
Three nodes of 50 GB, a branch host and the checker's two copies also do not fit that machine's 70 GB of free disk, and its isolated benchmarks end after 15 minutes.

**With a disk for each node and a network between them, do proposals land and customers keep their rate on 50 GB for an hour, through a partition, a lost leader and a failover, and do memory and disk level off?**

The smallest cluster that answers it has five machines: three database nodes, a branch host, and one for the load and the checker.
