# New users' trials

Our tests and benchmarks use schemas and proposals that we wrote, so they cannot show what a stranger's SQL does. There were two trials. The second had eight times the traffic and far larger tables, and found far more.

## First trial

The tester of this trial was a model that had not written pgland. For the first run it read only the README and the pages that the README links to. It then read the code and fixed the findings in the interfaces, so the later runs are less independent. The proposals and their expected outcomes are model-written and model-labelled.

### Method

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

### Counts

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

### Findings

#### Wrong results

| Finding | Outcome |
| --- | --- |
| `curl -d @file` removes line breaks. A comment then hid the `WHERE` clause, and an update of one row was rehearsed as an update of all. | A single-line file with a `--` comment is rejected. A rule on `Content-Type` would have missed `-d` with the right header, and unquoted shell variables. |
| With `public.customer` and `chinook.customer`, a check on `pgland_new.customer` saw no row of a change to the second, and passed. | Refused, with both names. If the change writes both tables, the search path still decides: audit schemas often repeat names. |

#### Valid proposals that were refused or slow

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

The last four landed only if an attempt met a gap in the traffic. The second trial fixed their kinds.

#### Messages and reports

All of these are fixed.

- On a table of 14 columns, the page showed the changed value off screen, and the report took four lines a row.
- A contended report repeated ten keys for each of twelve attempts. Its refusal named neither the slow statement nor its duration.
- "The fence lasted 58.4 ms" read as a broken promise. The limit is on a customer's wait, and the report now says so. The trial did not measure those waits.
- The API answered unknown paths in plain text, and a JSON body with a SQL syntax error.
- Errors about parameters, arguments and TOML types were in the libraries' notation. `30d` was no duration.
- The invalid line of a UTF-16 file was quoted as raw bytes.
- Rejections of psql variables, inline `COPY`, backticks and typographic quotes did not name the cause or the remedy.
- A check written as `SELECT count(*)` failed without a word that it must return no row.

#### Left as they are

- Nine files that psql runs are rejected by design: `BEGIN` and `COMMIT`, meta-commands, inline `COPY`, `SET lock_timeout`, pg_dump's preamble, `ANALYZE`, a temporary view, a temporary function, and a file over 1 MiB. They count as invalid above. Each message says what to do instead.
- `run` of a change that matches no row lands, and its report says that it wrote no rows.
- On a recorded branch, `UPDATE ... RETURNING *` shows a trigger's timestamp. If another write follows, `propose` now needs `--literal`. That is the cost of never landing a value other than the one that the client saw.

## Second trial

The tester was another model. It wrote 60 files after reading the README, the pages that it links to, and the first trial's scripts. It knew the four open kinds above and included each, so the mix is harder than a random one. The proposals and their expected outcomes are model-written and model-labelled.

### Method

| | |
| --- | --- |
| Schemas | Microsoft's AdventureWorks, in the port in morenoh149/postgresDBSamples at 2bdc953, and Jannik Arndt's web shop (JannikArndt/PostgreSQLSampleDatabase). Neither they nor the proposals are in this repository. |
| Data | Generated up to 150,000 customers, 650,000 orders and 1.5 million order lines, with planted duplicates. AdventureWorks' persons, sales orders and transaction history are wholly generated. Added: three columns, a voucher table, and indexes on foreign keys. |
| Traffic | pgbench at 1,000 transactions/s: orders, sign-ups, shipments, carts and profile edits. Customers and articles are Zipf-distributed (1.05 and 1.1). |
| Machine | `pgland dev up` with its defaults and PostgreSQL 18, on a 6-core AMD EPYC virtual machine. Each version ran once, on one of two such machines. |
| Oracle | Each customer's transaction logs its arguments. Afterwards a second database replays those and the landed changes, as plain SQL, in the order of their commit timestamps. All 79 tables are compared, apart from clock values and generated keys. It does not verify effects or the checks' verdicts. |

Of the 60 files, 54 are valid, two must be refused, and four are rejected by design: three with `BEGIN`, of which one also has psql commands, and one in Latin-1.

### Counts

| | First try | With partitions | Last full run | 15 further proposals |
| --- | --- | --- | --- | --- |
| Valid proposals that landed | **33 of 54** | 50 of 54 | **51 of 54** | **9 of 15** |
| Refused with `contention`, or cancelled | 18 | 4 | 3 | 6 |
| Refused for another reason | 3 | 0 | 0 | 0 |
| Customers' transactions replayed | 2,909,778 | 728,204 | 278,366 | 776,036 |
| Tables that differ from plain SQL | 0 | 0 | 0 | 0 |
| Customers' transactions that failed | 0 | 0 | 0 | 0 |

- The last full run cancelled a proposal after 45 s, and the two other later runs after 130 s.
- Each refusal takes two minutes, in which the tables grow. So the first run's later proposals met larger tables than in the other runs.
- The middle columns overstate what a stranger will see, because the fixes were made for those files. The last column is the better estimate. Those 15 ran once, and nothing was tuned for them. Their author knew the code by then.
- The trial did not measure customers' waits.

### Findings

| Kind | Proposals | Outcome |
| --- | --- | --- |
| Deduplication by `row_number()`, `min(id)`, `GROUP BY` or a self-join | 4 | Land in 2 to 7 s, by partition. |
| `UPDATE ... FROM` a grouped subquery; `INSERT ... SELECT DISTINCT` | 5 | Land in 2 to 7 s. |
| A check with a window function | 1 | Lands in 3 s. |
| Deduplication by one column with `NOT EXISTS` on another | 1 | Lands in 3 s, since a change is followed through one join. |
| `count(DISTINCT email)` in a check, without an index | 1 | Lands in 3 s, since the keys of each partition are kept in memory. |
| Busy counters recomputed from a sum | 1 | Lands in 3 s, on maintained totals. |
| 1,500 updates by key, one of them on a busy row | 1 | Lands in 4 s. All 1,500 had been repeated inside the fence. |
| `SELECT count(*)` before and after an update | 1 | Lands in 1 s. Such a query is omitted. |
| `pgland_new.customer`, with that table in two schemas off the search path | 2 | Land. The refusal had also suggested the wrong schema, and had hidden a third proposal's failed check. |
| `INSERT ... SELECT` with `NOT EXISTS` on its empty target | 1 | Its first rehearsal took 124 s. It landed in later runs, on smaller tables, so no fix can claim it. |
| An update from a `DISTINCT ON` subquery | 1 | It was staged for 7 minutes, with customers' latency at 27 ms instead of 3, although any new order restarts that. In place it landed in 10 and 11 s, but the last full run chose `shadow` again. Such a conflict now keeps it in place; that fix has not run under load. |
| Vouchers for 5,500 big spenders; a flag on 1,900 first orders | 2 | **Open.** Customers change some of those partitions during the early part. The result would be the same, but nothing compares results. |

Reading the code for these found one more: a `NOT NULL ... NOT VALID` constraint, new in PostgreSQL 18, made a unique column with NULLs count as a key.

The six misses among the further proposals:

| Proposal | State |
| --- | --- |
| `NOT IN (SELECT x ... WHERE x IS NOT NULL)` on a nullable column | Now has a partitioning. It has not run under load again. |
| Erasure by a temporary table of addresses, joined on `lower(email)` | Open |
| Deduplication by `ctid` | Open |
| A slow check with `UNION ALL` | Open |
| A slow `SELECT count(*)` after `SET search_path` | Open |
| A condition on the top 500 customers by revenue | Open |

A `contention` refusal joined the slowest step and the obstacle to `shadow` in one sentence, and its hint began with that obstacle, which is often not the best remedy. The obstacle now has its own sentence, and its hint comes last.

### Repair by partition

Most refusals had one cause: a slow step read a whole table into which customers inserted. Nearly all of those steps treat each value of some expression on its own.

| Option | Outcome |
| --- | --- |
| A rule for each shape of deduplication | Not built. The trial alone had five shapes. |
| Run the statement whole, then again for the changed partitions | Not built. It holds its row locks during the scan, and it cannot tell afterwards which partitions it wrote. |
| Watch the partitions from a second session | Not built. That session cannot see the writes of earlier statements. |
| **Scan without writing, then write only the partitions that have rows** | Chosen. The early part is ordinary SQL with a list of values, which the seal validates. The new code shows only that no other partition has rows. |

The landing's own writes would distort a later look at a partition. So the early part must include every partition that the landing has changed, and the next attempt adds any that it lacked.

Two tests compare with plain SQL. One checks the proof for 41 statements on random rows, half of which must not be divided in the obvious way. The other lands 19 proposals under seeded concurrent writes, and passed with 100 landings of each (`-partition.trials 100`). It caught each of four deliberate defects: ignoring a row's old partition, ignoring the landing's own writes, ignoring them only before the statement, and skipping the last round. The third needed a further case.

Wrong guesses:

- **A slow statement shows itself by conflicts.** Recomputing ten busy counters only ever timed out, so no table was known to be busy and the totals were never tried.
- **Without an index, a pause in the inserts will come.** At 50 inserts a second and 25 ms a scan, none came in two minutes.
