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

## Domains, JSON and joins

Found by reading the code. The refusal of an ordinary audit row was found by an independent model tester.

**Symptom.** A period was stored inverted if its columns were domains, if its start came from JSON or a join, or if it was a JSON object. An audit row of `OLD.*` and `now() AS archived_at` was declined, so a busy table with the two usual triggers was refused.

**Fix.** The guard no longer asks where a later time came from. Beside a staged time that may end a period, any time of the staging that is not the staged one plus whole seconds declines. A list of names, such as `archived_at`, marks a time that only says when its row was logged. It is exempt as a modification time is, and as it already was beside `to_jsonb(OLD)`. Such a row's `archived_at` can therefore precede its copy of `updated_at`.

**Why the modification time stays open.** Three requirements cannot all hold: one `now()` for the landing, no later time in a changed row, and a swap under inserts. A staged time in the future only moves the inversion to the customers who wait behind the fence, whose `now()` is earlier. Plain SQL keeps the first and the third: `TestPlainTransactionStoresAModificationTimeBeforeTheCreationOfItsRow` gets the same inverted row without pgland. A time for each repair would give a result that no transaction can.

**Cost.** Each inserted JSON value is parsed twice more. A deadline with a fraction of a second that passes during staging declines. Neither was measured.

**Tests.** `TestStagedTimeIsNotStoredBesideALaterTimeOfItsRow` in internal/engine/shadow.
