# Searches before inserts refused valid changes, and missed deleted rows

Found by an independent model tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An insert after a report, or with `max(version) + 1`, was refused | Every earlier scan was a lookup | Those two kinds of scan are none |
| So was one beside a row older than `sent_at > now() - ...` | The list used only literals | It also uses the rehearsal's bound |
| An upsert was refused beside a row outside a partial index | The list had every row | It has the indexed rows |
| A new key under `NULLS NOT DISTINCT` was refused | It counted as an unknown equality | It uses the folded list |
| A key from `now() + '1 day'` under an expression or an exclusion never landed | Only `now()` itself was recognized | Such a time is hashed as its offset |
| `SELECT balance + amount INTO` was no increment | Only a bare column counted | The expression is tested |
| A deleted row with a NULL in its unique key returned | The key replaced the lookup, and ignores NULL | A nullable key of several columns replaces it only if all are equated |
| So did one found by an anti-join | The column of `IS NULL` was hashed | A `NOT NULL` one is omitted |
| So did one found by a range or a list | That column was hashed | `EXISTS` gets a second lookup without it |
| So did one whose value another deleted row had | Any written row released the value | Not if the rehearsal left a row with it |

**Open then,** and fixed by [another rule](searches-needed-a-case-for-each-form.md): dynamic SQL, expressions and joins. A test for a live row needs a query during the landing, and a plain insert beside hidden code cannot be told from a hidden upsert.
A second execution for keys from the clock was rejected: it would pass every key of that index, including a deleted one.

**Cost.** A partial key is listed twice, and a search with a range can have two lists. It was not measured.

**Tests.** `TestCases` in internal/engine/overwrite: `scans_that_decide_no_insert`, `searches_with_other_conditions`, `increments_in_select_into` and `keys_with_the_current_time`.
