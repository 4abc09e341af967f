# pgland fired the application's event triggers as a superuser

An independent model tester found it.

**Symptom.** `init` failed if an event trigger named its log table without a schema, and ran any other with a superuser's privileges. A new test showed that one `shadow` landing did so 72 times. `init` also failed if `pg_database_owner` owned all tables.

**Cause.** The administrative connection and the `SECURITY DEFINER` functions that create a job's objects left `event_triggers` on. `update_dump_members` granted a role to `pg_database_owner`, which PostgreSQL forbids.

**Fix.** That connection sets `event_triggers = off` at its start, which covers login triggers, and those functions set it too. `pg_database_owner` is skipped, and the database's owner gets the membership.

**Cost.** An application's DDL log no longer has pgland's own DDL.

**Test.** `internal/install/application_objects_test.go`, and `TestLandingFiresNoEventTriggerAsASuperuser` in `internal/shadow`.
