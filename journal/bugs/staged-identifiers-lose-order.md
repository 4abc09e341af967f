# Staged identifiers lost the order of a sorted input or of VALUES

Found by an independent model tester.

**Symptom.** An `UPDATE` that numbered rows from a sorted subquery landed with 47,000 inversions. The rows of a `VALUES` list with a subquery got identifiers in another order.

**Cause.** Only inserts kept an order, and such a list is divided among units.

**Fix.** Both are declined.

**Cost.** They land in place, or are refused. The share was not measured.

**Tests.** `TestRestrictionsAreReportedByTheRehearsal` in internal/engine/shadow.
