# The baseline for measurements

Compare later commits with **cf526ad03d7fd37ff627d6af56c419c51a339c3b**.

At that commit the whole path works under the independent checker: rehearsal, seal, all three strategies,
majority confirmation and effects. It still had the `shadow` strategy on by default.

Its own benchmark program has a costlier load and no preallocated WAL. To compare only pgland, start that
commit's `pgland dev up`, and run today's `pgland-bench run --existing --pgland OLD_PROGRAM` against it.

Its runs that did not finish, and its p99 of 11 s, are explained in [benchmark-runs.md](benchmark-runs.md).
