# A function that returns a table's row fails at its first swap

Found by an independent model tester. It is open.

**Symptom.** `SELECT * FROM deposit(1)` got `42804` if it spanned the swap. The function's transaction is rolled back, and a retry succeeds.

**Cause.** The first swap adds the marker's dropped column. The statement has fixed its function's row descriptor, and has no lock on the table yet.

**Why it is open.** These designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| Add the column when the triggers are attached. | The same statement then spans that change. |
| Yield to statements that call such a function. | They hold no lock that would show them, and a busy function is always running. |
| Decline tables that a function returns. | Such a table would never get the column, and so never be swapped, to avoid one error. |

**Test.** `TestFunctionThatReturnsARowSpansTheFirstSwap` in internal/engine/shadow, an expected failure.
