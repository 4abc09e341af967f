# The corrupt standbys: Patroni's crash recovery

## Problem

Five fault runs on separate machines shared one database, under Patroni 3.0.2 and PostgreSQL 18.6.
After 48 timelines, `amcheck` found rows without index entries, differently on different nodes, and
one row was missing. That database was not kept, so what follows reproduces the symptom and does not
examine the original.

## Method

Three machines each ran one member of several independent Patroni clusters, all with data checksums
and 1,000 to 1,500 writes/s. Only one cluster had pgland. `pg_amcheck --heapallindexed` ran on every
member every 3 s, while an outside tool cut power and partitioned the network at random.

After 29 faults, one member of the cluster with pgland was corrupt. It streamed normally, and its log
had no error. The checker's readers on it reported 351 violations of P3.

## Cause

1. Patroni rebuilt the member with `pg_basebackup`. A partition then kept it from starting the copy.
2. All three machines lost power.
3. A base backup has the primary's control file, in the state "in production". So Patroni took the
   copy for a crashed primary, and ran crash recovery on it in single-user mode. It did the same on the
   real primary.
4. Patroni sets `archive_mode = on` for that. PostgreSQL then switches to a new WAL segment before its
   shutdown checkpoint. Both nodes had ended somewhere in segment `18`, so both wrote their checkpoint
   at `0/19000028`.
5. The primary was promoted at the end of that record. The copy was at exactly the fork, so it needed
   no rewind, and the next record's back pointer matched.

`pg_waldump` showed 1,117 commits in segment `18` on the other two nodes, and none on this one. Later
WAL changed pages that lacked those commits. Checksums cannot notice that. Had the member been
promoted, its full-page images would have spread the damage, which fits the original database.

## Confirmation without pgland

Each trial replaced a standby with a new base backup, and cut the power of all machines before
Patroni started it.

| Set-up | Corrupt |
| --- | --- |
| Patroni 3.0.2 | 4 of 4 |
| Patroni 3.0.2, with `internal/dev/devcluster/create_replica.sh` | 0 of 2 |
| Patroni 4.1.4 | 0 of 4 |

Patroni 4.0.9 and 4.1.3 began to skip crash recovery if `backup_label` exists. The script protects
older versions: it starts and stops the copy as a standby before it renames it into place.

## Wrong guesses

I expected an interrupted `pg_rewind`, and on reading the log, a base backup that was not yet synced.
The member's `pg_xact` refuted the second: old transactions were intact, and only recent ones counted as aborted. Both
guesses were also tested on plain PostgreSQL, by shutting down an ext4 file system at a random moment
of the tool's run, and then doing what an HA manager would.

| Interrupted tool | Trials | Refused to start | Intact | Started, streamed, and was corrupt |
| --- | --- | --- | --- | --- |
| `pg_basebackup` | 106 | 54 | 52 | 0 |
| `pg_rewind`, repeated if the control file allowed | 101 | 16 | 84 | 1 |

So an interrupted rewind is a second, rarer cause. PostgreSQL's documentation says to take a new backup
after one. Patroni reuses the directory if it crashed itself, or if the primary became unreachable.

`fsync` was on everywhere, and the power-loss tool dropped only what was not synced.

## Another defect of Patroni 3.0.2

With etcd's API version 3, it renews the leader key with an unconditional write, based on a cached
view. A primary that came back from a 12 s partition overwrote the new leader's key, and both nodes
created a timeline 2. I had seen this only with a paused Patroni, and had recommended a watchdog, which
does not help here. Version 3.0.3 compares the key first, as does 3.0.2 with API version 2.

Version 3.0.2 also lets a former primary that still runs take a free key, without comparing timelines.
So the fault suite restarts such a Patroni instead of resuming it. When I tried resuming it, the
takeover happened in two runs, and both times the servers stopped with "has lost commits". A wrapper
script had hidden the version there, so those runs used API version 3 and say nothing about version 2.

## Decision

pgland cannot repair a node that PostgreSQL believes to be intact. The requirements are in
[guarantees.md](../docs/design/guarantees.md). The development cluster uses the script, no `pg_rewind`, and
API version 2 where needed. The checker ends each run with `amcheck` on every node, and compares their
rows.

## The check repaired what it looked for

The first storage check read all nodes at once, and its own test missed a stale heap page in a rare
run. A read on the primary sets hint bits. With data checksums, the default of PostgreSQL 18, that logs
a full page image, and a standby that replays it before its own check has a correct page again. With
the standby's replay paused for a second, the check missed the page in 4 of 4 runs. It now reads the
standbys first, which writes no WAL, and found the page in 5 of 5. Earlier runs can have missed damage
to a standby's heap pages that had unset hint bits on the primary.
