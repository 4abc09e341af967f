# A rewritten statement called the overload for a domain's base type

Found by an independent model tester.

**Symptom.** A slow `UPDATE ... FROM` called a function that has overloads for a domain and for its base type, and charged 50 instead of 10.

**Cause.** A view keeps values under their base types, and PostgreSQL resolves the rewritten text again.

**Fix.** A statement with a column of a domain runs as written if it calls `pg_typeof`, a user's polymorphic function, or a function or operator with a domain parameter that can have overloads.

**Cost.** Such a statement has no view, and `shadow` declines it, even if that column is not the argument. It was not measured.

**Tests.** `TestSlowStatementKeepsTheDomainOfAnArgument` in internal/engine/landing.
