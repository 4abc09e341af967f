# Overwrites that the analysis cannot see

## Problem

The rule applied only to constants that the analysis could trace to the file. `SET balance = 105` in dynamic SQL, a
trigger, a rule, a loop variable or a function without literal arguments replaced a customer's deposit and landed. The
manual said so, which helped nobody. The reverse was wrong too: one constant in a `MERGE` or `DO` block refused every row
of that statement that a customer had changed, also those with relative updates.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Trace more constructs | Never covers dynamic SQL or other languages. |
| Refuse whenever an untraced write finds another old value | Refuses every balance-maintaining trigger on a hot row. |
| Rehearse twice, with perturbed rows | Doubles the rehearsal, and a perturbed value can violate a constraint. |
| **Compare the two executions that exist: the old value differs and the new one does not** | Needs the new values too, and all columns where the table is unknown. |

The analysis now has three answers for a write: proven read or current data (exempt), proven constant (the old rule), or
neither (the comparison). A wrong guess towards "neither" costs memory, and rarely a refusal.

## What the comparison needed

| Case | Without care | Decision |
| --- | --- | --- |
| A trigger sets `is_dirty = true`, as it did for the customer | False refusal | A write that changes nothing passes. |
| The proposal sets 105, and a customer added 5 to 100 | That exemption loses one of two increments | Numbers are not exempt. |
| `+5` twice, from 100 and from 105, compared after the first | Both reach 110 | Writes are paired by position, from both ends, and compared again when a row gets more. |
| `SET token = random()`, then `SET token = 'x'` | Refused with no customer at all | The original value is recorded from the earlier write. |
| `updated_by := current_user` under dynamic SQL | False refusal on every hot row | After the rehearsal, the triggers of the written tables are analysed. |
| A dynamic audit trigger | Every column of the statement's own rows is compared | Writes inside triggers are classified apart from the statement's. |

Looking for these showed misses in the old proof of a read. `CASE id WHEN 1 THEN 105 ELSE balance END`, another `MERGE`
clause, the other branch of an `IF`, and a `SELECT` after the write in the same `DO` block all counted as reads.

## Evidence

A property test expresses random constant and relative writes in 20 ways. Its oracle knows only what each write means.
Its 117th case was a miss: a relative update inside `CASE` counted as a read for a later constant. After that fix, 2,000
cases (446 overwrites) had neither a miss nor a false refusal.

A second property test varies the key, partitions, upserts, triggers, migrations and the time zone. Its oracle also knows only what each write means.
`go test ./internal/engine/execution -run AcrossSchemas -rapid.checks 5000 -v` prints its false refusals.

## Open

The images stop at 2 million rows or 128 MiB, and the proposal is then refused. Ten million rows would need 16 bytes
each even as hashes, in a row of the primary and in the leader's memory.
