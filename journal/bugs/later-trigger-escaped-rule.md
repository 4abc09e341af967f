# A rule landed the notification of a trigger that followed the rehearsal

**Found by** an independent model tester.

**Cause.** The policy reads only the first rehearsal's `may_notify` and `affected_table`.

**Fix.** A landing whose newest rehearsal can notify, unlike its first, is refused with `drift` if only a rule without `notify` approved it. Refusing every such landing would have affected databases without a policy.

**Still open.** A schema change that causes no new rehearsal, and `affected_table`: a migration's steps do not repeat the search for dependent tables. No fix was attempted for those.

**Cost.** None for other landings.

**Tests.** `TestRuleDoesNotCoverANotificationOfALaterTrigger`.
