# A migration that was staged twice skipped serial values

**Found by** reading the code. A test then showed it: the server was killed before the swap, and the two rows of a new table got the keys 3 and 4, while the backfill stored 1.

**Cause.** Staging draws from the real sequence in many transactions, so no rollback restores it.

**Fix.** The rehearsal counts the values that a data change draws from each new sequence. With at most 1,000 of them, the change lands only in place, where `pgland.isolate_sequences` applies.

That needs a foreign key to the table, or a number in the file that can be one of those values.

**Failed attempts.** Without that condition, `TestMigrationLandsEachPartOnceThroughCrashesAndAFailover` was refused with `contention`, although nothing referred to its two keys. A restart of the sequence before each staging could repeat a customer's value. A failover during an attempt in place, which was also suspected, skips nothing: the isolated file is discarded, and each verdict logs the exact position.

**Cost.** A large backfill of busy rows in the same data change as such rows can be refused with `contention`. The hint says to separate them by a schema statement. A larger insert can still skip values, as any large change does.

**Tests.** `TestLargeMigrationSeedsANewTableFromItsFirstSerialValue` and `TestMigrationContinuesItsSerialValuesAfterAFailover` in test. The second passed before the fix.
