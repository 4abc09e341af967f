# Generated cases for landings in place

The differential test's grammar missed several wrong results of views and footprints. Its tables are small, its customers avoid
the landing's locks, and only staging scenarios had maintenance. `GenerateInPlaceScenario` adds eight kinds of case with random
keys, settings, rows and plans. They are templates, not productions of the grammar, so they do not combine with its other features.

Each fix was reverted in turn, and `TestUnreportedEventsDuringALandingEqualPlainSQL` ran with seed 1:

| Reverted fix | Found |
| --- | --- |
| Locking clauses | Yes |
| One text for a `timestamptz` or `bytea` key | Yes |
| No division by a key with several texts | Yes |
| `ctid` | Yes |
| Unchanged TOAST values after a failed probe | Yes |
| `IMMUTABLE` functions that read a table | Yes |
| The second identity column | Yes |
| A subquery in `RETURNING` | Yes |
| A locked table that counted as temporary | No. The commit must fall between the view's copy and the function's `LOCK`, in one attempt, and no failpoint lies there. |

The first cases for key texts and identity columns found nothing. A wrong order that already shows on the branch fails the plan's
verification, so the rows must begin to match after the rehearsal. Customers reach the range of an unused sequence, and the repeated attempt then hides the order.

No case is generated for the barrier's caught lock timeout, a partition's `NOT NULL` under summed updates, a `regclass` key, the names in `RETURNING`, or an omitted
assertion. Each has a test of its own, listed in [bugs](bugs).

## The overwrite rule

The differential test accepts any `overwrite` refusal after a customer's commit, and any landing that equals plain SQL, so it cannot find a lost write. The rule's property test can, but its four tables reached few of the fixed bugs.
`special_cases.go` adds a directive for one partition, a delete beside an unrelated insert, a write in a trigger's condition, soft-deleted rows, a second unique key and nested constants. They use their own random stream, so each earlier seed keeps its case.

Each fix was switched off in turn in a throwaway build, and the cases ran from seed 1 as written:

| Reverted fix | First seed that finds it |
| --- | ---: |
| A cleared `NULL` is protected | 58 |
| Only a modification time takes `now()` | 45 |
| A deleted key is not inserted | 9 |
| A directive covers only its partition | 54 |
| An insert into another partition is no move | 150 |
| A partial index pairs no delete with an insert | 20 |
| A write in a trigger's condition is not exempt | 112 |
| Nested constants in a new row | 56 |
| The columns of a search are a key | 64 |
| A row outside a partial index releases no key | 20 |
| A row outside a partial index is no rehearsed insert | 14 |
| An update or a paired insert assigns a deleted key | 34 |

The first version of the second key's case raised a false alarm at seed 118: the file changed the `id` of a row that a customer had written, and the oracle follows rows by `id`. Customers now leave that row alone.

These fixes have no generated case, and each has a test of its own:

| Fix | Why |
| --- | --- |
| The age of a row after 2^31 transactions | It needs a server whose transaction IDs are advanced, and the cases share one. |
| Unread keys, generated keys, and keys with the current time | They need a table that the rehearsal cannot list, or an expression as the key. The oracle reads whole tables by `id`. |
| A temporary table's default, a `money` key, and a loop with `COMMIT` over locked rows | The grammar has no such default, no second locale, and no reference that commits. |

A quarter of the differential test's cases have no directive, so its deletes do meet the rule. It requires that none is refused without a customer's commit.
