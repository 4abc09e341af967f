# Upgrading the schema pgland

## Problem

The first release defined about 100 functions inside 19 migrations. Changing one meant copying it into a
new migration, so its current text was hard to find. Nothing detected an edited migration, or a server whose
functions differed from the database's. No test upgraded a database with data in it.

## Functions

| Option | Outcome |
| --- | --- |
| Drop all functions and create them again | Not built. Triggers on users' tables depend on two of them, and customers' running statements refer to others by OID. |
| A schema for each version | Not built. Every upgrade would have to replace each table's triggers. |
| `CREATE OR REPLACE`, with hand-written drops in migrations | Not built. A forgotten drop leaves an overload that only upgraded databases have. |
| `CREATE OR REPLACE` in a savepoint, and a drop only if PostgreSQL objects or the name has become ambiguous | Chosen. |

The 19 migrations became one baseline. A test installs the released SQL, upgrades it, and compares every
object and privilege with a fresh installation.

The checksum of the functions is written last, after enrolment and data conversion, so a server never starts
on half an upgrade. An old server needs up to 2 s to notice. The upgrade therefore raises every lease's token,
and a claim requires the checksum. Servers of the first release do not know that condition. Renaming the
columns that they claim proposals and effects with stops them; otherwise one could have sent ciphertext to a webhook.

## Stored evidence

Converting footprints between releases would also keep the old analysis's omissions. Evidence has a format
number instead. Of another format only the before-images are read, and the proposal is rehearsed again.

The first version of this lost the overwrite rule. The landing took its list of blind writes from the first
rehearsal, that list was now empty, and a customer's write was overwritten. All package tests passed. The
test that runs the released program found it at its first run. The list now comes from the new rehearsal.

## The test

The released program is built with `git archive`, which a shallow clone or a source archive cannot do. That
test therefore also saves what the release stored (45 KB), and a second test upgrades the saved data.

One manual run upgraded 100,000 proposals, each with a rehearsal, attempts, a verdict and an effect, in 97 s on a
busy shared machine, nearly all of it for encryption. Beside it, pgbench ran 119,364 transactions with
`lock_timeout` at 50 ms, and none failed.
