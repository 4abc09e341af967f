# What an application can observe of a plan

Three scripts gave other results than psql although every rehearsal agreed with its landing: a consumer that polls by
identifier skipped 10,000 events, a history trigger wrote 6 rows instead of 3, and a DDL audit logged the tables behind `COPY`.

All figures below are single runs on three shared cores of a machine with a load average near 90.

## Identifiers before their lock

The dependencies between steps covered data only. They missed `LOCK`, an earlier update, `FOR UPDATE`, two readings of the clock,
the update queue, a staged insert in another unit than its updated row, and the mirror's reserved identifiers.

| Option | Result |
| --- | --- |
| Each generating statement follows all earlier locks | Sound, but a bulk credit would hold its busiest account during the whole insert. It is the fallback. |
| The same for each key, by the statement's anchor | It misses inserts from a temporary table, and is wrong if the row references another key than its source's. |
| The same by the foreign key's value in the view's entry | Chosen first, because it needs no new form of SQL. It was wrong, and [ranges](#ranges) replaced it. |
| Insert early, and update the identifiers under the lock | Not built. Triggers, effects and the stored rows have already used them. |
| Insert early, and fail the attempt after a write of the row | Not built. It has the same window as holding the lock, and loses the preparation at each failure. |
| Draw from a range ahead of the sequence, and advance the sequence in the fence | Chosen second. |

Under `shadow`, a lookup along the foreign key repairs the inserted rows. A `VALUES` insert after an update gets a unit that is repaired,
or a final audit row would restart every large purge. Its first version inserted the row again in each round, which the drift limit caught.
Mirrored keys with such identifiers count as differing, so the fence replaces them.

Three forms of a credit with ledger rows ran beside 500 Zipf-distributed payments a second on 100,000 accounts.

| | Landed | Pairs of one account's rows out of order |
| --- | --- | --- |
| Before, 5,000 accounts | 3 of 3, two in place | 678 |
| After, 5,000 accounts | 3 of 3, all under `shadow` | 0 |
| After, 5,000 accounts, `shadow` ruled out | **1 of 3** | Not measured |
| After, 1,250 accounts, `shadow` ruled out | 3 of 3 | 0 |

The cost in place is that cold rows stay locked during the insert, about 300 ms in the refused runs.

Of five proposals of the bank corpus, at 300 transactions a second, three landed before and after. `refund_fees_by_function` and
`charge_overdrawn_accounts` lost their queue, and are refused after 11 to 12 s. Before, both were still trying at the run's limit of 25 s, so this run
does not show whether they would have landed. `run_missed_standing_orders` took 12.2 s instead of 2.9 s. The rest of the corpus was not run.

## Ranges

The rule for each key had to guess to which row an identifier belongs. It missed a column without a foreign key beside one with, and under
`shadow` a customer who only locked the row. No guess can be right: `(account_id = 1, peer_id = id)` and `(amount = 1, account_id = id)` differ only in names.

| Option | Result |
| --- | --- |
| Every integer column is a reference | Not built. A constant amount that equals a busy account's key sends every row to the fence. |
| Learn the column from customers' transactions | Not built. It knows nothing of an empty table, and locks are not in the change feed. |
| Every landed value exceeds every value drawn before the last lock | Chosen. One comparison of two observed numbers decides, and the references and their lookups are deleted. |

| Way to draw ahead of a sequence | Result |
| --- | --- |
| Replace `nextval` in `pg_proc` | An identity column does not call it. |
| Move the sequence forward and back | It races with customers. |
| `ALTER SEQUENCE ... RESTART` | It blocks customers' `nextval` until the commit. |
| An uncommitted `relfilenode` of a scratch sequence | Chosen in place. The SQL is unchanged, so it covers the update queue too. |
| Another default in the workspace | Chosen under `shadow`, whose sessions share one range. |

The claim is one `nextval` with the distance as its increment, and a maximum that makes it fail once the sequence has entered the range. No rollback undoes it, so it
is the swap's last statement. The costs are a gap in the sequence, and a stricter rule for clocks, which have no range.

These are single runs on three cores of a busy machine, with one node, and 1,000 Zipf-distributed payments a second on 100,000 accounts. The role owned no function.

| Proposal | Result, with its rehearsal |
| --- | --- |
| A credit of 5,000 accounts with ledger rows | Landed in place, 1 s |
| A loop over 1,450 accounts that calls a posting function | Landed, 2 s |
| 300 refunds through that function | Landed, 2 s |
| 10,000 events after the update of a stream's row, beside 100 appends a second | Landed, and the consumer skipped none |
| 2,500 of 5,000 wallets, by a function that stores the new balance | **Refused after 48 s.** The queue cannot repeat one iteration whose value has changed. |

In the first three, each of 18,355 payments saw exactly the balance that the ledger gives in the order of its identifiers.

## Savepoints

Repetitions on a branch share one `now()` only in a savepoint. A file that reads `xmin` or `xmax`, or has opaque code, instead repeats in a new
transaction, and its columns with `now()` count as generated. Doing that for every file would weaken every comparison for no gain.
Forbidding all rewrites in such a file was the first plan. It is not needed, because the verification now has no savepoint either.
Row locks are taken in a savepoint that is released at once, which keeps [two transaction IDs](customer-errors.md) on each row.

## Event triggers

A function with `SET event_triggers = off` must be `SECURITY DEFINER`, and the temporary objects must belong to the proposal's role. One function
therefore switches the setting around that DDL. With a DDL audit, the update queue and staging had failed outright.

## Rows of created tables

Statistics count rolled-back writes, and command tags do not. Where they differ, the tables are scanned if they were small at the last count, because
writing the further rows took longer than scanning them. Otherwise the landing is refused.

## The size of the gap

The first gap under `shadow` was at least 120,000 values. With a sequence at 1,400 and a generated column `lpad(id::text, 5, '0')`, 20,000 rows then got 2,047 distinct numbers,
and a ledger with partitions up to 100,000 was refused. That minimum is now proportional to the used values. This narrows the case, but any gap can cross some limit.

A format limits digits, and no analysis finds every format. The margin is therefore at most 1% of the distance to the next power of ten until customers have
reached one of the landing's ranges. A gap can then pass such a limit only if the file's own rows end within 1% of it, or if customers used that 1% during one try.
That is a difference in generated values which the promises allow. An exact rule, which fails a claim that has more digits than gapless values would have, was not built:
a ledger at 6 million that grows by 10,000 a second needs a range beyond 10 million, and would wait for minutes.

The first version lifted the limit after a failed claim, and never landed on a table with a primary key. There a customer who reaches the range waits for the
landing's row, so the watchdog ends the attempt before any claim. The next attempt now compares the sequence with the first range instead.

## `xmax` in computed SQL

The dumps of rewritten queries, which already find `SKIP LOCKED`, also show `xmax`. A landing that has added row locks is refused if they do.
Repeating it as written would not help, because the locks of the rolled-back attempt remain in `xmax`.
