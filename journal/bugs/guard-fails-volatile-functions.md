# The guard failed volatile functions that renew their snapshot

Found by an independent model tester.

**Symptom.** READ COMMITTED calls got `40001` at a swap: with a comment such as "takes holds into account", with an inner loop over `EXECUTE` or a cursor, with nested loops in a `DO` block, and in PL/Python.

**Cause.** The search for keywords included comments and quoted identifiers. Any open cursor made a loop's query suspect unless the source had it after `IN`. Only the frames of PL/pgSQL were known.

**Fix.** Comments and quoted identifiers are removed like literals. An open cursor matters only if its query names a view, a function of the user's in SQL or C, or a built-in one that runs SQL. The source of a `DO` block is searched too. The queries of PL/Python and PL/Perl count like those of PL/pgSQL.

**Cost.** A dynamic inner loop still gets `40001` if an open cursor names such an object, and so does text with a keyword beside a backslash, a dollar quote or a nested comment. Not measured.

**Tests.** `TestGuardFailsOnlyStatementsThatKeepTheirSnapshot` and `TestVolatilePythonFunctionRenewsItsSnapshot` in internal/engine/shadow. The second is skipped without PL/Python. PL/Perl was not run.
