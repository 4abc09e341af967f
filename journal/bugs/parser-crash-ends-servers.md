# One submission crashed every server in the parser

**Found by** an independent model tester. `LANGUAGE plpgsql RETURN ...` failed an assertion in libpg_query, and `1+t.when+t.when...` overflowed its stack. The client then tried each server in turn. An `INSERT` of 14 MB on a recorded branch, and 24 MiB before `\gset`, each took over 3 GB.

**Cause.** The C parser ran in the server's process. The estimate of nesting took column names for keywords, and only a proposal's file had a size limit.

**Fix.** All four functions of the library run in child processes with limits on memory and CPU time, and the linter forbids a call elsewhere. `syntax.Scan` counts tokens before it allocates. The two known inputs get their own errors.

About 100 callers ignore the error for text that was parsed before, or take it for "no expression". A killed child must therefore never look like a syntax error. The call is repeated, only two crashes count as the input's fault, and `Scan` and `ParseExpression` panic on one, which fails the request or job.

A WebAssembly build (go-pgquery) was not tried. It has no tagged release, and a stray write there can corrupt the module's memory without a trap.

**Cost.** A short statement takes 103 to 114 µs to parse instead of 22 to 25 µs (`BenchmarkParse`, three shared cores), and each process has up to 20 idle children.

**Tests.** `TestCrashFailsOnlyItsCall`, `TestKilledChildrenCauseNoError`, `TestPLpgSQLFunctionWithoutAStringBodyIsAnError`, `TestKeywordsAsNamesDoNotHideNesting` and `TestTextWithTooManyTokensIsNotParsed`.
