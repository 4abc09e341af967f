# Packaging, and attaching to an existing cluster

## Problem

Until now pgland had run only on clusters that `pgland dev up` made: no TLS, no backups, no replication of the user's own, and root everywhere. I wrote the instructions first and then followed them on stock PostgreSQL 17 and 18 clusters of three nodes, with SCRAM and `verify-full`. The path to a first landing worked at once. The defects were in what an existing database already does.

## What broke

| Case | Observed | Decision |
| --- | --- | --- |
| Publication `FOR ALL TABLES` | A subscription failed on pgland's tables. The leader's cleanup failed with "cannot delete from table schema_changes because it does not have a replica identity". | The first `init` refuses without a flag, `doctor` warns, and pgland's keyless tables get `REPLICA IDENTITY FULL`. |
| Restore with `--no-privileges`, or without roles | The service role got "permission denied for schema pgland". `init` changed nothing and `doctor` did not notice. | `init` sets the privileges again and recreates logins. A test compares every grant with those of a fresh installation. |
| Any restore or `pg_upgrade` | Open proposals kept another database's LSNs and OIDs, and pending emails would be sent again. I found this by reading, and did not reproduce a wrong landing. | The schema stores the database's identity. Servers wait until `init` has cancelled the open proposals and marked the effects `in_doubt`. |
| PgBouncer in `database_url` | "unsupported startup parameter", whose usual remedy, `ignore_startup_parameters`, would drop pgland's session settings. | The probe compares `pg_backend_pid()` with the process ID from startup, and refuses a pooler. |
| `pg_dump` by the tables' owner | "permission denied for table migrations". | See below. |

Customers behind PgBouncer in transaction mode needed nothing: 3,312 pgbench transactions and 15 landings on the same row, with no failure and the expected sum. Logical replication into and out of enrolled tables also worked, and an applied row caused an `overwrite` refusal as a customer's write does.

## Options

**Recognizing a restore.** The system identifier alone misses a restore into the same cluster, and the database's OID misses `pg_restore --clean`. The identity is those two and the OID of `pgland.proposals`. A physical restore changes none of them. The first version left that to a manual step, so a forgotten step sent emails twice.

| Evidence | Verdict |
| --- | --- |
| The reason in the timeline history file | Kept. It needs no server state, but shows only a recovery with a target. |
| `backup_label.old` | Every standby that `pg_basebackup` made has one. |
| A server's highest confirmed timeline and LSN | A reverted disk keeps its timeline, and customers move the LSN past the old one. |
| A number that only confirmations draw | Kept. A sequence needs no row lock inside a synchronous commit. PostgreSQL logs 32 values ahead, so each confirmation draws 33. |
| The age of the last visit by a server | Kept for servers without a history only, because a long outage looks the same. |

The check is part of the probe, before a node is selected. The earlier check every 2 s would have let the outbox send in between. An idle server confirms once a second, or it would accept a backup that a busier server rejects. Adoption restarts the numbers at the clock's microseconds, so one comparison also covers a restore to before an earlier adoption.

**Who adopts it.** A server could do so at its start. But a staging copy with production's configuration would then start working by itself. Requiring `init` costs one command and makes an operator decide.

**The owner's dump.** It was first only documented, which broke backups at installation.

| Option | Verdict |
| --- | --- |
| `SELECT` for everyone | Shows sample rows to every role. Row security does not help, because `pg_dump` fails on it. |
| Make the tables members of the extension `plpgsql` | Hides them from every dump and from `pg_upgrade`. |
| `SELECT` for each role that can read all other tables | `DROP ROLE` then fails, which breaks short-lived logins. |
| Membership in one role, for those same roles | Chosen. |

Two tables held credentials: a branch host's token and a recorded branch's password. They now hold seeds. The key is in a materialized view, the one kind of relation that replicates but that `pg_dump` does not read.

Triggers are dumped with their table. Setting `tgisinternal` would hide them, but then `DISABLE TRIGGER ALL` needs a superuser. Not done.

**Enrolling new tables** in the event trigger first examined every table that the transaction had locked, after each command. A migration of 300 tables and 1,200 commands took 46 s instead of 1.4 s. Examining only the command's tables takes 6 s. A session that restores a dump is left alone, because its own `CREATE TRIGGER` would fail.

**Two system users.** Proposals run in the branch host's PostgreSQL processes. With one user, those processes could read the server's TLS key.

**No restart on upgrade.** A new server waits until `init` has migrated the schema, so a package that restarted its services would stop pgland until someone noticed.

**nfpm without GoReleaser.** cgo rules out simple cross-compilation, so GoReleaser would add only a dependency. One script stages a tree, and the archive and the package are both made from it.

## Wrong guesses

- The first instructions had a `replication` line in `pg_hba.conf`. Removing it to see the error produced none: the branch host connects with `replication=database`.
- The first package had the version `(devel)`, because `GOFLAGS` contained `-buildvcs=false`. The script now sets the flag itself.
- I expected `pg_restore` to fail on the event triggers or the commit gate. A full restore passed, in parallel and with `--clean`.
