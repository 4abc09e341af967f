# A review against the sources

A model that had not written the code read it against the source and documentation of PostgreSQL, pgx
and Patroni, and against RFC 5321. No person took part.

## Method

1. List what the code assumes about locks, timeouts, snapshots, decoding, replies and retries, and look
   each assumption up.
2. Show each suspected mismatch with a failing test on PostgreSQL 18, or discard it.
3. Land generated cases and compare them with serial execution (see below).
4. Read the later changes in the same way, and each change to a fault test for looser limits.

The gate, execution, landing, seal, shadow swap, change feed, outbox, majority confirmation and WAL
replay were read. The recording proxy, the API, the web page, MCP, the benchmarks and the checker were
read only in part.

## Findings

| | Breaks | Finding | Outcome |
| --- | --- | --- | --- |
| 1 | P5 | PostgreSQL does not check for interrupts while it parses an array or coerces rows. pgland's own queries for 200,000 effects and for row images blocked a customer for 760 and 1,118 ms. | Fixed: 30 to 38 ms |
| 2 | P2 | A deferred trigger that deferred itself again fired at `COMMIT`, after the checks. A balance of -400 landed. | Fixed |
| 3 | P4 | Rows were captured under a function's `DateStyle`, `IntervalStyle` or `extra_float_digits`. A webhook had day and month swapped. | Fixed |
| 4 | A valid proposal | An SQL error that a concurrent commit caused in an optimistic step refused the proposal. | Fixed |
| 5 | P2 | Custom settings and the random seed survived in a reused session, and after a dry run. | Fixed |
| 6 | P2 | A read of `ctid` missed an update that kept all values. | Fixed |
| 7 | Customers' writes | On PostgreSQL 18, `pgland init` made `UPDATE` and `DELETE` fail on a table with a generated key column. | Fixed |
| 8 | Customers' writes | `UPDATE` fails during `DROP INDEX CONCURRENTLY` of a replica identity index. | Fixed later: the command is refused |
| 9 | P5 | The watchdog missed a customer whose `lock_timeout` was under 30 ms, so it was locked out for a whole optimistic transaction. | Fixed. `NOWAIT` leaves no trace, and is documented. |
| 10 | P5 | A customer loses a deadlock if its only deadlock check falls into the milliseconds of a landing's cycle. | Fixed later: see [customer-errors.md](customer-errors.md) |
| 11 | P2 | A repaired check followed a link whose equality differs from the key's, as with a nondeterministic collation. A failing check landed. | Fixed |
| 12 | P5 | Mirroring one key with many rows into a shadow delayed a customer for 230 ms. | Fixed |
| 13 | P2 | In a shadow, a trigger that uses its whole row saw the parent's column order, not the partition's. | Fixed |
| 14 | P2 | Staged SQL saw another `search_path`. | Fixed |
| 15 | P2 | The values of a temporary table were tracked wrongly with `IF NOT EXISTS`, cascades, inheritance and `OVERRIDING USER VALUE`. | Fixed |
| 16 | P2 | `format('%s', v)` in `EXECUTE` was analyzed with the one value assigned to `v`, although `v` can still be NULL. | Fixed |

Except for 9, the test that showed each fixed finding was run again on the fix. For 13 and 14, the fix
keeps such a proposal from using a shadow.

## Comparison with serial execution

286 proposals were each paired with 50 customer writes, on a schema with collations, `citext`,
domains, generated and TOASTed columns, partitions, row security, views, functions and triggers. Where the
order of the two mattered, and for a sample of the rest, the write committed during the landing. The
result had to equal a serial execution, or be refused by a check, drift or the overwrite rule.
That gave 975 pairs with optimistic steps, 958 with the write
inside a direct landing's fence, and 306 with group repair. The run inside the fence preceded the fix for 16,
which was its only mismatch.

This found 11, 15 and 16. Each has its own regression test. The harness is not in the repository: it needs
four minutes and depends on timing.

## Wrong guesses

The second to fourth were settled by reading only.

| Guess | Why not |
| --- | --- |
| A terminated backend keeps its locks while it writes the error to a full socket. | Not reproduced with 15 buffer sizes. |
| A commit passes the gate but is not yet visible. | Locks are released after the transaction becomes visible. |
| A prepared transaction commits inside a fence. | It keeps its shared lock on the gate. |
| A streamed transaction loses a relation message with an aborted subtransaction. | pgoutput sends it again after each streamed abort. |
| An `EXCEPTION` clause hides a dependency on a constraint. | 17 cases with check, unique, exclusion and foreign key constraints were correct. |
| Default privileges break pgland's triggers. | Already handled. |

Whether the waits for a dry run and its fence can add up to over 50 ms was not settled: the machine was
too busy to measure it.

## Second review

Another model continued with the errors that customers can get, every caveat in the manual, and the code written since.

| Method | Extent | Findings |
| --- | --- | --- |
| PostgreSQL 18's regression scripts, on a database with pgland and one without; errors and warnings compared, also under SERIALIZABLE | 82 scripts, about 27,800 statements | 20, 21. No difference remains. |
| Its isolation tests in the same way; whole output compared | 122 specifications, 1,593 permutations | None, after 20 and 21 |
| Generated SQL against the partitioning of slow steps: each partition alone, and all parts against the whole | 13,316 statements, 36,898 comparisons | 30. No wrong result. |
| The README and all of `docs/`, for caveats | 23 pages | 19, 22 to 27 |
| New code against PostgreSQL's source | The fence's locks, the swap's snapshot check, the page store, partition repair, projections; the recording proxy | 17, 18, 28, 29, 31, 32 |

| | Breaks | Finding | Shown by | Outcome |
| --- | --- | --- | --- | --- |
| 17 | Customers' writes | A landing's rollback made a customer's `UPDATE` fail with `XX000`. | gdb | [Fixed](customer-errors.md) for the rehearsal's rows |
| 18 | A valid proposal | The same error, from a customer's rollback, refused a proposal. | Reading | Fixed |
| 19 | Customers' transactions | The swap held a lock on a table while it queued for a stronger one, so a holder's `ANALYZE`, `LOCK` or `TRUNCATE` lost a deadlock at once. | Plain SQL | Fixed for one table, and for `ANALYZE`. **Open** for `LOCK` or `TRUNCATE` with several tables. |
| 20 | Customers' transactions | Enrolment used `ALTER PUBLICATION`, which locks the publication until the commit. All transactions that created tables waited for each other. | `prepared_xacts` hung | Fixed |
| 21 | Customers' DDL | `SET EXPRESSION` of a virtual column failed, because the table is published. | `generated_virtual` | Fixed |
| 22 | A recorded session's result | A local setting that a function made stayed in force after its transaction. | A test | Fixed |
| 23 | The same | Deferred triggers fired at the landing's end, not at each commit. | A test | Fixed |
| 24 | Privacy | A login without `USAGE` on a table's schema could join the dump role, and read its sample rows. | A test | Fixed |
| 25 | The primary's files | A branch host on the primary's machine replayed `CREATE TABLESPACE` into the same directory. | The manual | Fixed |
| 26 | P4 | Without network namespaces, a rehearsal could reach other machines. | The manual | Fixed: refused |
| 27 | Customers' reads | A standby's reader can get `40P01` at a swap, and a silent node's disk is not protected. | The manual | **Open** |
| 28 | P3 | A standby that had no reader at the swap's fence, and lags, is not checked for open snapshots. | Reading | **Open** |
| 29 | A valid proposal | A dry run whose locks alone took too long was repeated until the refusal. | A benchmark | Fixed |
| 30 | A valid proposal | A set-returning function could be taken for a partition's value, which made the rewrite fail. | Generated SQL | Fixed |
| 31 | A clear refusal | With a disabled event trigger, every claim failed and proposals stayed queued. | Reading | Fixed |
| 32 | Customers' writes | DDL in REPEATABLE READ saw an old catalog, and could leave a table without a key in the keyed publication. Its updates then failed until `pgland init`. | An isolation test | Fixed: `40001` |

The generator skips set-returning partition values, and does not run two parts in turn if one writes what the other reads:
the landing rules that out separately. The page store and the summaries of totals were only read.

The comparison with PostgreSQL's own tests takes a few minutes, and found what no reading had. It is not in the repository,
because it needs PostgreSQL's source tree. It covers the installed triggers and publications, not a landing.

These caveats remain, because the alternative is worse or does not exist:

| Caveat | Why it stays |
| --- | --- |
| A `lock_timeout` under 30 ms can expire on the gate. | Overriding it would remove the customer's own protection when the deadline is late. |
| Dynamic SQL can compute the name of an irreversible function that only the landing calls. | PostgreSQL cannot deny a function to one session. Refusing would cover all dynamic SQL. |
| A restore that only new servers see, within ten minutes, needs `pgland init --restored`. | Nothing distinguishes it from a restart. |
| A later publication `FOR ALL TABLES` includes pgland's tables. | A superuser asked for it, and its subscriber fails with a clear error. |
| Revoking a token does not withdraw its approvals. | Rotating a token would stop approved proposals. |

## Fault tests

No limit, timing, workload or seed was loosened. Three checks accept more than they first did:

- In a test of the shadow swap, a standby's reader may get a deadlock error, which is a recovery conflict.
- A new check for leftover work excuses emails that are `in_doubt`.
- The storage check retries when its session is ended.

## Design

| Rule | State |
| --- | --- |
| One-way imports | They hold. The order in the architecture page was wrong, and is corrected. |
| Files under about 400 lines | Two are longer: `0008_shadow.sql` and `bench/large_change.go`. |
| No dead code | `deadcode -test ./...` reports nothing. Without tests it reports seven functions: two of the public client, and five that only tests call. |
| Logic written once | 306 pairs of places share six lines. Of the first 200, a pattern search finds an assignment or control flow in 19. |

Three small repetitions were merged afterwards: a cancellable sleep, the `Querier` interface and the
SQLSTATE constants. The timeline query remains in four packages and a migration, and the checker keeps its own copies.
