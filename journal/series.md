# Series

## Problem

A change to millions of busy rows that does not fit shadow tables had no way to land. Refusals told authors to split it by key
range by hand, which takes an approval for each file, and a record of their own of which files have landed.

## What a part is

Only the last option was built.

| Option | Objection |
| --- | --- |
| A loop in the landing, with a cursor row that each transaction updates | The verdict, effects, stored rows, undo and the checker all assume one transaction for each proposal. |
| Parts that reuse the evidence of the series' rehearsal | A plan needs the written keys, their heat and verified rewrites. A rehearsal keeps those up to 100,000 writes, and they would be hours old. |
| **A generated proposal that must land after the part before it** | Chosen. Each part pays for a rehearsal. |

The range is a column of the part, so the part's verdict is the cursor. A unique index allows one live successor, and `--after`
needed the same ordering anyway. The landing engine has no code for series. The price is CPU time on branch hosts: a part of 10,000 rows
took about 3.4 s to rehearse and 0.5 s to land, so the four rehearsals that run ahead set the pace, not the primary.

## What a file means in parts

| Option | Outcome |
| --- | --- |
| Hide the other rows by a row security policy or a view | It would also hide them from triggers, subqueries and checks, which silently changes their results. Not built. |
| Let the author write `:first` and `:last` | A forgotten condition applies the change once for each part. Not built. |
| **Add a conjunct where the query is a union over the keys** | Chosen. Everything else is refused with the reason. |

Syntax cannot show what a view, a function or a trigger reads, so the rehearsal also runs the file in about 17 parts and compares sums of
hashes. It keeps two sums for each column instead of a hash for each value, so its memory does not grow with the rows. Equal ranges could
leave all written rows in one part, so one bound is the key of the middle write. The comparison uses other bounds than the landing, and the data
of one moment: a dependency through a trigger that this data does not show is not found.

Drift has only an upper limit. A lower one is known to be broken only after the last part, when a refusal protects nothing. A limit for each
part would compare it with a rehearsal that nobody has seen. The overwrite rule uses the approved rehearsal for the same reason.

## Wrong guesses

- **Every check on the batch table can be restricted.** One that compares rows with each other, or with `pgland_new`, then misses pairs from
  different parts. I found that by reading. The comparison cannot, because a weaker check still passes.
- **Parts can share the queue rule of `--after`.** Each then waited for its predecessor's rehearsal, and no two rehearsed at once.
- **Every blocked part has a predecessor.** A series that was paused before its first part never resumed. A test found it.

## Ten million rows

docs/guides/series.md has the command and the figures of the first run, which used a build from before the first commit of this feature. The commit log had each
key once, and a final query found `points = 1` and a reconciled balance in every row. Its checker report was not clean, because I started it
before a small run of the same command had finished:

| Violations | Cause |
| --- | --- |
| P2: 939, one for each part | The checker could not read `pgland_new.public.accounts` in the generated check. |
| P5: 688 | I had left out rows of `customers`, so customers got foreign key errors, also before the series. The load counted 687 of those. |

The report lists only 20 of each, so the causes of the others are inferred. With both faults fixed, a run of 32,000 rows is clean.

A second large run, on another machine, with a newer engine and with reports and DDL, reached 974,000 rows in 9.6 minutes. At that time its parts had 300 to 2,300 rows
although their predicted chance was about 0.95, and a rehearsal took 2 s even for 300 rows. I suspect that failed attempts shrink the parts even when their size is not the cause.
That is not established.

Customers' p99.9 was 9 ms before the first run and 970 ms during it, which includes the failover. No run without faults has measured it.

## Reading other parts' rows

An independent reading showed that the comparison is not enough. `INSERT ... WHERE NOT EXISTS` by another column than the key landed 2,999 rows
against 3,000, because the landing has other bounds. If a file reads a table that it also writes, every use of that table must now have the key
in the same columns. Reads inside views, functions and triggers are still left to the comparison.

## Ten million rows

| Commit | Customer writes/s | Outcome |
| --- | --- | --- |
| Before 89a2770 | 5,000 | 8,100 rows a second. The checker's report was unusable, through two faults of the benchmark. |
| 2cd3119 | 5,000 | 1,700 rows a second on a saturated virtual machine. Stopped. |
| 94438bb | 5,000 | About 2,000 on an overloaded 32-core machine. Stopped. Each refused part discards the rehearsals of the three after it. |
| ad2912a | 2,000 | 7,100 rows a second, and no violation. The rate was lowered so that the run would end within an hour. |
