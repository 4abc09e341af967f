# Sessions without a watchdog blocked migrations

Found by an independent model tester, who ran migrations beside planning, the measurement of rows' ages, staging and a paused server.

**Symptom.** Migrations failed with `40P01`, and writes waited behind them for 1 to 30 s.

**Cause.** Only a landing's own transaction had a watchdog. Other sessions locked live tables with no limit, and two of them had a
poller in the server, which stopped with the server.

**Fix.** The procedure `pgland.watch_sessions` finds all of pgland's sessions by their login, and terminates one that has no watchdog
when a customer has waited 24 ms for it. No code path has to ask for that. It replaces both pollers.

**Rejected.** A `lock_timeout` limits only pgland's own waits. A cancellation does nothing to an idle transaction, a user's function can
catch it, and a late one can reach the session's next proposal.

**Cost.** One connection, which reads `pg_stat_activity` every 6 ms and used 7.5% of a core of a busy machine. A customer's wait now costs staging a session, so it
[resumes](migrations-exhaust-staging.md). Before, the customer waited for the batch. A measurement skips a table that is locked for 100 ms.

**Tests.** `TestSessionWithoutAWatchdogIsTerminatedWhenACustomerWaits`, `TestSessionWithoutAWatchdogLosesADeadlock` and
`TestSessionsStayWatchedAfterTheirRunnerIsGone` in `internal/engine/fence`.
