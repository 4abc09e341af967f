# The overwrite rule compares values

## Problem

The earlier rule ([overwrite-rule.md](overwrite-rule.md)) tried to prove that code reads a value before it replaces it. After more than forty
fixes it had about 6,700 lines and a manual of 1,800 words. It still let `SET balance = 105 WHERE balance > 0` erase a deposit, and did not
cover a plain `DELETE`. Of 603 cases that its tests called valid, 262 left no trace of the customer's value, and it passed 252 of those.

## Options

A throwaway prototype applied each candidate to 776 model-labelled overwrites, those 603 cases, and the corpus after 5,000 and 60,000
customer transactions. Parentheses omit labels that proved questionable.

| Candidate | Missed, of 776 | Refused, of 603 | Corpus refused, of 302 |
| --- | ---: | ---: | ---: |
| The earlier rule | 9 (9) | 26 (16) | not run |
| Only the directive | 1 (0) | 570 (298) | 71 / 82 |
| The same amount, and current times | 1 (0) | 527 (256) | 24 / 26 |
| Those, and any top-level read of the column | 18 (17) | 482 (223) | 13 / 14 |
| Those, and a second execution with the value reset | 103 (100) | 271 (12) | 11 / 11 |
| The four clauses on values | 28 (0) | 440 (178) | 11 / 13 |
| Values, and syntax with any guard in `WHERE` | 45 (17) | 416 (163) | 4 / 5 |
| Values, and syntax also of nested statements | 29 (1) | 423 (162) | 3 / 3 |
| **Values, top-level syntax, and deletes covered** | 28 (0) | 432 (170) | 6 / 9 |

The first guess was the second execution. It fails because "the outcome depends on the old value" is not "the value survives": a history
trigger makes any constant pass.

## Decisions in the implementation

- **Versions are linked by their text, not by key.** The earlier rule needed cases for changed keys, deferrable keys, expression indexes and
  case folding. A hash of the whole version needs none, and an unmatched delete is simply a delete. A user's trigger that fires before pgland's
  is captured before the write that caused it, so a write can wait for its predecessor.
- **The baseline stores only what can be compared.** Storing every net change would add a row of evidence for each row of
  `SET points = points + 1` on a table with an `updated_at` trigger. The analysis selects the columns, and rows with only current times are
  omitted. A value that is missing counts as someone else's, so a wrong analysis can only refuse.
- **Beyond its limits the rule gets stricter instead of refusing the file.** Per column it keeps whether all omitted rows were `NULL` and
  got one amount, so a backfill and a bulk credit of any size still land.
- **`BEFORE` triggers.** The capture sees only the final row, so no value shows that a trigger replaced the result of `SET`. The syntax
  exemption is withheld from each column that such a trigger can assign.
- **`shadow` reads `xmin` from the live row**, and formats only recent rows unless the baseline has values for the table.
- **A delete and an insert under `shadow`** can be in different batches. Matching them would need a pass over all staged rows in the fence.
  `shadow` declines instead if such a delete does not pass by itself.
- **A staged range now commits in a second round trip.** Its `COMMIT` was pipelined behind the queries that the server judges, so a
  server that adopted the job after a crash could skip a range that had failed the rule or a check. This was found by reading the code.
- **Evidence of the earlier format is not converted.** It lacks deletes and guarded writes. Rehearsing again and comparing with that would
  hide every write since the author's rehearsal, so every row written since the submission is protected instead.
- **The report's order** needs columns, but the primary's counters are per table. If a rehearsal has several risks in written tables, it reads
  up to 200 rehearsed rows of each on the primary. Other rehearsals open no connection there.
- **A truncated baseline first passed more than a full one.** The property test found `SET price = 10.5` landing on an omitted row that a
  customer had moved to 10.5. An unchanged number in a column at risk now counts as the rehearsal's result there.

## Results

| Measure | Result |
| --- | --- |
| The earlier tests' 1,204 executions, now in `internal/engine/overwrite/testdata/cases` | 459 went from landing to refusal, and 11 the other way. The new verdicts were recorded from the new rule. |
| Corpus proposals that need a new directive | 6 of 302 (2%), the same as with the prototype. The last corpus benchmark of the earlier rule refused 3 (1%). |
| Columns at risk in their reports | None in 131, one in 139, more in 32 |
| Heap of the recorder for 10 million writes, without a database | 531 MiB in a rehearsal, and 289 MiB in a landing besides the baseline |

The corpus figure comes from a throwaway program, not from the benchmark. It rehearsed each proposal on the initial data, ran 5,000 transactions of
`traffic.sql`, and executed each again without a commit. The six are `sweep_fee_account`, `recompute_merchant_volumes`, `compute_fee_taxes`,
`compute_tax_by_function`, `purge_oldest_orders` and `delete_expired_tokens`. The corpus does not get their directives, so they count as misses.
The memory figure is from `go test ./internal/engine/overwrite -run MemoryIsBounded -v -overwrite.rows 10000000`.

An independent tester, a model that had read only the manual, predicted 49 of 50 verdicts. The other was a lost write:
`SET n = 105 WHERE n IN (SELECT n FROM a WHERE n > 0)` counted as naming the old value. The other side of an equality may now not read the same table.

## The recorded verdicts of the old cases

The cases' verdicts were recorded from the new rule, and are model-labelled. An independent model tester read the 470 that had changed, replayed 15 through
the command line, and found nine that land although they were labelled refused. The test fixture had not loaded the administrators' declarations, so a declared
column refused them. With that fixed, 19 labels changed to "lands". The tester also doubts eight cases in which a constant replaces a new row's value
by exactly the rehearsed amount. The rule allows that.
That was a denylist, and it missed four kinds of copy: a computed temporary table, an updated one, another permanent table and a setting.
It was replaced by an allowlist: the other side consists of the file's constants. No verdict of the earlier cases changed, except the one that
allowed a subquery on another table. The corpus was not run again.

## Long runs

| Check | Result |
| --- | --- |
| The corpus benchmark at fcce893b, under traffic | 9 of 302 were refused with `overwrite`, against 3 under the earlier rule. 282 landed, against 283. |
| 5,000 new cases under each of `direct`, `optimistic`, queued updates, `shadow` and a series, from the seeds 700000, 710000 and so on | No lost write. The binaries were those of 2497d044, or had the fix below. |
| A second model tester, on 50 new proposals | 48 verdicts predicted. In an hour it found one lost `NULL`: the customer had also changed the row's key, which makes the row new. The manual now says so. |

The queued run first stopped at the seed 700688, where no attempt ever succeeded. A `BEFORE` trigger changed a column that a queued statement read, but only
in a row that a customer had closed since the rehearsal. The copy has no triggers, so each attempt reported it as stale. Counting all stale copies would have
abandoned the queue on really busy rows. Each error now has a digest of the copied values, and five equal ones in a row end the queue.

## The corpus after the exemptions were narrowed

A throwaway program rehearsed each of the 302 proposals on the initial data, ran 5,000 transactions of `traffic.sql`, and executed each again without a commit.
It ran once for each version, and applied only the overwrite rule. The benchmark was not run.

| Version | Passed | Refused |
| --- | ---: | ---: |
| a89314e0 | 295 | 7 |
| df393639, which protects cleared values, business times and deleted keys | 293 | 9 |

The further two are `backfill_running_balance_of_one_account` and `number_invoices_per_customer`.

## The corpus after searches became keys

The same method, with `pgbench --random-seed=1`, ran once for each version. The machine was busy, so the times are not reported.

| Version | Passed | Refused | Baselines of all 302 |
| --- | ---: | ---: | ---: |
| d9f49e7e | 293 | 9 | 77 MB |
| With keys from searches, longer lists, the second execution and the allowlist for amounts | 293 | 9 | 98 MB |

The same nine were refused. The baselines of 16 proposals grew by more than 20 kB, the most by 4.8 MB. The corpus's customers rarely delete a row that a proposal inserts, so this shows the false refusals only.
The first version also took the query of a deferred trigger for a search, and listed 200,000 ledger rows for a single transfer. A trigger that runs after the insert no longer counts.
The later changes for keys with the current time and for `lower()` were not part of this run.
