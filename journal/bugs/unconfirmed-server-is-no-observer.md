# A server that started without a majority did not count as an observer

**Found by** an independent model tester. The primary restarted beside it, and an email became `in_doubt`.

**Cause.** A process reported its observation only after its own first confirmation, because the next primary could otherwise lack its record of an unattended restart.

**Fix.** The history file has the start time of the primary on which the last confirmation was made. Any confirmation on that primary covers the record, also one by the server's predecessor.

The reboot of the only server's machine still holds requested landings. No evidence is sound there: a snapshot of the whole machine restores the `state_directory` too, and a landing that is not yet due can have been cancelled or brought forward in the lost history.

**Cost.** One more field in the history file.

**Tests.** `TestServerWithoutAMajorityObservesARestart`. `TestServerWithAnUnconfirmedRecordIsNoObserver` guards the condition.
