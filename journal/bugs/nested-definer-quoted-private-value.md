# A definer quoted what another definer had returned

**Found by** an independent model tester.

**Cause.** Only the owners of the functions in the error's context were tested, and the inner function had returned. `RAISE ... USING TABLE` also put any value into the refusal's `table`.

**Fix.** If the context has a `SECURITY DEFINER` function, the owners of all such functions that the proposal can call count. The table of a raised error is removed if the error can quote an unreadable table.

**Cost.** More errors are hidden where definers have different owners.

**Tests.** `TestDefinerShowsNoValueThatAnotherDefinerReturned`.
