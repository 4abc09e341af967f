# A recorded branch dropped or changed the client's settings

Found by independent model testers.

**Symptom.** `session_replication_role`, `timezone_abbreviations` and `DateStyle` were lost, an extension's setting was reset to an empty string, and a prepared literal was read in a later time zone.

**Cause.** Only a fixed list of settings was read. The defaults came from a session in which the recorder had changed two of them. Settings were read when a statement ran, and not when it was parsed.

**Fix.** Every setting that the session has set is replayed, so that the rules of proposal files reject the forbidden ones. The recorder's session keeps the role's formats, and fixes them only to convert parameters. A statement whose literals were parsed under other settings is rejected.

**Cost.** One more query for each prepared statement with such a literal.

**Test.** `TestRecordLandsTheRowsOfItsBranch` and `TestRecordThatOneSessionCannotRepeatIsRejected` in `internal/generate/recording`.
