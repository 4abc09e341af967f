# An event trigger on login that writes a table refused every proposal

An independent model tester found it.

**Symptom.** With a login log like the one in PostgreSQL's manual, each runner's login failed, and each proposal got `internal_error`.

**Cause.** The trigger runs before the runner has changed its session authorization. `capture_row` took its write for that of a proposal which had reset the authorization.

**Fix.** Such a write takes a ticket for the gate, as a customer's does. It is recognized by having no query, in a session that has never defined `pgland.settings_digest`. Having no query is not enough, because an implicit commit has none.

**Rejected.** `event_triggers = off` as a setting of the runner. `RESET ALL` in a proposal would restore that value, and so turn off pgland's own event triggers.

**Cost.** The log has a row for each login of a runner. On a branch that is a commit, so its server is not reused. The time is not measured.

**Test.** `TestEventTriggerOnLoginWritesAsInACustomersSession`.
