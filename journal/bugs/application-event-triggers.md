# pgland fired the application's event triggers as a superuser

An independent model tester found it.

**Symptom.** `init` failed if an event trigger named its log table without a schema, and ran any other with a superuser's privileges. A new test showed that one `shadow` landing did so 72 times. `init` also failed if `pg_database_owner` owned all tables.

**Cause.** The administrative connection and the `SECURITY DEFINER` functions that create a job's objects left `event_triggers` on. `update_dump_members` granted a role to `pg_database_owner`, which PostgreSQL forbids.

**Fix.** That connection sets `event_triggers = off` at its start, which covers login triggers, and those functions set it too. `pg_database_owner` is skipped, and the database's owner gets the membership.

**Cost.** An application's DDL log no longer has pgland's own DDL.

**Test.** `internal/cluster/install/application_objects_test.go`, and `TestLandingFiresNoEventTriggerAsASuperuser` in `internal/engine/shadow`.

## Triggers on login

**Symptom.** They still ran as the superuser for `doctor`, `token` and `policy`. The new test showed that they also ran as `pgland` in each session of a server, so the owner of the trigger's function could forge a token.

**Fix.** Those commands send `event_triggers = off`, and `init` sets it for the role `pgland`. That hides the application's value from `doctor`, which now reads it in a session without that setting. The first attempt read only the configuration, and a tester showed that it took an edit for applied before its reload.

**Cost.** A login log no longer has these logins. If the database has a trigger on login, `doctor` still reads the configuration, and only after the installation.

**Test.** `TestPrivilegedLoginsFireNoEventTriggerOfTheApplication` and `TestEventTriggerSettingIsTheLoadedOne`.

## The administrator's own value

**Symptom.** An independent model tester set `event_triggers` with `ALTER ROLE` for the administrator, and `doctor` reported that value as the application's.

**Fix.** `doctor` ignores a value whose source is the role, and reads the database's setting and the configuration instead.

**Not done.** There, and with a trigger on login, an edit counts before its reload. PostgreSQL does not show the value that a role's setting or a startup parameter hides. A physical replication connection has neither, but pgland requires no line for one in `pg_hba.conf`.

**Test.** `TestEventTriggerSettingIsNotTheAdministratorsOwn`. `TestEventTriggerSettingIsTheLoadedOneWithoutAPlainSession` is an expected failure.
