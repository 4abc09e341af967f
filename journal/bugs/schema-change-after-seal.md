# A migration during a slow landing led to a refusal

**Found by** a model that adapted two testers' scripts. After `DETACH PARTITION CONCURRENTLY` or `REASSIGN OWNED` beside inserts, the landing had no verdict within 50 s.

**Cause.** It did not hang. Only the seal could ask for another rehearsal. After a later change of a definition, any ordinary migration included, the landing discarded its views and ran the slow
search as written. Every attempt then conflicted with an insert, and the proposal was refused after `contention_timeout`, in 138 s.

**Fix.** If an attempt in place meets contention and the rehearsal is outdated, the proposal is rehearsed again, within the same limit of three rehearsals.

**Failed attempts.** None.

**Test.** `TestSchemaChangeAfterTheSealCausesAnotherRehearsal` in `test`, whose proposal was refused before.

**Cost.** A rehearsal, where a second attempt as written might have succeeded. It is not measured.
