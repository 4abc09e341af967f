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

| Option | Verdict |
| --- | --- |
| `SET SESSION AUTHORIZATION`, with the runner made a superuser for one transaction | It would make `session_user` right, and pgland's password a superuser's. |
| Run statements inside a `SECURITY DEFINER` function, where the role cannot change | Breaks functions that set a role legitimately. |
| **The runner inherits from the role** | Chosen. PostgreSQL applies the role's policies to it. |

The service role had inherited from the runners, to end their sessions, and would now have got their access to users' tables. It has `pg_signal_backend` instead.

Two differences remain. `session_user` is the runner. And a policy that excludes the role by comparing `current_user` with its name does not bind a read after `SET ROLE NONE`. Writes in that state are refused.

## Branches

Custom settings are not in `pg_settings`. Their names come from `pg_file_settings` and `postmaster.opts`. A host now asks the primary at each request whether it has reloaded, because servers that were started in advance kept old values.

A branch had the primary's `max_locks_per_transaction` but 20 connections, and so a far smaller lock table. A delete that cascaded to 1,600 tables ran out of shared memory there.

## Encodings

With `client_encoding = UTF8`, one customer's byte without a UTF-8 form ended the change feed. Passing raw bytes everywhere would have needed a parser and JSON that accept them. The feed alone now receives raw bytes, and converts them with a table that PostgreSQL computes. A character that does not convert back to itself counts as unknown. Captured rows are escaped in the database, and an escaped key is never used as a key.
