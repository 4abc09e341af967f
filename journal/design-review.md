# Design review

## Problem

The packages were written in parallel, so plumbing was written more than once. Nothing compared the
manual with the program, or the documented layers with the imports. A model that wrote none of the
product reviewed it for one-way imports, one job per file, logic written once, standard names, dead
code and true documentation.

## Method

| Check | How | Result at 09cae31 |
| --- | --- | --- |
| Reading | All of `api`, `approval`, `auth`, `changefeed`, `config`, `doctor`, `mcp`, `outbox`, `server`, `web`, `client` and `model`, and the manual. Of the other packages, the list of function names. | See the findings. |
| Imports | `go list` against the table in `docs/design/architecture.md` | No import pointed upwards, except to the utilities under `config`. Nine packages were missing. |
| Duplicates | Runs of six equal or equally shaped lines | 300 pairs, of which 42 remained without import blocks and declarations. Five of those were textually equal. |
| Dead code | `deadcode`, and a type-checked search for declarations and fields that nothing reads | `deadcode -test` found nothing. The search found the items below. |
| Tests that assert nothing | The 41 of 465 tests without a direct assertion other than `require.NoError` | None: each asserts through a helper, or success is its claim. |
| The manual | The README's first proposal on a local cluster; `--help` of every command, `/openapi.json` and `/metrics` against the pages | Four statements were incomplete, and 16 metrics were listed nowhere. |
| Input files | 130 variants (encodings, line ends, pasted characters) of two proposals and three TOML files | No silent misread and no crash. One message was wrong. |

## Findings

| Kind | Instances | Now | Kept fixed by |
| --- | --- | --- | --- |
| A wait that a context can end | 20 copies of one `select` | `clock.Sleep` | |
| SQLSTATEs | pgland's codes in three packages, four copies of the extraction, two lists of transient classes | `internal/base/sqlstate` | |
| The current timeline | Four copies in Go | `primary.TimelineSQL` | |
| Loading a CA file | Three copies | `internal/base/cafile` | |
| Parsing an expression | Two copies | `syntax.ParseExpression` | |
| Tests' query helpers | Copies in five packages | `internal/testing/pgtest` | |
| Thousands separators | Written by hand | A library that was already linked | |
| Unused declarations | Two write rates, a role filter, a commit time, the seal's flag for time, and seven more | Removed | `TestExportedDeclarationsAreUsed` |
| Directives for linters that do not run | 30 | Removed | |
| Files over 400 lines | Two | Split | The linter, for Go |
| Two migrations with one number | One | Each name starts with its version. | `TestMigrationsStartWithTheirVersion` |
| Metaphors and non-verbs as function names | 18, such as `absorb`, `chargeRead` and `learnTables` | Renamed | |
| A switch without its reason | `allow_shared_network` | Commented | |
| The package table | Incomplete | Rewritten as a total order | `TestImportsFollowTheDocumentedOrder` |
| Links, paths, flags, settings and metrics in the manual | Metrics and installed objects stood on several pages. | Each stands once. | The other tests in `internal/testing/conventions` |
| A no-break space in TOML was reported as `Â` | One | The message names it. | `TestLoadNamesTheLineOfEveryError` |

One merge changed behaviour. The API's list of transient errors lacked class 58, so an I/O error on the
primary was a 500, which clients do not retry. It is now a 503.

## Wrong guesses

- **The pairs of duplicates were not the backlog.** 86% of them were import blocks and declarations. The
  copies that mattered had three to five lines, below the threshold. Searching for one library call,
  such as `time.After` or `AppendCertsFromPEM`, found them.
- **`deadcode` was not enough.** It counts a method as live if reflection could reach it, and ignores
  fields and constants. The seal updated a map for every change in the feed, for a rate that only its test read.

## Left as it is

- The checker keeps its own timeline query, sleep and file parser, because it must share no logic with
  the product. A migration has the timeline query once more, because the probe must work before `init`.
- `readJSON` stands twice, and so do six lines that enter a fence, three of which are `defer` statements.
- A method whose receiver is its noun keeps a bare verb, such as `Pool.Close`. `obstacle`, the reason why
  a change cannot be staged, is an everyday word in about 90 places, including SQL and stored JSON.
- A destination's `type` and `tls` are strings. The TOML decoder reports only a type's name, so a named
  type would make the message for a wrong value worse.
- `Footprint.IsTimeDependent` and `Index.GetStatistics` are read only by tests.
- The test for unused declarations compares names, and the one for settings searches the source for the
  word. Both miss a name that is also used for something else. Defaults are compared only for
  `docs/reference/configuration.md` and the packaged files.
- `internal/branch`, `footprint`, `seal` and `recording` were not read line by line.

## Later changes

Most of the later changes to `landing`, `decompose`, `scheduler`, `shadow` and the migrations were read as
diffs. The page store was not.

- The swap's check of open snapshots skipped a transaction that began before a backward step of the clock.
  That was found by reading, and fixed in d988de9. It has no regression test.
- The manual named one of the five direct writes to PostgreSQL's catalogs. It now lists all.

## Changes to fault tests

Each later change to the checker, the fault suite and the end-to-end tests was read by a model that had
not written it.

| Change | Judgement |
| --- | --- |
| The sampler of waits uses exact starts, and sums a statement's waits (4500174) | Stricter: no lower bound shrinks. Its upper bound was unsound after a long gap, which 24ed3b7 fixed. |
| Standbys' storage is checked first (5caddac); a diverged standby does not count (a41017f); only deadlines end a stopped server's landing (e39c2d4) | Stricter |
| Resume limits under another tool's faults (c46fdf5, 1c2c2de); the audit trail (3e81e4a, fd3be83) | New checks |
| An index that is being dropped is skipped (9749773) | As strict: invalid indexes were never listed. |
| A swap that skips its failpoint is repeated (3ce325d) | As strict: every phase still gets its fault. |
| Fewer clusters run at once (57f0768, 6e98a7b) | The same limits, with less competition for CPU time |
| The `COPY` readers keep short snapshots half of the time (9600c30) | As strict for P3, and adds savepoints. **Easier for liveness**: with the old readers, one swap committed in 13 minutes. |
| The 50 ms test allows 1 s on fewer than 8 cores (22166b3) | **Looser there**, and unchanged otherwise. A first version allowed 1 s everywhere (d6341e0), and was reverted. |
