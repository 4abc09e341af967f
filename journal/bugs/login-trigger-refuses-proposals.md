# An event trigger on login that writes a table refused every proposal

An independent model tester found it.

**Symptom.** With a login log like the one in PostgreSQL's manual, each runner's login failed, and each proposal got `internal_error`.

**Cause.** The trigger runs before the runner has changed its session authorization. `capture_row` took its write for that of a proposal which had reset the authorization.

**Fix.** Such a write takes a ticket for the gate, as a customer's does. It is recognized by having no query, in a session that has never defined `pgland.settings_digest`. Having no query is not enough, because an implicit commit has none.

**Rejected.** `event_triggers = off` as a setting of the runner. `RESET ALL` in a proposal would restore that value, and so turn off pgland's own event triggers.

**Cost.** The log has a row for each login of a runner. On a branch that is a commit, so its server is not reused. The time is not measured.

**Test.** `TestEventTriggerOnLoginWritesAsInACustomersSession`.

## The trigger's settings

Another tester found that only the first proposal of a session had the time zone that such a trigger set, because a session's reset runs `RESET ALL`. The new test also showed that the role's settings replaced the trigger's, and that the trigger could set a timeout inside a proposal.

**Fix.** A session that has fired such a trigger is not reused, because no view lists the custom settings that it made. Startup parameters are not applied again, and pgland's reserved settings are restored.

**Cost.** In such a database, each attempt of a landing needs a new login. That is not measured.

**Test.** `TestSessionKeepsTheSettingsOfAnEventTriggerOnLogin`.

## The trigger's writes on a branch

**A declined comparison.** A tester's trigger updated a row that a large change also wrote. The comparison's worker logged in while the rehearsal locked that row, so `shadow` was declined. If logins write tables, one worker now logs in before the rehearsal.

**A wrong count.** Reading that code raised the suspicion, and a new test confirmed it: a slow count of the login log landed as 6,203 instead of 6,201. Its result came from a branch, with the rows of that branch's logins, which no change feed reports. A session now knows the tables that its login wrote. A proposal that uses one keeps no result from a branch.

**Cost.** In such a database each rehearsal has one more login, and compares with one worker. Slow searches of a proposal that uses such a table are scanned on the primary. None of this is measured.

**Test.** `test/login_trigger_test.go`.

## Open

The trigger sees `pgland_run_ROLE` as `session_user`, because only the runner's first statement can change that. `TestEventTriggerOnLoginSeesTheRoleAsSessionUser` is an expected failure. The tables that logins write are known only from the rehearsal's first session, so a trigger that writes a table only at some logins can still put rows into a branch's result.

A later review by an independent model tester found that a trigger's `SET ROLE` was removed, so a proposal updated a row that the role's own session cannot see. Such a login now refuses the proposal: a second login with that role would run the trigger as another user. `TestEventTriggerOnLoginThatChangesTheRoleRefusesProposals` shows it.

## A trigger that writes only at some logins

An independent model tester noted that only the rehearsal's own login was examined.

**Symptom.** With a trigger that wrote only for the sessions of scans, a slow count included rows that only a branch had. On a busy machine the same proposal was refused with `contention`, also if every login wrote.

**Cause.** The logins of a landing's branch were not examined. And after one second a rehearsal opens a second session for its scans. That login added a row, so the view differed from the statement's result, and the landing had to run the search as written.

**Fix.** If the database has a trigger on login, the rehearsal opens no such session, and keeps no views. A landing examines the logins of each branch that it scans, and moves to the primary if one has written a table of the proposal.

**Rejected.** Scanning on the primary whenever a trigger exists. Most triggers write no table of a proposal, and a long snapshot on the primary delays pruning.

**Cost.** In such a database a slow search is scanned after the rehearsal's execution instead of beside it, and again by the landing. That is not measured.

**Test.** `TestSlowSearchCountsNoRowThatALoginWroteOnABranch`.
