# Dropping thousands of tables can exhaust the lock table (open)

Found by an independent model tester.

## How it showed

After `init`, `DROP TABLE` of 2,200 partitions failed with `out of shared memory` under default settings.

## Cause

PostgreSQL locks each object that it drops. Enrolment adds a publication membership and two triggers to a table, or four triggers if it has no key.

## Attempt

None was built. The gate and the change feed need those objects.

## Test

The expected failure `TestDropTableTakesNoLockForEnrolment` in internal/cluster/install.
