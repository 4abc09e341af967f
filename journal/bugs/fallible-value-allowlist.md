# The allowlist for materialized values was too narrow, and had two gaps

**Found by** an independent model tester, in the [fix for materialized columns](unread-materialized-column.md). The allowlist has since been deleted.

**Symptoms.** A `WITH` query with two references called `to_char` or `split_part`. A check lost its view, a large update could not be staged, and both were refused with `contention`.
Conversely, an unread value from `LATERAL (VALUES (require_funds(balance - 10)))` was not evaluated, and a negative balance landed. So did an unread `doc - 'k'` on a JSON scalar.

**Cause.** The allowlist lacked common functions. Only select lists were compared with it, and it had `-` for every operand type.

**Fix.** It has more functions, some only with a constant format, pattern, length or key. `VALUES` lists and functions in `FROM` that take a column are inspected too.
In a statement that uses the `-` of `jsonb`, that symbol needs a left operand that is a number or a time. The hint of `shadow` names `NOT MATERIALIZED`. No other attempt was made.

**Cost.** A materialized query with a function such as `jsonb_array_elements(column)` in `FROM` is now treated like one with a division. The time is not measured.

**What remains.** A built-in function outside the allowlist counts as able to fail, even if it cannot. An invalid constant format in an unread value raises no error.

**Tests.** `TestOnlyMaterializedValuesThatCanRaiseAreUnsupported` and `TestObstacleOfAMaterializedQueryInAViewSuggestsInlining` failed first.
