# The review page misled its reader

Found by an independent model tester.

**Symptom.** Statements after 20,000 lines of `COPY` data were not shown. A tab approved as the person who had signed in from another
tab. A rejection that lost a race closed as a success, Back seemed to cancel a request, and a repeated undo made two proposals. A search
without a match said that the queue was empty, and a lookup by a part of a key that no row matched. Outer spaces, the plan's risk and hints were not shown.

**Cause.** The page cut the file by its length alone, and its requests did not say whom it showed. Dialogs did not compare the answer with their action.

**Fix.** The server says which lines are data, and only those are folded. Each request names the shown person, and the server rejects another.
A dialog cannot be closed while its request runs, tests the reason of the refusal, and keeps its idempotency key.

Rejected: finding the data in the browser. An author could hide statements behind a `COPY` inside a comment or a string.

**Cost.** A request for a proposal scans its file.

**Test.** `TestPageMisleadsNoReviewer` in `internal/interfaces/web`. It does not cover the plan's risk.
