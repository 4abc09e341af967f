# Kept scans

A view used to be scanned after `land`, so a long search delayed the verdict by its own duration, and verification repeated it.
The rehearsal's scan is now kept and brought forward by key. The [manual](../docs/design/slow-searches.md) has the mechanism, and
[benchmarks](benchmark-runs.md#slow-searches-on-50-gb) the result. The figures here are from single trials on that 50 GB cluster, at 10,200 writes/s.

## Where the old rows are

A view needs the old and the new version of each changed row. The change feed gives only keys.

| Design | Outcome |
| --- | --- |
| Row versions in the leader's memory | Not built: see [the operator tree](operator-tree.md). |
| The rehearsal's branch stays open until `land` | Not built. The catch-up would follow the time of the review, and so would the host's disk. |
| The views move from branch to branch, and reach the primary after `land` | A branch of 50 GB opens in 2 to 4 s, and its pages are cold. A landing started after about 15 s. |
| The same, with a copy that waits on the primary for a limited time | Chosen. The landing's first round took 45 ms. |

## Wrong guesses

- **A branch reads changed rows much faster than customers write them.** A random row of a new branch took 300 µs in one session, which was the
  customers' pace, so the views never caught up. Four sessions take 60 to 100 µs. Fast views no longer join the slow ones, because scanning them again is cheaper.
- **A round is cheap if it reads few rows.** A check on two global sums made nine round trips, each with its planning. It now makes two:
  keepers of one level share a round trip as coroutines, and sums are corrected in the server.
- **Only a failure loses the copy on the primary.** A new plan that needed one more view closed it too, and the end of an attempt could cancel its query.
  Gaps between attempts were 5 to 32 s.
- **The time from the early rows to the fence is constant.** With a fenced view it was 60 to 135 ms, against an estimate of 10, so the planner kept
  locking a busy row early. One landing took 23 attempts. The estimate now follows the views' last round.
- **70% of the rate without pgland leaves room for it.** With both servers on the primary's machine, CPU pressure was 40%, and a query for 30 keys took 10 to 20 ms.
  The final run used 6,000 writes/s. The last two changes were not measured at 10,200.
- **The rehearsal's schedules suffice.** Three of 20 landings verified another one after 2 to 7 failed attempts, which took 6.5 minutes. A landing now
  fails up to 40 tries first, if its plan has a chance.
- **The second session's scan is always used.** For `CREATE TEMPORARY TABLE AS`, the two analyses differed in the table's OID, so a search ran twice.
- **A third of the estimated lock time is a lower bound.** On a cold branch, 150 updates took 340 ms, and on the primary 10. The watchdog then interrupted
  each try at its first waiter, for 49 attempts. The previous try's time now bounds the estimate.

## Not built

- Views do not survive their leader. Storing them would not suffice, because the changed keys are in its memory too.
- A rehearsal may see about 22 million distinct keys change. Scanning in parts, each on a newer branch, would remove that limit, but the file as written still has to run on one.
- A verification in the landing does not use the kept views.
- A statement without a view is divided by the rehearsal's keys. A busy row that has matched since then runs with the cold ones.
