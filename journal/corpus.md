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

Two later runs had the same setup and default settings. In the first, the shop's machine was three times slower than the others.

| Application | 3f4b5f6 | c7472ea | By the predicted strategy |
| --- | --- | --- | --- |
| billing, 76 | 72 | 76 (95) | 71 |
| shop, 74 | 52 | 71 (374) | 63 |
| tracker, 75 | 64 | 73 (248) | 68 |
| bank, 77 | 56 | 73 (115) | 66 |
| All 302 | 244 | 293 | 268 |

The four regressions land again. Of the 25 wrong predictions, 13 said `optimistic` and landed `direct`, because SQL is slower on a branch.
Nine said `optimistic` and ended on shadow tables, and three did the reverse.

Two of the nine misses were refused, 4.4 and 9.1 s after their rehearsals, and their reports had named the risk. Seven reached the
timeout. Four of those had shadow fences that timed out.

## Independent draws

| Draw | Commit | Schemas | Landed |
| --- | --- | --- | --- |
| 1 | fbe713f | Lago (185 tables), OpenStreetMap (55 tables) | 85 of 100: 19 of 19 small, 66 of 80 medium, and one rehearsal that did not end |
| 2 | 2e05d68 | The same | 96 of 100: 29 of 29 small and 67 of 71 medium. 70 wrote over 100 rows or ran over 50 ms. |

The first ran with `--timeout 45s` at a load average of 23 to 88 on 32 cores, with no violation of P1 to P4. Seven misses timed out as `shadow`
landings, and no `shadow` landing committed. Two timed out in `optimistic` retries. Five were refused for contention because staging
declined them: two for `ON CONFLICT`, one for a grouped check, one for a `DO` block and one for a timeout. Those messages use the parser's
names, such as `on_conflict_clause`, and should name the SQL instead.

The second had a new author, `--timeout 60s`, and one 8-core virtual machine for each schema, with no violation. That author noticed that the
OpenStreetMap schema of both draws had none of its 71 foreign keys, and 47 of its 99 indexes. With 68 and 43 added, the unchanged proposals
gave 46 of 50 instead of 48, so 94 of 100. Two of those six misses timed out in `shadow`, although their reports gave chances of 99.6% and 100%.
Staging declined the other four: two for a record variable, one for a temporary function, and one for an `ORDER BY` that only served a `LIMIT`.

The corpus on 2e05d68, with `--timeout 60s`, again gave 293. The bank ran on a degraded machine, where customers' p99 reached 21 s. Three of its
four misses then landed in 10 to 12 s when run alone on other machines, with a p99.9 of 21 to 37 ms. I did not separate the machine's share from pgland's.

## The cost of the correctness fixes

3f4b5f6 and dcf12dc ran alternately on one machine with 32 cores, in three parts of the corpus, with `--timeout 60s`. Each proposal ran once.

| Application | 3f4b5f6 | dcf12dc |
| --- | --- | --- |
| billing, 76 | 72 | 75 |
| shop, 74 | 63 | 67 |
| tracker, 75 | 63 | 72 |
| bank, 77 | 19 of the 26 in the one part whose output was kept | 69, and 22 of those 26 |

The release lacks the planner's changes of 2e05d68, which landed 293 on other machines. dcf12dc landed 10 fewer, and three of its misses are by the overwrite rule.
One part of each version ran while the machine waited for its host's CPUs.
