# A rule without destinations approved NOTIFY

Found by an independent model tester.

**Symptom.** The report omitted `NOTIFY`, and a rule approved it.

**Cause.** Only effects counted as leaving the database.

**Fix.** The analyzer records `NOTIFY`, `pg_notify` and logical messages. The report has `may_notify` for those and for opaque code, and a rule then needs the destination `notify`. Observing the rehearsal was rejected, because a landing can take another branch of the code.

**Cost.** Existing rules no longer cover tables with notifying triggers or computed SQL until `notify` is added.

**Tests.** `TestRuleCoversNotificationsOnlyByTheDestinationNotify` in test.
