# A random setting that no client read refused a recorded file

Found by an independent model tester. The fix in bugs/recorded-setting-across-connections.md caused it.

**Symptom.** A `DO` block set `app.request_id` to a random UUID. A read on another connection before the next write caused `stale_read`.

**Cause.** The file asserted the landing's new value against the literal from which it later restores the setting.

**Fix.** If a statement does nothing but set random values, and the file restores one later, the file sets the recorded value directly after that statement.

**Rejected.** Omitting the assertion. The writes before and after the other connection's statement would store two different IDs.

**Test.** `TestRandomSettingHasOneValueAcrossConnections`.

**Cost.** One `set_config`. By the code, the file is still refused if the value uses the clock, if the block does anything else, or if an earlier write's deferred triggers are fired directly after it.
