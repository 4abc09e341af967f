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
| 8 | Customers' writes | `UPDATE` fails during `DROP INDEX CONCURRENTLY` of a replica identity index. | Documented. It holds for any published table. |
| 9 | P5 | The watchdog missed a customer whose `lock_timeout` was under 30 ms, so it was locked out for a whole optimistic transaction. | Fixed. `NOWAIT` leaves no trace, and is documented. |
| 10 | P5 | A customer loses a deadlock if its only deadlock check falls into the milliseconds of a landing's cycle. | Documented. PostgreSQL chooses the victim. |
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
