# The seal missed the removal of a row that caused a caught foreign key violation

**Found by** an independent model tester. A loop deleted accounts and skipped those that raised `foreign_key_violation`. During the `optimistic` landing a customer deleted the only row that referenced a skipped account. The landing kept the account, which plain SQL deletes.

**Cause.** The check for referencing rows got an empty baseline, because an execution that succeeds has found none. Under an exception handler it can have found some.

**Fix.** Under a handler, the rows that a constraint check reads are recorded like those of a scan. If that fails, any update or delete that may concern them conflicts. Unique and exclusion constraints were already table-wide there, and a missing parent was already a conflict.

The same mistake was found nearby: `SET CONSTRAINTS` under a handler runs the checks and triggers that other statements have deferred. Those now count as covered by the handler, and no trace replaces their reads.

**Cost.** One more probe for each such foreign key. It is not measured.

**Test.** The cases of `TestConflicts` whose names end with "that a handler catches", and `TestDeferredCheckUnderAHandlerConflicts`.
