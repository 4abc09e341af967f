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
