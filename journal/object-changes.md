# Backup tables, setval and view refreshes

**Problem.** Four kinds of ordinary script were rejected as files: those with a temporary function or view, a backup table, `setval`, or
`REFRESH MATERIALIZED VIEW CONCURRENTLY`. The last three change something that the capture triggers do not see.

**Decision.** Each such change adds a row to `pgland.pending_objects`. A rollback removes the row with the change, the report lists
the rows, and the verdict completes and deletes them. No strategy has a case for them.

## Backup tables

| Option | Outcome |
| --- | --- |
| Create the table before the landing | Not built. A refusal or a crash would leave it. |
| Capture its rows like any table's | Not built. Its OID differs in every execution, and a backup would double the cost of capture. |
| Analyse it as a temporary table | Chosen. No other session sees it before the commit, which is the only property of a temporary table that the analysis uses. |

Enrolment runs several commands, so it happens at creation, where the plan can put it before the fence. The triggers stay disabled, and the verdict
enables them with one catalog update. Only names that the file spells are allowed, so dynamic SQL still cannot create a table.

Two wrong guesses, both found by tests:

- A table's schema version hashes every relation of the same name. `backup.accounts` therefore outdated the rehearsal that had created it.
- The backup's `SELECT *` counted as proof that the author had read each column, which turned the overwrite rule off for the most careful scripts.

## setval

| Option | Outcome |
| --- | --- |
| The real `setval`, if it is forward | Not built. A customer's `nextval` can pass the target between the comparison and the call. |
| `ALTER SEQUENCE ... RESTART` | Not built. It is transactional, but waits for every open transaction that has used the sequence, and those cannot commit behind a closed gate. |
| One `nextval` with the distance as its cache | `reserve_keys` does that. PostgreSQL loops over the cache while it holds the sequence's page, so it does not suit a distance of 10^12. |
| One `nextval` with the distance as its increment | Chosen. It is atomic and relative, so it cannot move backward. |

With a cache of 1 that call would write no WAL while earlier values remain reserved, and a failover would lose it. A cache of 33 forces the record, and a
temporary bound keeps the record from reserving 32 more distances. The first version overshot an unused sequence by one, because a first `nextval` adds no increment.

Rewriting the call in the file would miss stored functions and the usual loop over `pg_get_serial_sequence`. The copy of `setval` that `disable_functions` installs covers them.

A backward call cannot simply be an error. `setval(sequence, max(id))` is slightly backward on any live table, and on every branch, whose sequences are up
to 32 ahead. So it is skipped, and refused only if it would repeat keys of the owning column or restart the sequence.

## Refreshes

A refresh stays opaque to the analysis. Its query could be analysed, but later reads of the view would then be probed on its old rows.
A refresh must equal the state at the commit point, so a slow one over busy tables has no plan. Running it after the commit would land, but
readers could see the rows without the view.
