# Generated migrations beside a customer's writes

## Problem

Testers found lost writes, stale steps and wrong cleanups in migrations, each by one script. The earlier generator made one write between two parts, without the server.

## Options

Replaying the customer's writes in psql needs their order relative to the file's commits, and a block's parts have no single commit. So each write has an ID of its own, and its outcome must be one that psql gives that kind of write in some committed state. One run of the reference yields all of those. This does not check that the states of consecutive writes ascend.

A resubmission repeats the whole file, so cases with a cancellation use only fragments that can be repeated.

## Reverted fixes

Each row is one run of a build with that fix disabled, from seed 1, with one worker and only the seeds of one disturbance.

| Disabled | Disturbance | Cases until it failed | Failure |
| --- | --- | --- | --- |
| The refusal of harmful gaps | None | 2 | An inserted row got neither the backfill nor the default |
| One fence for a block's core | None | 7 | A write violated the constraint between its drop and its addition |
| One fence for a table and its history | None | 1 | A write failed with 42601 |
| The completion of a half-applied `ADD COLUMN` | Cancellation | 22 | The schema lacked the column's constraints |
| The verification of a step's objects | Other DDL | 1 | A detached partition got an index |
| The cleanup by marker, replaced with one by name | Replaced constraint | 1 | The operator's constraint was dropped |
| The cleanup of indexes | Cancellation | 1 | An unfinished index stayed |
| The wait for another step's cleanup | Cancellation | Not in 25 | Markers are unique, so these cases did not need it |

The third row was first missed in 72 cases: the customer's session had cached the trigger's plan, with the earlier columns of `NEW.*`. Each write now discards its plans.

## Finds

In 260 cases it found [a false refusal](bugs/skipped-drop-follows-its-constraint.md), [a lost deadlock](bugs/step-wins-deadlock-with-a-lock-upgrade.md), [a missing constraint](bugs/dropped-constraint-hidden-by-an-addition.md), and a gap in [the fix for history tables](bugs/history-columns-in-separate-parts.md).
The deadlock is open, so the operator of a case repeats its statement after one. A customer's write is never repeated.
