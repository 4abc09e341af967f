# Dynamic SQL turned the server log back on

Found by an independent model tester.

**Symptom.** With a stalled log, a terminated landing with dynamic SQL kept its row locks for over 3 s.

**Cause.** `set_plan_dumps` and `set_tracing` replaced the `log_min_messages = panic` of `begin_execution`, and later restored the default. PostgreSQL logs a termination before it releases locks.

**Fix.** Both keep `panic`. It has no cost.

**Test.** `TestDumpsAndTracesKeepTheServerLogOff` in `internal/engine/fence`.
