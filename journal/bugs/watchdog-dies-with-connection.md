# The watchdog died with its connection

Found by independent model testers, who reset a server's connections, killed a server on a Unix socket, and terminated the watchdog.

**Symptom.** A customer's `UPDATE` waited until the landing's statement ended, for up to 7.6 s.

**Cause.** The watchdog sent its notice before it cancelled. A failed send is fatal, so nothing was cancelled. When the server saw the
watchdog fail, it sent one cancellation, which a proposal's code can catch.

**Fix.** The watchdog cancels first. The server terminates a transaction whose watchdog has failed. If the server is gone too, the
[session watchdog](unguarded-sessions.md) does, because it guards every session that no watchdog announces.

**Cost.** None measured. The node agent still gives priority only to a transaction with a live watchdog.

**Tests.** `TestWatchdogCancelsAfterItsConnectionWasReset` and `TestTransactionEndsWithItsWatchdog` in `internal/engine/fence`.
