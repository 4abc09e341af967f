# A series passed its rehearsal and could not land

Found by an independent model tester.

## How it showed

`DELETE FROM nodes` stopped in its second part, which deleted the parent of a row in the third. A series on a table whose policy inserts into a log failed ten rehearsals with `internal_error`.

## Cause

The rehearsal compares 17 ranges, and the parts have other bounds. It also deferred an immediate constraint that shared its name with a deferred one. The keys were listed outside any step, where the capture has no statement.

## Fix

The rehearsal refuses a write to the batch table that a unique key or a foreign key to itself allows only with the write of a greater key. It defers a name only if all its constraints are deferred.
It lists the keys read-only, as the landing does, and refuses a policy that writes.

## Failed attempts

None.

## Cost

With a key of text, any such dependency between two rows is refused. The time was not measured.

## Test

`TestRehearsalFindsASelfReferenceAcrossAPartBound` and `TestPolicyThatWritesIsRefused` in internal/engine/series.
