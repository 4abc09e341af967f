# Customers' sequence values refused a proposal that drew none

Found by an independent model tester.

**Symptom.** A dynamic `UPDATE` waited for a row, while customers inserted into its table, whose `smallserial` had 4,700 values left. It was refused for the values that its failed attempts had used.

**Cause.** For opaque code, the budget of 1% covered the sequences of every accessed table, and a sequence does not record who drew a value.

**Fix.** The rehearsal of opaque code records the sequences that it has locked. Any other has a budget of half its values, because the landing can take another branch of the code.

**Rejected.** No budget for those would let such a branch exhaust the sequence. `currval` is lost with the session, which the watchdog terminates for opaque code.

**Cost.** One query in such a rehearsal, not timed. Failed attempts can use half of a sequence that only the landing draws from, instead of 1%.

**Not covered.** Customers' values of a sequence that the proposal also uses.

**Test.** `TestSequenceThatTheRehearsalDidNotUseKeepsHalfOfItsValues` in internal/engine/landing.
