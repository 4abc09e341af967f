# Journal

Each file records one design decision: the problem, every option with its measurements, and what failed.
[bugs/](bugs) has one report for each bug. The [manual](../README.md#documentation) describes the current product.

- [api](api.md): The API and its client
- [approval](approval.md): Approval and the review page
- [attaching](attaching.md): Packaging, and attaching to an existing cluster
- [baseline](baseline.md): The baseline for measurements
- [batch-loops](batch-loops.md): Batch loops and STABLE functions
- [benchmark-runs](benchmark-runs.md): Runs that did not finish, and runs at full size
- [benchmark-workload](benchmark-workload.md): The benchmark's load and proposals
- [branch-throughput](branch-throughput.md): Branch throughput, and freshness on a large database
- [building-on-postgresql](building-on-postgresql.md): Building on stock PostgreSQL
- [busy-rows](busy-rows.md): Locking dozens of busy rows
- [change-feed](change-feed.md): The change feed: a stream that never resumes
- [checker](checker.md): The checker: a commit log that survives failover
- [commit-barrier](commit-barrier.md): A fence that does not wait for replication
- [commit-gate](commit-gate.md): The fence for predicates: a gate at commit
- [convoy](convoy.md): The convoy at 56,600 writes/s
- [corpus](corpus.md): The corpus
- [customer-errors](customer-errors.md): Errors that a landing could cause a customer
- [declarations](declarations.md): Declarations
- [design-review](design-review.md): Design review
- [differential-test](differential-test.md): The differential test
- [extensions](extensions.md): Extensions, C triggers and skipped triggers
- [fault-audit](fault-audit.md): The fault audit
- [fault-audit-first](fault-audit-first.md): The first fault audit
- [fault-runs](fault-runs.md): The first fault runs: method, results and findings
- [fresh-branches](fresh-branches.md): Fresh physical branches on stock PostgreSQL
- [history-queries](history-queries.md): Queries beside a long history
- [hot-row-capacity](hot-row-capacity.md): A hot row that falls seconds behind
- [idle-cost](idle-cost.md): What pgland costs while nothing lands
- [irreversible-calls](irreversible-calls.md): Calls that no rollback undoes
- [kept-scans](kept-scans.md): Kept scans
- [landing-engine](landing-engine.md): One landing engine
- [landing-latency](landing-latency.md): From `land` to the verdict
- [landing-round-trips](landing-round-trips.md): The round trips of a small landing
- [landing-policy](landing-policy.md): Requirements, holds and notifications
- [large-deletes-and-joins](large-deletes-and-joins.md): Large deletes, joins and partitions
- [literature](literature.md): What the literature contributes
- [local-clusters](local-clusters.md): Running clusters on one machine
- [lock-order](lock-order.md): What an application can observe of a plan
- [locking-round](locking-round.md): Fitting a live credit's last repair into a fence
- [long-copies](long-copies.md): Copies of billions of rows
- [loops](loops.md): Staging a loop by key
- [majority-confirmation](majority-confirmation.md): Following the primary, and proving that a verdict is replicated
- [migration-statements](migration-statements.md): More statements in migrations and scripts
- [node-agent](node-agent.md): Fences on a primary without CPU time
- [object-changes](object-changes.md): Backup tables, setval and view refreshes
- [observed-reads](observed-reads.md): Observing the reads of procedural code
- [operator-tree](operator-tree.md): Repair by operator
- [optimistic-landing](optimistic-landing.md): Choosing what runs inside the fence
- [outbox](outbox.md): The outbox: fair claims, and email without deduplication
- [overload](overload.md): A large change beside customers who fall behind
- [overwrite-by-values](overwrite-by-values.md): The overwrite rule compares values
- [migrations](migrations.md): Schema steps around a data change
- [overwrite-rule](overwrite-rule.md): Overwrites that the analysis cannot see
- [pacing](pacing.md): Pacing bulk work by what customers experience
- [page-store](page-store.md): A page store in user space
- [private-columns](private-columns.md): Private columns
- [read-access](read-access.md): Error texts after a REVOKE
- [recorded-branches](recorded-branches.md): Recording a client's work on a branch
- [recorded-replay](recorded-replay.md): A recorded file is replayed at its branch point
- [hosted-rehearsals](hosted-rehearsals.md): Rehearsals in the branch host, and sessions that they share
- [rehearsal-cost](rehearsal-cost.md): The cost of a rehearsal
- [revisions](revisions.md): Revisions of a change
- [row-images](row-images.md): Row images
- [row-values](row-values.md): Storing row values
- [runner-sessions](runner-sessions.md): Making a runner's session equal a login as its role
- [scheduling](scheduling.md): Fair shares, and rehearsals that outlast a fault
- [schema-changes](schema-changes.md): Schema changes: for each object, and without breaking DDL
- [schema-upgrades](schema-upgrades.md): Upgrading the schema pgland
- [scorecard](scorecard.md): The scorecard
- [scripts](scripts.md): Taking psql scripts
- [seal](seal.md): Precise footprints without old values
- [search](search.md): Searching a million proposals
- [series](series.md): Series
- [shadow-operators](shadow-operators.md): Staging on the operator tree
- [shadow-last-fence](shadow-last-fence.md): Why a live credit did not land, and what the swap costs customers
- [shadow-rounds](shadow-rounds.md): Repair rounds that converge under load
- [shadow-soundness](shadow-soundness.md): Making staging equal plain SQL
- [shadow-staging](shadow-staging.md): Staging and repair
- [shadow-swap](shadow-swap.md): The swap, and snapshots that are older than it
- [small-landing-latency](small-landing-latency.md): The time from `land` to the verdict of a small proposal
- [soak](soak.md): The soak on 50 GB
- [source-review](source-review.md): A review against the sources
- [standby-corruption](standby-corruption.md): The corrupt standbys: Patroni's crash recovery
- [swap-beside-publications](swap-beside-publications.md): Conveying a swap to logical replication
- [swap-markers](swap-markers.md): Failing old snapshots exactly
- [swap-observers](swap-observers.md): What consumers and the planner observe of a swap
- [temporary-schemas](temporary-schemas.md): Why new staging sessions discarded customers' plans
- [test-reliability](test-reliability.md): Tests that failed at random
- [undo-by-inverse](undo-by-inverse.md): Undo as the inverse of the proposal's own writes
- [update-queue](update-queue.md): Queuing the updates of procedural code
- [user-trial](user-trial.md): New users' trials
- [verified-sequences](verified-sequences.md): Verifying the sequence that lands
- [where-the-time-goes](where-the-time-goes.md): Where the time goes, from submission to verdict
