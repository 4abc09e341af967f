# A customer's exception handler caught the guard's error

Found by an independent model tester.

**Symptom.** Statements that waited at a swap committed the fallback price of a STABLE function with `WHEN OTHERS`.

**Cause.** The guard raised `40001` inside the handler's block.

**Fix.** A table that such a function names is not swapped. Elsewhere, as in a volatile function under REPEATABLE READ, the guard raises `57014` if a PL/pgSQL caller may catch `40001`. Handlers in other languages, and those for `query_canceled`, were [fixed later](handler-catches-every-guard-error.md).

**Cost.** Such a change lands in place, or is refused. Clients do not usually retry `57014`. Not measured.

**Tests.** `TestTableThatAStableFunctionReadsUnderAHandlerIsNotSwapped` and `TestHandlerDoesNotCatchTheErrorOfTheGuard` in internal/engine/shadow.
