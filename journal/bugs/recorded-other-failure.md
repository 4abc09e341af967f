# A recorded failure was missing, or another one satisfied its assertion

An independent model tester found it.

**Symptom.** A client's fallback landed although its statement would now succeed. Either a `STABLE` function had raised the error, or an earlier write of the transaction now failed with the same SQLSTATE.

**Cause.** The planner calls stable functions, so that error arrives at Bind, where nothing was recorded. One exception handler covered the statement and the writes before it.

**Fix.** An error at Bind is recorded, except a malformed parameter. The handler requires that the statement itself failed, with exactly that SQLSTATE and on the same constraint.

**Cost.** None was measured.

**Test.** `TestFailureMustBeTheSame` in `internal/generate/recording`.
