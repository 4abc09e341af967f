# Making a runner's session equal a login as its role

## Problem

Comparisons with psql found landings that credited the wrong tenant, used an old tax rate and passed a restrictive policy. A runner logs in as itself and then sets its role, which applies none of the role's settings. Pooled sessions also kept old settings and plans.

## Settings

Four settings were copied, and three were forced to suit pgland's own parsing. Now all are copied but a short reserved list.

`set_config` is not enough, because `RESET` returns to the value at the login. The settings are therefore startup parameters, at the price of a second login for a role that has any. An invalid startup parameter is fatal where an invalid role setting is a warning, so the first login tries each one. Superuser-only settings go through a `SECURITY DEFINER` function.

Dropping the forced `DateStyle` broke each of pgland's own queries that scanned a timestamp in a runner's session. The differential test found the ones that I had missed. They now use JSON.

## Reuse

| Option | Verdict |
| --- | --- |
| A new session for each landing | Exact, but a first attempt costs about 60 ms of the primary's CPU, and a cold fence is slow. |
| `DISCARD PLANS` after each landing | It also discards the fence's plans, and leaves constants in cached domain constraints and types in compiled functions. |
| **Reuse only what is provably clean** | Chosen. |

A session is closed after a proposal that is opaque, changes a setting, or can call a user's `IMMUTABLE` function. Before reuse, one query of about 0.5 ms compares the role's settings and memberships, the configuration's load time and the schema version with those at the login. Any DDL therefore costs the next landing a new session, because `%TYPE` leaves no dependency to follow.

## `SET ROLE NONE` and `session_user`

Audit triggers and defaults use `session_user`, which named the runner. After `SET ROLE NONE`, `current_user` did too, and a read passed the policy `current_user <> 'app'`.

| Option | Verdict |
| --- | --- |
| The runner inherits from the role | The first choice. It binds policies `TO app`, and fixes neither fault. The service role had inherited from the runners, to end their sessions, and has `pg_signal_backend` instead. |
| Run statements inside a `SECURITY DEFINER` function, where the role cannot change | Breaks functions that set a role legitimately. |
| `session_authorization` as a startup parameter | It needs a superuser, and the login's own value has a higher priority. |
| A function that makes the runner a superuser for one transaction | pgland's password would be a superuser's. |
| A rule with three actions | The client's expressions become part of the actions. |
| **Three `BEFORE` triggers of one row: mark, set the authorization, unmark** | Chosen. Since 17, `check_session_authorization` tests the login's present `rolsuper`. |

`session_user` had been how pgland's triggers recognized a runner. `pg_stat_activity` still has the login, but reading it would freeze that view in a customer's transaction, and `system_user` is NULL under `trust`. Any session can change a custom setting. So the runner has a value in `backtrace_functions`, which only a superuser can set and `RESET ALL` restores.

The login now commits a transaction, which would have kept every branch server from being reused. The host ignores the transaction that last wrote a runner's row of `pg_authid`.

I expected that a proposal could not come back from `RESET SESSION AUTHORIZATION`, so that the audit would see it. A rolled-back subtransaction or a function's `SET` clause does bring it back, and an error message can carry a value out. Writes in that state are refused. For reads, an execution with opaque SQL adds a private restrictive policy to each table that has policies. A runner without privileges would not do, because of grants to `PUBLIC`. Giving the runner's row another OID privately makes `current_user` fail everywhere, but new logins wait for that row. It is therefore done only if the role can use another owner's view or `SECURITY DEFINER` function, and some view or function mentions the current role. The policy first hid the rows, which is not plain SQL's result, and now raises an error that the audit counts.

## `pg_read_all_data`

Its members can read `captured_rows`, the shadow copies, and the stored rows with their key. Row security on pgland's tables would make `pg_dump` fail for the tables' owner, and covers neither TOAST tables nor sequences. So such a role cannot run proposals while row security applies to it. [row-values.md](row-values.md) has the defence against its direct logins.

## Branches

Custom settings are not in `pg_settings`. Their names come from `pg_file_settings` and `postmaster.opts`. A host now asks the primary at each request whether it has reloaded, because servers that were started in advance kept old values.

A branch had the primary's `max_locks_per_transaction` but 20 connections, and so a far smaller lock table. A delete that cascaded to 1,600 tables ran out of shared memory there.

## Encodings

With `client_encoding = UTF8`, one customer's byte without a UTF-8 form ended the change feed. Passing raw bytes everywhere would have needed a parser and JSON that accept them. The feed alone now receives raw bytes, and converts them with a table that PostgreSQL computes. A character that does not convert back to itself counts as unknown. Captured rows are escaped in the database, and an escaped key is never used as a key.
