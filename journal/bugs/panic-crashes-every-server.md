# One proposal crashed every server

Found by independent model testers, among other ways by adding a column to a primary key between a rehearsal and its landing.

**Symptom.** The leader panicked in `heat.go`. So did the next one, and each restarted one.

**Cause.** The measurement indexed the rehearsal's keys with the current key's columns. No job recovered from a panic, and a proposal
could be claimed any number of times.

**Fix.** Keys of another length are not measured. A job runs under `panics.Call`, and its goroutines repeat their panic in the one that
waits for them, so no partial result counts as complete. The proposal is refused with `internal_error` after its transaction has rolled back.

For crashes that cannot be recovered, each claim counts a previous owner that went silent without handing the proposal over. All proposals on
a crashed server share that count, so from four they run one at a time, and at eight one is refused.

**Cost.** A landing that is open during eight crashes with another cause is refused too.

**Tests.** `TestKeyThatGainedAColumnAfterTheRehearsalIsNotMeasured` in `internal/engine/landing`, `TestPanicEndsOnlyItsProposal` in `test`, and
`TestProposalThatCrashesEveryServerIsRefusedAndOthersContinue` in `internal/control/store`.
