# Taking psql scripts

**Problem.** In a trial on two public schemas, 10 of 54 ordinary tasks were rejected as files: for `BEGIN`, timeouts, psql
variables or `COPY`.

**Decision.** Translate in the parser, so that the engine sees only ordinary statements and no strategy needs a new case.

| Option for `COPY` | Outcome |
| --- | --- |
| A real `COPY` on the primary | Not built. It cannot be part of a pipelined batch, and every analysis would need a new kind of step. |
| `INSERT ... VALUES` | Not built. libpg_query took 5.3 s for a list of 500,000 constants (1 MB), and a short row would get defaults where `COPY` fails. |
| One literal of an array of records, typed by an empty temporary table | Chosen. PostgreSQL calls the same input functions with the same type modifiers, and the parser sees one token. |

An `INSERT` fires rules and `COPY` does not, so such a table is refused. Property tests compare the translation with `COPY`,
and variable substitution with psql.

`pg_sleep` is removed only after a `LOOP`. Removing it everywhere was the first version; many tests use it as a slow step, and
would have passed without testing anything.

## Line endings

The released version turned CR LF into LF everywhere, so a literal from `pg_dump --inserts` landed changed. Converting only
files whose every line ends in CR LF was considered. It was rejected because psql keeps those bytes too, and psql is the
reference for P2.

## Time to parse

| Input of up to 1 MiB | Cause | Limit |
| --- | --- | --- |
| Nested comments; `+-+-...` | PostgreSQL's scanner rereads a run of operator characters for each token in it. | 300 characters in a run |
| 2,400 nested `IF`s | Branch names were rebuilt at each level, in cubic time. | 100 levels |
| 40,000 variables, 18 s | PL/pgSQL searches its declarations linearly. | 1,000 variables |

The slowest accepted input found has a million operator tokens, and took 9 s on a loaded machine. A repeated request joins
the parse that is running.
