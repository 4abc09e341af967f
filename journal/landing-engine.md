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

The other session sees no write of the landing, so this applies only if no earlier statement writes the view's inputs.
Temporary tables are copied. Overlaying earlier writes would cover the rest, but would copy thousands of rows under lock.
Such a statement is divided by `key <> ALL (busy keys)` instead.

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

## Verification

Comparing only the plan that lands would need a branch for every slow landing. The rehearsal instead runs three schedules that
rewrite as much as possible. That proves each form of SQL, but not each order of independent steps, which rests on the footprint's
analysis. The difference mattered once: a check on `pgland_new` that read none of the updated columns had no dependency, and ran
first. The differential test found it, and verification did not. Verification did catch a view that never received its temporary table.

The price is high: 5 to 7 s of rehearsal for a credit of 10,000 accounts whose SQL takes 0.5 s.

## Wrong guesses

- **The planner makes the timing dry run unnecessary.** On a busy branch host, 28 of 160 small proposals became `optimistic`. It is back.
- **A short try is cheap.** 2,500 live rows of 10,000 failed 59 tries and never moved to shadow tables, while the hot row lost most of
  its rate. A failed try now costs 0.3 s, and failures where the estimate expected successes raise the hazard.
- **A view's scan costs what the statement does.** One took over 1 s for a statement of 2 ms. It is now measured.
- **Cold and warm rows can share one batch.** The warm ones then waited 85 ms for the cold ones' row log and for the feed.
- **The overwrite rule does not depend on batches.** It listed the writes of a proposal's own new row differently, and refused falsely.

## What does not land

Twelve reduced cases ran beside 1,500 Zipf transactions a second. Nine landed. The other three landed at 150 a second:

| Case | Cause |
| --- | --- |
| 10,000 of 50,000 accounts, from a temporary table | The cold rows get about 70 writes a second, and the update took 30 µs a row here. Shadow tables take no temporary table. |
| 2,000 rows that include the 500 busiest | They fit neither the fence nor the time just before it. |
| An ordered insert whose trigger updates a busy row | The order forbids deferring that row. |

A check with a correlated subquery that no index serves got slower. With 60 of 100 accounts changed, a round took 0.5 to 1.2 s and
the whole check 0.12 s. The earlier mechanism evaluated it once for each changed account.

## Not built

A view is scanned after `land`, on a new branch, so a search of 30 minutes also delays the verdict by 30 minutes. Keeping the
rehearsal's result needs its old row versions on the leader: either its branch stays open, or the leader follows every open proposal.
