# Views misjudged the functions that they call

**Found by** an independent model tester: a failing check passed, an assertion was skipped, and statements missed rows, in four separate scripts.

**Cause.** (1) The columns that only a function or a policy reads were not among an input's columns, so an earlier statement's update of one did not count. (2) A `VOLATILE` reader was accepted in checks, although it ignores the snapshot of the earlier state. (3) An unused `VOLATILE` output was dropped, which PostgreSQL never does. (4) Default arguments were not examined.

**Fix.** Any write to a table that a function or a policy reads changes that input. A view evaluates no `VOLATILE` function, and no function that reaches a `VOLATILE` reader or another routine's cursor. Default arguments obey the rules of the body.

**Cost.** A slow step that calls a `VOLATILE` function outside its output values runs as written, and any change of what it read fails the try. That includes harmless functions of default volatility. Declaring them `STABLE` restores the view.

**Test.** `TestViewSeesEarlierUpdateOfColumnThatItsTextDoesNotName`, `TestCheckWithVolatileReaderHasNoTree` and `TestAnalyzeNamesWhatItCannotFollow`.
