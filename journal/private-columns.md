# Private columns

An agent whose role could not read all of a table left its reviewer with counts only, had no undo, and could not use `pgland_new` for the columns that it could read.
The capture already had every value. Only the encoder and the samples dropped them.

| Question | Options | Choice |
| --- | --- | --- |
| Where a reviewer's samples come from | Decode the row log for each response, which can take 32 MiB and has nothing for a large change. A second, private list of samples. One list, filtered on the way out. | One list. Every response with a result already passed a filter, for later revocations. |
| Which column a grant names | Its name can pass to another column, and a restore changes its number. | Both must match. |
| Row security | Evaluate the viewer's policies on stored rows, which needs a session of that role and tables as they were. | A viewer under row security sees only counts. |
| A denied column in `pgland_new` | NULL keeps the row type, but `WHERE email LIKE ...` would then pass without seeing anything. | The image lacks the column, so the check fails with an error. |
| A refused erasure | Forgetting it at once hides the error from its author. | One hour |

The refusal for `pgland:target` quoted the keys of the samples, which had been safe only because unreadable tables had none. It now tests the role's access itself.
