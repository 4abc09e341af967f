# A few migrations made `shadow` give up

**Found by** `TestServerFaultsAtRandomMomentsBlockNoCustomer`, in which no proposal landed by `shadow` beside migrations in some runs.

**Cause.** The session watchdog terminates a staging session for which a migration waits. Staging then resumes, but each resumption counted
as one of the landing's four starts, although it had lost one batch. A change whose rows are stored cannot resume. It found that out only by adopting its job,
which used a second start. So four such migrations, or two, ended `shadow`, even if they were rolled back.

**Fix.** Lost sessions have their own limit of 20, and their count returns to zero whenever a resumable start has staged another range. Ranges are finite, so
a landing still ends. A job that cannot resume, or whose limit is reached, is abandoned at once.

**Rejected.** Cancelling the batch would keep the session, but [a cancellation is not safe there](unguarded-sessions.md).

**Tests.** `TestStagingContinuesAfterRepeatedTerminations`, which failed before, and `TestStagingThatIsAlwaysTerminatedIsRefused`. The random test no longer has an expected failure.

**Cost.** A landing whose sessions are always terminated makes about 20 starts before it lands in place or is refused. A change with stored rows, of which it has at most 100,000, or with a mirror stages
every row in each. Beside continuous migrations that time is not measured.
