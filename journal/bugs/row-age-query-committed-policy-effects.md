# The planner's query committed the effects of a policy

Found by an independent model tester.

**Symptom.** A policy that calls `pg_notify` sent notifications for a proposal that was refused.

**Cause.** The query for the ages of rows ran in autocommit mode, as the proposal's role.

**Fix.** Each such query runs in a read-only transaction that is rolled back.

**Cost.** Two more round trips for each 10,000 rows. It was not measured.

**Tests.** `TestMeasurementOfRowAgesCommitsNoEffectOfAPolicy` in internal/engine/landing.
