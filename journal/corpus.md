# The corpus

**Problem.** The project's generator landed every proposal, while strangers' proposals landed half to three quarters of the time.
The generator knew the engine's limits.

**Decision.** Four applications were written as their own teams would, before the new engine existed, and no proposal was edited after
a run. The existing checker is the oracle, so the corpus needs no expected results. It cannot replay `BEGIN`, psql commands, or updates of
keyless tables, so the corpus has none.

## Runs

One run each, `--timeout 30s`, one 8-core virtual machine for each cell. Customers' p99.9 in ms is in parentheses.

| Application | c0a533a | e9fbe4d | e9fbe4d with `allow_open_snapshots` |
| --- | --- | --- | --- |
| billing, 76 | 59 (250) | 68 (537) | 73 (142) |
| shop, 74 | 53 (171) | 63 (71) | 69 (188) |
| tracker, 75 | 45 (236) | 61 (542) | 68 (443) |
| bank, 77 | 48 (205) | 53 (209) | 59 (45) |
| All 302 | 205 | 245 | 269 |

c0a533a also landed 205 on an overloaded 32-core machine with `--timeout 20s`. On the virtual machines, four proposals landed with it and not
with the new engine: `reconcile_wallets`, `add_late_fees`, `queue_reindexing` and `fill_branch_totals`.

The largest cause of misses is the strict swap of tables under 150,000 rows, which never happens beside overlapping reports. The option
that skips it gains 24 proposals. Next are loops, functions and triggers that write a busy row early and hold it.

## Independent draws

| Draw | Commit | Schemas | Landed |
| --- | --- | --- | --- |
| 1 | fbe713f | Lago (185 tables), OpenStreetMap (55 tables) | 85 of 100: 19 of 19 small, 66 of 80 medium, and one rehearsal that did not end |

It ran with `--timeout 45s` at a load average of 23 to 88 on 32 cores, with no violation of P1 to P4. Seven misses timed out as `shadow`
landings, and no `shadow` landing committed. Two timed out in `optimistic` retries. Five were refused for contention because staging
declined them: two for `ON CONFLICT`, one for a grouped check, one for a `DO` block and one for a timeout. Those messages use the parser's
names, such as `on_conflict_clause`, and should name the SQL instead.
