# Revisions of a change

Two revisions of one credit were both approved, and both landed. Nothing connected them.

| Question | Chosen | Rejected, by reasoning and without a prototype |
| --- | --- | --- |
| What admits one landing? | A unique index on the change key of the proposals that are not refused | An index on landed proposals only, as for an undo. Two revisions could then be open, and a reviewer could approve the outdated one. |
| When is the previous revision refused? | After the insert, in its transaction | A `BEFORE INSERT` trigger. It also fires when `ON CONFLICT` discards a repeated submission, which would refuse the newest revision. |
| What serializes submissions? | A row for each change | An advisory lock, whose keys the application can take too. |
| A series with a landed part | Counts as landed | Allowing a revision, which would apply the first key ranges twice. |
| Users' text in Markdown | The terminal's report as an indented code block | Tables with escaped cells. They need a second renderer, and hosts add syntax of their own, such as mentions. |

The example pipeline first selected the reviewed revision by an idempotency key with the head commit. That failed twice. A merge whose push job never ran submitted and landed
another file, and a force push to an earlier commit got its superseded proposal. The pipeline now compares the file with the open revision, and a merge never submits.
