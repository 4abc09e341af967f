# A recorded file landed on data that its client had not seen

An independent model tester found each case. The fixes found three more: the order of `INSERT ... SELECT ... RETURNING`, an unasserted expression, and an inheritance child.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A last read had decided against a write, and the file landed after its value changed. JDBC lost the read of a transaction too. | Final reads outside a block were dropped, and a `BEGIN` without a Sync was not noticed. | Every read is asserted. |
| A row was deleted although a customer had corrected its `tsquery`. A domain's check that read a table was lost too. | Errors were selected by a list of data classes. | Every error of an execution is asserted, apart from a list of transient ones. |
| A returned key or token was another one after the landing. | An unpinned value needed a flag only before a later write. | It always needs one, and so does a returned time. |
| A write replaced an unasserted column without `--literal`. | Columns were matched by name, and the write log has nothing for `TRUNCATE`. | A column stands for its sources in views, expressions, functions, generated columns and children. `TRUNCATE` and dynamic SQL count as a delete. |
| A job was queued and not started, because two transactions shared one `now()`. | Only the replay could find that, on the branch point's data. | A statement is rejected if it can use a stored time after another transaction has read the clock. |
| A writing query's rows came in another order. | Only reads asserted the order of a view. | Queries and inserts do too. |

Rejected option: rejecting each session in which two transactions read the clock. Two saves beside an `updated_at` trigger would need a flag, although nothing uses either time.

Failed attempt: taking each reference to a stored time for a use, and only some for a copy. A second tester copied a time through a trigger, `RETURNING`, a star and a generated column, and showed that six ordinary sessions were rejected. Each reference now has its target: a plain copy passes the time on, and a test for `NULL` uses nothing.

The analysis of the clock follows functions, triggers, defaults, views, rules, policies and cascades by name, and takes dynamic SQL for anything. It does not follow user-defined operators, casts and aggregates, or a comparison of whole rows.

Exemptions that stay: notices, an error's detail, catalog queries, the success of [some rolled-back inserts](recorded-rolled-back-insert-success.md) of constants, and what the flags name.

**Cost.** A verification query at the end is asserted, so it can refuse the file, and needs a flag if it returns a generated value. So does a last `RETURNING created_at`. The rate of these refusals was not measured.

**Test.** `exemptions_test.go` and `TestResponsesAfterTheLastWriteAreAsserted` in `internal/generate/recording`.

With each fix reverted in turn, the random programs found its wrong result, counted from seed 9,000: a last read in 106 cases, an error's class in 117, a returned key in 8, a view's alias in 225, and the shared `now()` in 318.
They send no `BEGIN` without a Sync, whose read was lost by the same rule as the last reads.
