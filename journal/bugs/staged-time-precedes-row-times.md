# The staged time preceded times that customers had stored

Found by reading the code.

**Symptom.** A history trigger stored a `valid_to` before its `valid_from`. `SET ended_at = now()` ended a row before its `created_at`. With `tstzrange`, a valid file was refused with `sql_error`.

**Cause.** `now()` is the start of staging, and repairs apply it to rows that customers wrote later.

**Fix.** Guards decline the strategy at the first such row. One covers an inserted row that has the staged time beside a time from staging which it copied from its origin, under another name or from a value that the change replaces. The other covers a statement that assigns the staged time to a row all of whose other times are later. Modification times are exempt, so a table with an `updated_at` trigger still lands under traffic. An inverted range declines too.

**What no staging can fix.** One transaction has one `now()`, and every staged row has it before the swap's time is known. These designs were considered and rejected:

| Design | Why not |
| --- | --- |
| A repaired row gets the time of its repair. | The landing would have many values of `now()`. |
| The staged time is in the future, and the swap waits for it. | Customers write between that time and the first fence that succeeds. A fence that spans the time gets one try for each staging of all rows. |
| Every change that reads `now()` is declined once a customer stores a later time. | No table with `updated_at` would be swapped under traffic. |

So a modification time can still precede the row's `created_at`, and a comparison with `now()` has the result that it had at the start of staging. A long transaction in psql also has an early `now()`. For the same reason, a backfill under `CHECK (updated_at >= created_at)` cannot land while customers insert rows that it changes.

**Cost.** Such a change lands in place or is refused, if customers write those rows during staging. A copied deadline that passes during staging has the same effect. Each batch has one more query for each guard. Not measured.

**Tests.** `TestStagedTimeIsNotStoredBesideALaterTimeOfItsRow` in internal/engine/shadow.
