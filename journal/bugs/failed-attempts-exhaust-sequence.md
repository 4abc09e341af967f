# Failed attempts exhausted a sequence

Found by an independent model tester.

**Symptom.** Six attempts of 20,000 inserts used the last 120,000 values of a sequence. The proposal was refused, and customers' inserts failed with 2200H.

**Cause.** Only time limited the attempts and the tries, and no rollback returns a value.

**Fix.** A landing reads its sequences before each attempt, and after each failed try and attempt. Once those have used 1% of the remaining values, it takes its values from a range, which a failure does not use up.
If the rehearsal found no range, or the budget is exceeded again, it is refused with the sequence's name. For opaque code, the sequences are those of the tables that the rehearsal accessed.

A tester then showed that the reading locked each sequence of that name in every schema, so another tenant's `TRUNCATE` refused the proposal. A sequence of an accessed table now excludes the others of its name (`TestSequenceOfAnotherSchemaWithTheSameNameIsNotLocked`).

An old table whose `integer` column the sequence had outgrown made its remaining count 0, and no longer counts (`TestColumnThatASequenceHasOutgrownDoesNotLimitIt`).

That tester also got a refusal from [customers' draws alone](customers-draws-refused-a-proposal.md). Limiting the count by the rehearsal's writes was rejected, because `ON CONFLICT DO NOTHING` draws values and writes nothing.

**Cost.** One query before each attempt of a proposal that uses a sequence. Values that customers draw during a failed attempt count too. With a nearly exhausted sequence, one failed attempt can refuse a fast proposal.

**Not covered.** The first failed attempt and its dry run use their values, as a failed transaction in psql does. The count is in the leader's memory.

**Test.** `TestFailedAttemptsDoNotExhaustASequence` in `internal/engine/landing`.
