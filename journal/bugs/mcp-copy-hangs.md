# COPY FROM STDIN hung the MCP tool query_branch

Found by an independent model tester.

**Symptom.** The call returned 10 s after its timeout, and the branch's session had ended.

**Cause.** The tool has no data to send, and PostgreSQL does not act on a cancellation while it waits for the data of a `COPY`.

**Fix.** A `CopyFail` message follows each query that contains the word. Outside a `COPY`, that message is discarded.

**Cost.** One more message for those queries. The time was not measured.

**Test.** `TestErrorsAreStructuredAndOutputsBounded` in `internal/interfaces/mcp`.
