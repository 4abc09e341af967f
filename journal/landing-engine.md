# One landing engine

## Problem

Of proposals that the authors of pgland had not seen, 20 of 28 landed on three small schemas, and 27 of 54 on two large
ones. Ten repair mechanisms each knew one shape of SQL, failed attempts chose among them, and each miss took two minutes.

All figures below are single runs on a shared 32-core machine at a load average of 20 to 140. Only the counts mean much.

## What validates an early statement

| Option | Outcome |
| --- | --- |
| Advance its view in the landing's own session | Unsound. The statement's own delete removes the row through which a customer's insert would have been found. |
| Compare a view in another session before and after | Unsound. A row can change and change back around the statement's snapshot. |
| The footprint of the restricted SQL | Sound, but any change is a conflict. It remains for statements without a view. |
| **The statement returns the values that it used, and a view in another session is compared with them** | Chosen. It needs no knowledge of the statement's snapshot. |

The other session sees no write of the landing, so it gets copies of temporary tables and of rows that earlier statements
inserted. Neither holds a row lock. Copying earlier updates and deletes would happen under lock, so a statement that reads
them is divided by `key <> ALL (busy keys)` instead.

A chain of cursors in one session would save a connection. It would also hold table locks until its transaction ends, so two
sessions take turns.

## Which rows are busy

The change feed's sketch covers two seconds, exists only on the leader, and overestimates by about one write a second.
The chance of a try depends on thousands of rows that are written once a minute. Their `xmin` says when that last happened,
also on a branch, and reading it loads their pages. The density of the ages at *a* is the expected total rate of all rows older
than *a*, which is the formula's sum.

Two corrections were needed. A table that was loaded a minute ago shows no older traffic, which made its cold rows look
free. And one row that was written in the last 8 ms by chance counted as 125 writes a second, which made a plan on 117 rows
hopeless. The sketch now bounds that.

## Stale keys

One key whose values changed after an early statement wrote it used to cost the whole attempt.

| Option | Outcome |
| --- | --- |
| Undo and redo that key | Triggers and constraints would see writes that the file does not make. Not built. |
| Roll back only its batch, to a nested savepoint | Earlier batches keep their locks, so the watchdog could no longer release a waiting customer with one rollback. The estimated gain was a factor of three. Not built. |
| **Record when each key's values last changed, and run recently changed keys in the fence** | Chosen. A stale key costs one try, and is then a busy row. |

That needed cheaper writes in the fence. A write now takes its joins and aggregates from the view's entries instead of evaluating them.

## Verification

See [verifying the sequence that lands](verified-sequences.md).

## Wrong guesses

- **The planner makes the timing dry run unnecessary.** On a busy branch host, 28 of 160 small proposals became `optimistic`. It is back.
- **A short try is cheap.** 2,500 live rows of 10,000 failed 59 tries and never moved to shadow tables, while the hot row lost most of
  its rate. A failed try now costs 0.3 s, and failures where the estimate expected successes raise the hazard.
- **A view's scan costs what the statement does.** One took over 1 s for a statement of 2 ms. It is now measured.
- **Cold and warm rows can share one batch.** The warm ones then waited 85 ms for the cold ones' row log and for the feed.
- **The overwrite rule does not depend on batches.** It listed the writes of a proposal's own new row differently, and refused falsely.

## The largest credit in place

Each credit updates evenly spaced accounts of 1 million, and inserts a ledger row for each. Customers ran 1,500 transactions a second with a
Zipf exponent of 1.05, and shadow tables were disabled. The runs used c7472ea and c5d263c on two 8-core virtual machines.

| Accounts | The report's chance of a try | Landed | Time after the rehearsal |
| --- | --- | --- | --- |
| 5,000 | 88 to 92% | 2 of 2 | 0.6 and 0.9 s |
| 10,000 | 65 to 72% | 2 of 2 | 1.1 and 2.9 s |
| 12,500 | 29 to 43% | 2 of 2 | 1.0 and 24 s |
| 15,152 | 3 to 8% | 2 of 2 | 1.9 and 4.3 s |
| 20,000 | 3 to 23% | 1 of 4 | 1.6 s. The others were cancelled or refused after 29 to 35 s. |
| 30,303 and 40,000 | Under 0.2% | 0 of 4 | Refused in 4.4 to 4.9 s |

The formula gives the limit within a factor of two. Near it, the failed tries are costly: customers' p99.9 was 341 and 464 ms over the two runs,
although no single wait on a landing exceeded 43 ms.

## What does not land in place

Twelve reduced cases ran once each beside 150 and 1,500 Zipf transactions a second, on 8-core virtual machines. All landed, five of them on
shadow tables. Two of those five were meant to land in place:

| Case | Cause |
| --- | --- |
| 10,000 of 50,000 accounts, from a temporary table | At the higher rate the cold rows get about 70 writes a second. It takes 11 s on shadow tables. |
| 2,000 rows that include the 500 busiest | They fit neither the fence nor the time just before it. |

One case deletes a row that 1,600 tables reference. Its rehearsal spent over a minute on a plan for shadow tables, which is now skipped above 300 tables.

The first version scanned each view after `land`. [Kept scans](kept-scans.md) replaced that.
