# Notices at login blocked the leader

Found by an independent model tester, with a login trigger that raised two `INFO` messages.

**Symptom.** A proposal stayed in `sealing`, and the leader ignored SIGTERM.

**Cause.** The watchdog's notice handler took each for the watchdog's start, and blocked on a channel that nobody read yet.

**Fix.** The handler never blocks, and the channel exists only during a call. It costs nothing.

**Test.** `TestNoticesAtLoginDoNotBlockTheWatchdog` in `internal/engine/fence`.
