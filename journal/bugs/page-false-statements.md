# The review page made false statements

An independent model tester found these in Chromium. No row was lost or wrong.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A dialog named conditions that had ended, or none of those that applied, and the proposal landed at once. | Its text was fixed when it opened, and each dialog had its own logic. | One function describes the proposal as the action would leave it. The dialog follows each poll and each entered time. A confirmation reads the record again, and does nothing if the text has changed. |
| During a freeze, a window or a time was not named. | The server returned only the first hold. | A hold has the next one. |
| A cancellation named one of two dependent proposals. | The page counted direct successors. | The server counts all. |
| After the verdict, the page kept successors, an undo button and erased rows. | It stopped polling. | It continues. Badges, the timeline and a series' counts show an undo, and an erasure is announced. |
| Unsent effects of a series were "released". A refused part read like one that was never tried. | The page had only the rehearsal's result. | It shows the released counts and the refused part. |
| The rows of a migration with two data changes were "not stored", and one that failed in its third part had two. | The rehearsal discarded both logs and the failed part. | It joins the logs, within the limits of one, and lists that part. |
| A search for `vip=true` or `id>7000` found "no row". | It compared printed text. | It compares common types by value, and is an error if it finds nothing and cannot evaluate a term. |
| A CSV value could not be recovered. | `=1` and `'=1` were printed alike. | A leading apostrophe is escaped too. |
| A refused proposal with one of two approvals was "approved". | Its record does not say whether they sufficed. | The page and the report list them as approvals. |

A migration's strategy, its "other objects", its headings at phone width, the legend of the fences and the message to an agent were corrected too.

**Cost.** An open page of a finished proposal keeps one long poll. A confirmation takes one more request. Neither was measured.

**Test.** `current_state_test.go` and `migration_test.go` in `internal/interfaces/web`, in Chromium.
