# A rewritten RETURNING list read the old row and lost a name

Found by an independent model tester.

**Symptom.** A slow `UPDATE` in `WITH` returned a tier that a subquery computed from the old points. Another returned a joined table's column, whose name in `to_jsonb` became `pgland_7`.

**Cause.** Lowering moves each subquery into the statement's source, which has the old row. It replaced a column reference without keeping the name that it implies.

**Fix.** A subquery in `RETURNING` that reads the updated row makes the statement run as written. An output column gets its name before its reference is replaced.

**Cost.** Such a statement has no view, and `shadow` declines it. It was not measured.

**Tests.** `TestSlowWriteReturnsWhatPlainSQLDoes` in internal/engine/landing.
