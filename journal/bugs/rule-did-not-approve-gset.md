# A rule did not approve a file with \gset

Found by an independent model tester.

**Symptom.** `SELECT 5 AS amount \gset` gave the report `may_notify`.

**Cause.** The translation is dynamic SQL, and an unquoted value can indeed be `pg_notify(...)`.

**Fix.** The file is also analysed with a parameter for each variable. If that cannot notify and every unquoted value was a number in the rehearsal, the report lacks `may_notify`, and the landing substitutes only numbers. Trusting the column's type was rejected: the file can set the variable itself, and an overloaded function can return text for a larger number. A variable after `-` stays computed, because a negative value begins a comment.

**Cost.** One more analysis for such a file, not measured. A landing is refused if a number has become NULL or other text.

**Tests.** `TestRuleCoversVariablesOfGsetThatAreConstants` in test.
