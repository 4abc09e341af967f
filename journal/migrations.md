# Schema steps around a data change

In one public payments project, 36 of 51 data migrations also have `ALTER TABLE`. That part ran in psql, without a rehearsal, an approval or a limit on its locks.

## Decisions

**A migration is a series with fixed parts.** Leases, the order of parts, pause, cancellation, approval and the audit trail already existed. The data change is the author's file
with the schema statements blanked, so the landing engine and the checker see an ordinary proposal with the author's line numbers.

**Observe, do not predict.** The online form needs generated names, the partitions' index names, the effect of `IF NOT EXISTS`, and whether a table is rewritten. The options were:

| Option | Outcome |
| --- | --- |
| Imitate `ChooseConstraintName` and `ChooseIndexName` | Not built. It needs truncation, encodings and collisions, for two major versions. |
| Generate the steps from `pg_get_constraintdef` | Not built. The printed form of `varchar_column IN ('a', 'b')` parses to another tree, so the dump would differ. |
| Run the statement as written, read the names, roll back, and put them in the author's tree | Chosen. The branch builds each index twice. |

**Compare each statement, not the whole file.** One reference transaction for the file cannot use an enum value that it adds, and would run the data change outside an execution's guards.
If every statement's steps give the same schema and the statement writes no row, the data change starts from the same state by induction. The comparison found a real difference on
its first run: on PostgreSQL 18, `PRIMARY KEY USING INDEX` on a partition makes its not-null constraint local. `pg_dump` prints both alike, so that flag is now exempt on partitions.

**Markers instead of a progress log.** A concurrent index build cannot commit with a record of itself, and a cleanup by name could drop someone else's object. An index is therefore built
under a unique name and renamed. Temporary names for constraints were the first design, but `RENAME CONSTRAINT` needs an exclusive lock that a foreign key otherwise avoids, and customers' errors
would have had the wrong name. A constraint has its real name, and a comment as its marker.

**Search before adding a check.** `NOT VALID` makes a customer's update of a violating row fail. A backfill followed by `SET NOT NULL` beside inserts of `NULL` would have caused such errors until the cleanup. The search costs a second scan.

**A schema session is not a runner's.** Teaching the event triggers which commands a runner may run would have duplicated enrolment. The session drops its runner mark once, before any user code, and is then treated as the role's own login.

## Measurements

All are from three cores of a machine at a load average of 70 to 90, with three nodes. Nothing has run at the reference load.

- A new session's first `ALTER TABLE` compiles the event triggers inside the fence. A rolled-back `ALTER TABLE ... RESET`, which blocks no writer, now precedes it.
  The fences of eight `ADD COLUMN` steps took 16.9 to 25.3 ms without that, and 2.5 to 4.2 ms with it.
- Before that change, a file of ten parts on two tables of 200,000 rows landed in 5.4 s beside 500 transactions a second, with no customer error and a longest transaction of 41 ms.
  A primary key on eight partitions needed seven attempts, because its last fence alters every partition.

## `\gset`

A variable's text is part of the next statement, so `:total / 2` is an integer division even if the column was `numeric`. A subquery on a temporary table would have changed that result.
Such statements are dynamic SQL instead, with the text that psql would send. They lose the plans that need a known statement.
