# A large change beside customers who fall behind

## Problem

On 32 cores, `pgland-bench large-change --rows 2000000 --rate 42000 --steps live` at 154f3cf had no verdict after 208 s, and customers' median latency was 5 to 9 s. c0a533a had landed in 5 to 16 s.

## Causes

**The load had changed.** The benchmark of c0a533a has no overlapping reports of 5 s. Their snapshots keep the hot row's versions, and `heap_hot_search_buffer` led a profile of the primary's backends. With pgland not
installed, the row then sustains about 3,350 writes/s on that machine, and this load asks for 3,500. Before the landing its p99.9 was 376 and 515 ms. In six runs of six it fell to 1,800 to 2,600 writes/s about 30 s after
the load began, also while staging had nearly stopped. Smaller dips recurred while no job existed. I did not find their cause.

### The usual state

Every wait compared customers with the lower quartile of the last minute. The load began 12 s before the landing, so that quartile was an idle database, to which customers never returned. Each batch and each charged fence then waited for up
to a second. After 21 s, 30 to 48% of the rows were staged, and in a run on a contended host 59% after 72 s. The usual state now omits the samples below 60% of the current rate.

### The triggers stayed

The pacer takes a loss that lasts for a second at its slowest pace for the new baseline. The log's trigger causes such a loss, and no pace limits it. In that contended run, customers fell to 35,000 writes/s with 38 sessions waiting for rows, while staging
advanced by 1% in 6 s. I did not separate the trigger's share of that from the load's own.

A smaller case shows the trigger's share alone. Sixteen pgbench clients update a counter and 151 of 400,000 rows, at 70% of their capacity, on 6 shared cores. One run each:

| Version | Transactions/s beside the triggers | Customers' mean latency |
| --- | --- | --- |
| 154f3cf | 380 of 640 | 10.4 s after 28 s, and growing |
| The job is abandoned at an overload | 430 of 680, and 950 once they are removed | At most 1.5 s, and back to 0.1 s, in each start |

## Options

| Option | Outcome |
| --- | --- |
| Only delete the wait for row queues before each batch | After 21 s, 81%, all and all rows were staged. Customers' p99.9 was 85, 61 and 45 ms, against 25, 21 and 20 with the wait, so it did pay. The pacer's own probes now hold the batches while sessions queue. |
| Overload: 4 s of queueing at under 99% of the rate, with the old usual state | It abandoned every start within seconds, in two runs of two. Any load counted as queueing, and the hot row loses 1% by itself. |
| The same, with a window that can begin before the job | A second start was abandoned at once, for the first one's backlog. |
| **Queueing, and 250 ms of missing transactions in 4 or 25 s (chosen)** | A queue alone is higher demand or a shrinking backlog. A lower rate alone is lower demand. |
| Detach the triggers but keep the copy | Not built. The log would have a gap, so every row would need a comparison. |
| Pace the last repair rounds | Not built. A pause leaves more keys for the next round and for the fence. |

A stall does not count, because a lock or a lost standby would otherwise discard hours of staging. An overload with another cause still does.

The marker query also ran between the last round and the fence, and planned a hash table of the copy's size for `NOT IN`. It now uses an array. I did not measure that alone.

## Not done

The trigger's own cost and the repair's cost for each key are unchanged. Customers can be more than a second behind before the triggers are removed, which breaks P5.

`pgland-bench scorecard --parts large --rate 28000 --quiet 3s --large-deadline 125s --branch-dir /dev/shm` had no verdict in any of three alternating runs of either version on 32 cores.
Customers' p99.9 was 38, 42 and 118 ms at 154f3cf, and 34 ms in each run at d9579f8. Staging finished in all six. Each then repeated "repairing the last rows" for 8 to 10 s,
followed by a fence that the watchdog interrupted for a waiting customer. The next step is therefore the repair's convergence.
