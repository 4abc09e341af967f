# SKIP LOCKED in a stored function omitted a row

**Found by** an independent model tester: a landing finished 20 of 21 jobs, because an open transaction had locked one.

**Cause.** The clause was removed only from the file.

**Fix.** The analysis refuses a proposal that can reach the clause in a function, a trigger, a view or dynamic SQL that it can fold. A function that does not parse is searched by its tokens.

A first version searched the string constants beside other dynamic SQL, and the texts in the rehearsal's trace. It missed a computed clause that only the landing reached and a view with a computed name, and it refused a mere data string with those words. `EXPLAIN` shows no wait policy, but `debug_print_rewritten` does. Opaque code now runs with that setting on, and a `:waitPolicy 1` in a dump refuses the proposal.

`debug_print_plan` also expands the views of `CREATE TABLE AS` and `DECLARE`, but it prints each parameter byte by byte. An independent model tester saw a customer wait 425 ms for a variable of 4 MB. A literal is printed in the same way, so the landing dumps nothing if the rehearsal had a dump of over 128 KiB.

**Gaps of that fix.** A dump has the level `LOG`, so a function or a `DO` block that raises `client_min_messages` suppresses it. For such code the strings are still searched, and so are the traced texts and the views that the rehearsal has locked. That misses a text which is computed from data, and which only the landing reaches. The same gap is left after a large dump, and for a view in a computed `CREATE TABLE AS` or `DECLARE`.

**Cost.** Such a proposal is refused even if no row is locked. With the larger dumps of plans, a landing with 1,000 dynamic statements took 281 to 367 ms instead of 215 to 218 ms, in three runs on a busy machine. While opaque code runs, its session writes only `FATAL` messages to the server's log.

**Replacement.** Five fixes of the [analysis of handlers](ignored-lock-error.md) had not converged, so it was deleted, with the searches of strings and traces. Every use now needs a declaration, and so does each event that can hide a use from the dumps.

| Option | Result |
| --- | --- |
| Refuse all computed SQL | Complete, but every generic audit trigger needs a declaration, although the dumps show what it does. |
| Refuse opaque code if any function has a `SET lock_timeout` clause | One maintenance function refuses unrelated proposals. |
| Ask `pg_stat_get_xact_function_calls` whether such a function ran (chosen) | A call that fails is not counted, but it leaves 0 instead of NULL. |

A transaction runs without dumps if no undeclared code can use lock state or compute SQL.

**Tests.** `TestSkipLockedInAFunctionIsRefused`, and internal/engine/landing/lock_state_test.go.
