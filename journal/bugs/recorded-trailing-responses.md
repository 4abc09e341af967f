# Recorded files omitted responses on which a client had acted

An independent model tester compared landings with the same psql script on the primary, and found seven differences. The tests are in `internal/generate/recording/responses_test.go`.

| Problem | Rule | Rejected option |
| --- | --- | --- |
| A read or a failed write after the last commit was omitted. We assumed that nothing could depend on it, but a skipped write does. | Every response is asserted, except for final reads outside a transaction block. The same loop in autocommit mode can therefore still skip a row. | Asserting those too, which was built first, refuses files for their verification queries. |
| Two `RAISE` messages had one SQLSTATE. | The message is asserted, unless a built-in error names its constraint. | The detail contains the failing row with its generated values. |
| A returned default from a volatile function counted as generated, although it read a table. | It is asserted, and the replay shows whether it varies. | Requiring `--unasserted` would remove the assertion that is needed. |
| `CASE`, `COALESCE`, a function, or a delete and an insert wrote an unasserted column back. | Only operators and casts make an assignment relative. The write log shows the other two forms. | The overwrite rule starts at the first rehearsal, which is after the branch point. |
| An epoch was sent back as an integer. | Integer constants are compared too. | None. |

The exception for final reads was [removed later](recorded-unproved-exemptions.md).

**Cost.** A verification query or a dry run after the last write can need `--unasserted` or `--omit`. The rate of false refusals is not measured.

**Open.** A constant that the client computes from a returned time, such as an epoch plus 3600, is not recognized. It has an expected failure.
