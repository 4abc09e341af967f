# A new user's trial

Our tests and benchmarks use schemas and proposals that we wrote, so they cannot show what a stranger's SQL does. The tester of this trial was a model that had not written pgland. For the first run it read only the README and the pages that the README links to. It then read the code and fixed the findings in the interfaces, so the later runs are less independent. The proposals and their expected outcomes are model-written and model-labelled.

## Method

| | |
| --- | --- |
| Schemas | Pagila (devrimgunduz/pagila at e0e35a6, a port of Mike Hillyer's Sakila), Luis Rocha's Chinook 1.4.5, and Pascal Thomet's port of Northwind, in three schemas of one database. Neither they nor the proposals are in this repository. |
| Additions | Counters and JSON columns, cascades, an audit trigger, procedures, and a table of 200,000 events. |
| Traffic | pgbench at 120 transactions/s, about 480 row writes/s: rentals, payments, invoices and events. Four rows were each written 24 times a second. |
| Machine | `pgland dev up` with its defaults and PostgreSQL 18.6, on one 4-core AMD EPYC virtual machine. Each version ran once, on one of two such machines. The first run had full copies instead of btrfs branches. |
| Proposals | Backfills, merges, deduplication, erasure, prices, refunds with effects, status repairs, partition moves, archiving, JSON edits, functions, procedures, `DO` loops, up to 40,000 pasted rows, encodings, psql habits, checks over busy tables, and typing mistakes. |
| Oracle | psql applied each landed change to a second database without traffic. After every proposal all tables were compared, apart from customers' own rows, generated keys and clock values. Customers also logged their increments, so a lost one would show. |
| Phantoms | Four slow changes had predicates that customers' inserts matched. Commit timestamps showed whether they had missed a row that committed first. |

The command line ran every proposal. The HTTP API, MCP, a psql session on a recorded branch and the page in Chromium each had one short session. Proposal, server and rule files were also tried in 77 variants of encoding, line endings and spelling; none was misread.

## Counts

| | First run | Later, with 31 more files | Last run |
| --- | --- | --- | --- |
| Files | 149 | 180 | 180 |
| Valid proposals that landed | 92 of 98 | 123 of 129 | **128 of 129** |
| Refused with `contention`, after 2 minutes | 6 | 6 | 1 |
| Landed although a check should have failed | 2 | 0 | 0 |
| Refused rightly | 19 | 20 | 20 |
| Rejected as invalid files | 30 | 31 | 31 |
| Results that differ from plain SQL | 0 | 0 | 0 |
| Customers' transactions that failed | 0 | 0 | 0 |

In the last run, `pgland run` took 0.5 s at the median and 32 s at most, and six landings took over 5 s. 70 were `direct`, 54 `optimistic` and 4 `shadow`. Its 603 effects each arrived once.

The last figure overstates what a stranger will see, because the fixes were made for these files. Of 17 deliberately hard proposals that were new in the middle run, 13 landed.

## Findings

### Wrong results

| Finding | Outcome |
| --- | --- |
| `curl -d @file` removes line breaks. A comment then hid the `WHERE` clause, and an update of one row was rehearsed as an update of all. | A single-line file with a `--` comment is rejected. A rule on `Content-Type` would have missed `-d` with the right header, and unquoted shell variables. |
| With `public.customer` and `chinook.customer`, a check on `pgland_new.customer` saw no row of a change to the second, and passed. | Refused, with both names. If the change writes both tables, the search path still decides: audit schemas often repeat names. |

### Valid proposals that were refused or slow

Nearly all had one cause: customers inserted into a table that a slow step scanned, and pgland could not show that the new rows did not matter.

| Proposal | First seen | Last run |
| --- | --- | --- |
| Keys from a scalar subquery, a temporary table, an earlier write, or `ORDER BY ... LIMIT` | Refused | Land |
| `WHERE data @> ...` on a busy table | Refused | Lands |
| A check on a view with a join and `GROUP BY`; a check with `avg` over a join | Refused | 1.1 to 3.2 s |
| A loop with `EXECUTE` over three busy tables | Landed, then refused | 2.4 s |
| A credit for every active customer, with a webhook each | 43 s | 2.7 s |
| 300 statements on busy rows | Refused in a partial run, just after `shadow` became a default | 2.7 s |
| Deduplication by `id IN (SELECT max(id) ... GROUP BY ...)` | Refused | 8 s, after many retries |
| A check with `count(DISTINCT ...)` over a busy table | 69 s | 32 s, after many retries |
| A check with a window function over a busy table | Refused | 24 s, after many retries |
| `INSERT ... SELECT` whose condition compares columns of two joined tables | 24 s | **Refused** |

The last four are not fixed. They land only if an attempt meets a gap in the traffic, so expect refusals at a higher rate of writes.

### Messages and reports

All of these are fixed.

- On a table of 14 columns, the page showed the changed value off screen, and the report took four lines a row.
- A contended report repeated ten keys for each of twelve attempts. Its refusal named neither the slow statement nor its duration.
- "The fence lasted 58.4 ms" read as a broken promise. The limit is on a customer's wait, and the report now says so. The trial did not measure those waits.
- The API answered unknown paths in plain text, and a JSON body with a SQL syntax error.
- Errors about parameters, arguments and TOML types were in the libraries' notation. `30d` was no duration.
- The invalid line of a UTF-16 file was quoted as raw bytes.
- Rejections of psql variables, inline `COPY`, backticks and typographic quotes did not name the cause or the remedy.
- A check written as `SELECT count(*)` failed without a word that it must return no row.

### Left as they are

- Nine files that psql runs are rejected by design: `BEGIN` and `COMMIT`, meta-commands, inline `COPY`, `SET lock_timeout`, pg_dump's preamble, `ANALYZE`, a temporary view, a temporary function, and a file over 1 MiB. They count as invalid above. Each message says what to do instead.
- `run` of a change that matches no row lands, and its report says that it wrote no rows.
- On a recorded branch, `UPDATE ... RETURNING *` shows a trigger's timestamp. If another write follows, `propose` now needs `--literal`. That is the cost of never landing a value other than the one that the client saw.
