# Requirements, holds and notifications

A platform team could not roll pgland out: one approver was always enough, a person could approve their own agent, nothing could keep a landing out of business hours or an incident, and reviewers had to poll.

## Requirements

A rule that fails to match only asks for a person. A requirement that fails to match lets a proposal through, so it needs the opposite defaults:

- It stores its tables' OIDs beside their names. With names alone, a rename would have removed it.
- `drift max` matches every requirement that its limit can reach, because the landing may write other tables than the rehearsal.
- It beats rules, and the setting that turns approval off.
- `--for` is required for an agent's token, and must name an existing person. A misspelt name would exclude nobody.

The trigger that guards the state `sealing` ran after the update, where a lapsed approval counts again. It now runs before it.

## Where a held proposal waits

| Option | Result |
| --- | --- |
| In its landing job, like a pause | Not built. It would keep one of 256 jobs, and a `shadow` job's triggers, through a freeze of days. Every strategy would need its own wait. |
| In the state `rehearsed` | Chosen. One SQL function returns a started landing to that state and takes its lease. The existing handling of a lost lease then cancels the job and removes its objects, for every strategy and for schema steps. |

The price is that a freeze of one minute discards an hour of staging.

The leader does not evaluate each held proposal at each poll. A proposal stores when its answer changes by itself, and the value of a counter that each policy change increases. One comparison of each finds the outdated ones, also if the process that changed the policy died right after its commit.

## A freeze

An advisory lock that each landing shares would add a lock to every fence. The landing already holds its proposal's row from before the fence until its commit. So the trigger reads the freeze under that lock, and `freeze` commits and then locks each started landing's row once. It waits for one row at a time, because a refusal of a series locks several.

The verdict's trigger did not cover a schema step's earlier commits. Adding a constraint as `NOT VALID` now takes the same lock and check. `CREATE INDEX CONCURRENTLY` can have neither, so `freeze` takes the step's lease and ends its session.

A freeze has a random ID that `unfreeze` and `override` must name. Otherwise a repeated request could lift the next freeze.

## Cost

Medians of 300 executions, from the trigger times of `EXPLAIN ANALYZE`, on two cores of a machine at load average 80. No round trip was added.

| Policy | Before the fence's locks | Under them |
| --- | --- | --- |
| None | 98 µs | 18 µs |
| Three windows | 590 µs | 20 µs |
| Three windows and a requirement | 881 µs | 22 µs |

The verdict's foreign key check took 14 µs in the same run. The first trigger stores the end of the open period in the proposal's row, so the second needs one index lookup. A setting would be cheaper, but the proposal's own statements run between the two and could change it.

## Windows

A cron library would evaluate in the server, and the rule has to hold in the verdict's transaction. PostgreSQL has the time zones, and its multiranges give union and intersection: the windows of one table are united, and the tables are intersected with each other and with the requested times. A property test compares it with Go's zone database across changes of daylight saving time.

A `shadow` job copies and evaluates in one step, so it cannot copy first and evaluate `now()` later. It already fixes one value of `now()` for all its transactions. Before a window, that value is the window's start, and the verdict's trigger rejects an earlier commit. In one run, 12,000 rows committed 0.42 s after the requested time. The lead of 1.5 times the predicted duration is a guess, and no large table was measured.

## Notifications

The audit trail has most events, but its IDs are not in commit order, so a cursor would skip some. Triggers fill a queue instead. Any server proves the events durable, and then replaces them with effects in one transaction. Retries, signatures and the list of failures are the outbox's.

Slack-compatible services disagree about markup in `text`, and some turn a plain `@channel` into a mention. So `text` has none of a user's words, and those go into a `plain_text` block. No real Slack workspace was used.
