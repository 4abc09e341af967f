# The scorecard

## Problem

A round of work was measured at a tenth of the reference load, and hid two regressions. At the full load, small landings put the hot row 10 s behind, and an update of
2 million rows never landed. `large-change` printed "0 violations" meanwhile, because it checked only lock waits. The figures came from four commands, and only
one of them ran the reports and the DDL of the reference load.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Clusters | Three: without pgland, with 200,000 accounts, and with 2 million. The first starts in 11 to 20 s. | One for all parts, not built. A large change that does not land leaves a backlog and a lagging branch host, and a failover leaves two nodes, so both would have to be last. |
| Capacity | A cluster from which pgland is uninstalled | A second database beside pgland, as in `idle-overhead`. The feed and the branch host would still read its WAL. |
| Verification | Markers, customers' tags, invariants and the receivers' log. It took 2.5 s at 3,000 writes/s. | The checker, which copies the database and replays every commit. Only it verifies the hot row's value. |
| A part that does not end | Cancel it at a deadline, and accept either outcome for a proposal that has no verdict 5 s later | Waiting: 154f3cf had no verdict after 208 s. |
| Periods without proposals | Those of one cluster are summed. One that would follow a remaining backlog is omitted. | Measuring it anyway, which would hide the rise. |

## PostgreSQL alone does not sustain the reference load

We expected 32 cores to sustain 60,000 writes/s, as they nearly do under `run`. With the reports they do not. These are six runs of `scorecard --parts capacity --wal-mb 1500`
on an idle 32-core AMD EPYC machine, with three nodes, pgland not installed, 2.5 s of warm-up and 5 s of measurement:

| Offered writes/s | Achieved | Hot row's writes/s | p99.9 in ms | Hot row's p99.9 |
| --- | --- | --- | --- | --- |
| 120,000 | 56,200 to 65,500 | 2,860 to 4,170 of 10,000 | | |
| 60,000 | 59,000 to 59,300 | 4,140 to 4,290 of 5,000 | 10 to 17 | 705 to 855 |
| 34,800 to 36,100 | All | All | 6 to 8 | 3 to 4 in five runs, and 793 in one |
| 24,400 (one run) | All | All | 6 | 2 |

At 60,000, the hot row's greatest latency in successive seconds was 10, 15, 178, 510 and 859 ms, and nearly the same in every run. Once the first report's snapshot
is old, the row thus falls behind by a third of a second each second, which is a rate of about 3,350 writes/s. That corresponds to 40,000 writes/s in all, and 70% of it is **28,000**.
The warm-up was half a report long, and so overestimated the capacity. It is now a whole one.

## What failed

The first version also compared saturated loads with and without pgland's triggers, for the target of 90%. In twelve runs, the hot row's ratio was 62 to 124%, and its
rate without pgland 2,860 to 4,640 writes/s. Five seconds cannot resolve a difference of 10%, so that step was removed.

The small scorecard first required a landing in each part. On two cores of a machine with a load average of 150, one run of three had its credit of 250 rows refused for `contention`, and
a report's login timed out. Both are assertions about time, so it now accepts them.

## The first comparison

[The benchmarks](../docs/benchmarks.md#figures) have the table. Only the medians from `land` to verdict differ by more than the runs' range: 135 to 1,068 ms became 69 to 88 with one
submitter, and 62 to 84 became 41 to 48 on the hot row. Two questions remain open.

- The hot row's p99.9 was 261 to 710 ms in `single`, the first and lightest part, and at most 48 ms in `burst`. At 36,000 writes/s with `hot-row` first, it stalled for 0.7 to 1.1 s about 15 to 19 s
  after the load's start, in six runs of six. One run on four shared cores, with pgland installed and no proposal, stalled for 508 ms at that same time. So the start of the load may cause it. A control without pgland
  was overloaded throughout, and showed nothing. Run `--quiet 30s` on an idle machine before changing the warm-up.
- We chose 80 s for `large` from a rehearsal of 33 s, which `large-change` makes before the load starts. Under load it took 44 to 59 s, so no landing had more than 36 s. The comparison thus says nothing about the swap or its cleanup.
