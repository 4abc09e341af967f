# Small inputs exhausted memory, or never got an answer

**Found by** an independent model tester, in four forms.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `RAISE` with 900 MB took over 3 GB in the branch host, and its crashes refused other rehearsals. | Errors were read and stored whole. | A runner's connection cuts the fields of an error of over 1 MiB while it reads them. A notice is limited to 256 MiB. | `TestLargeErrorIsATruncatedRefusal` |
| A line of `COPY` data with 60 million delimiters crashed a server. | Each field and each line was allocated before any limit applied. | A row has at most 1,600 fields, and lines are counted. | `TestInvalidFileIsRejectedBeforeItsExpansion` |
| A payload of 9,994 levels made its proposal unreadable. | Reports embed it beyond the decoder's 10,000. | A payload has at most 1,000 levels. | `TestValidateEffect` |
| A valid file of 60 MB always got 503. | Parsing used up `database_timeout`. | The timeout starts again after the parse. | `TestParsingDoesNotUseTheDatabaseTimeout` |

pgx's `MaxProtocolMessageBodyLen` alone was tried for errors. pgx discards its error in a pipeline and reports a closed connection, so the author got no cause. That still holds for a larger notice, which ends in `internal_error`. The limit at first applied to rows too, and a second tester found that it refused a proposal which reads a value of 140 MB (`TestLargeRowIsReceived`). Rows have no limit. A host that crashes for another cause still fails all of its rehearsals together.

**Cost.** One more copy of each message that a runner receives, not measured. Payloads of over 1,000 levels are refused.
