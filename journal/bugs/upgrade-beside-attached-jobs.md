# An upgrade blocked or failed the writes of a table with a large change

**Found by** an independent model tester. From schema version 48, updates waited 0.6 to 2 s behind a swap's guard. From 28, a running mirror failed them with `XX000`.

**Cause.** The guard and the mirror run in customers' statements, and read tables that migrations lock or drop.

**Fix.** `init` first abandons those releases' jobs, waits for the snapshots that are older than a swap, and detaches the jobs by the release's own functions. Its transaction verifies that no server has attached another.

Dropping the triggers directly was rejected, because an old server could then swap a copy that lacks writes. Jobs of version 73 stay attached: no later migration locks what they read.

**Cost.** Such an upgrade fails after two minutes beside a snapshot that is older than a swap, and must be repeated.

**Tests.** `TestUpgradeDuringALanding`, for each release.
