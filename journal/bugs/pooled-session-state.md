# A pooled session kept an earlier proposal's 'now' and its temp_buffers

**Found by** an independent model tester: a function wrote the time of an earlier proposal, and `SET temp_buffers` was refused.

**Cause.** Plans were discarded only for `IMMUTABLE` functions, but a plan also keeps the value of a literal such as `'now'`. No command releases a session's local buffers.

**Fix.** Plans are discarded if a string in a function that the proposal can call has such a word. A session that has local buffers is closed.

**Cost.** The landing after one that used a temporary table, including the table for a large row image, needs another session. A proposal with such a function plans pgland's own statements again.

**Test.** `TestClockLiteralOfAFunctionIsNotThatOfAnEarlierProposal` and `TestTemporaryTableOfAnEarlierProposalDoesNotFixTempBuffers`.

## A new event trigger on login

Another independent model tester created such a trigger while a server had an idle session. The rehearsal had the trigger's setting, and the landing stored NULL.
No event trigger fires for that command, so the session's version did not change. It now includes those triggers, at the cost of one scan of `pg_event_trigger`. `TestSessionAndDependenciesNoticeWhatALoginWould` failed first.

The same tester found that a trigger which needs one of the role's own settings fails the runner's first login, so every proposal is refused. That login exists to list those settings, and a branch offers no other login.
It is not fixed, and `TestEventTriggerOnLoginHasTheSettingsOfTheRole` is an expected failure.
