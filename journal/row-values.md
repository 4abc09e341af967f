# Storing row values

## Problem

A proposal that erased a person left their row in its report forever. A publication `FOR ALL TABLES` that was
created after `init` sent reports to its consumers. Review and undo were about to store every written row.

Values were in more places than samples: failing rows of checks, before-images and footprints, conflicts'
keys, refusals, progress texts, effects' payloads and idempotency keys, SMTP replies, recorded statements,
and the file itself (`DELETE FROM users WHERE email = '...'`).

## Hiding them from logical decoding

These were judged from PostgreSQL's behaviour, and only the last was built.

| Option | Objection |
| --- | --- |
| Unlogged tables | A failover empties them. |
| Large objects, which are not decoded | `vacuumlo` deletes them, and they would appear in users' dumps and slow `pg_upgrade`. |
| Encryption with a key in each server's configuration | A new secret to distribute and back up, so it could not be the default. |
| Encryption with a key in a materialized view | A restore from a dump computes another key, which loses pending effects. |
| Encryption with a key in a function's body | Every login can read it, and schema dumps are committed to repositories. |
| Encryption with a key in sequences | Chosen. They have privileges, are dumped as data and replicated physically, and are not decoded. |

A document keeps its counts in plain JSON, because approval rules read them in SQL. Expiry deletes one field.
Idempotency keys must be recognized forever and can contain an address, so the primary key is their HMAC.

An author's file does not expire, because it is the record of what was done. `forget` removes it, and has a
scope of its own, so that an agent cannot erase the SQL of its own landing.

## Hiding them from `pg_read_all_data`

Its members read every table, sequence, TOAST table and catalog, so they could decrypt rows that row security hid from
them, and derive a branch host's token. Only row security stops them, and it also stops `pg_dump` by the tables' owner.

| Option | Objection |
| --- | --- |
| A key that is wrapped with pgland's password | Logins by certificate have none, and a lost password would lose pending effects. |
| Row security only while such a member exists | No trigger sees a `GRANT` of a role, so the member would have 10 s. |
| A table outside dumps | A restore would lose the key. |
| **A second part of the key, with row security while any user table has it, and owned by the dump role** | Chosen. An event trigger and a trigger take the owner's other powers away. |

The key never changes, so a role that could once read everything, and saved the key, can still use it. Captured rows are
plaintext, and a landing now deletes those of tables with row security before it commits. `shadow` never uses such tables.

## The cost under lock

Copying the unlogged captured rows after the commit would cost nothing under lock, but a crash between the two
would leave a landing without old values. So the landing inserts them itself.

`go test ./internal/engine/landing -run '^$' -bench RowLog -benchtime 100x` alternates landings with and without
them. These are ratios of median fences, for updates of cold rows of 120 bytes, on a shared machine at a load of 40 to 55 on 32 cores:

| Encoding | 1 row | 50 rows | 1,000 rows |
| --- | --- | --- | --- |
| Both records, compressed (two runs) | 1.09, 1.10 | 1.13, 1.13 | 1.23, 1.17 |
| The new record as a difference, and the old one as a reference to the rehearsal's if equal | 1.05 | 1.05 | 1.10 |

I expected reading the rows to dominate. Of 2.6 ms for 1,000 rows it took 0.3, encoding and encryption 0.6, and
the insert 1.8. The two savings were not measured apart. Inserted rows, and rows that customers have changed since the
rehearsal, still cost one whole record each.

That last case missed the limit of 10% once it was measured. Records are now stored as runs of fields from the rehearsal's similar write, the previous write,
or the row's old version. These ratios are from idle 8-core virtual machines. Live rows were all changed after the rehearsal.

| Encoding | 1,000 cold | 1,000 live | 1,000 inserts | 50 rows | 1 row |
| --- | --- | --- | --- | --- | --- |
| As above (one run of 60 pairs) | 1.04 | 1.17 | 1.36 | 1.07 to 1.22 | 1.02 to 1.14 |
| Runs of fields, from the longest of three bases (the same) | 1.05 | 1.12 | 1.14 | 1.01 to 1.11 | 1.00 to 1.11 |
| From the first base that fits, and in the rehearsal's order before any lookup (three runs of 100, another machine) | 1.03 to 1.07 | 1.07 to 1.09 | 1.08 to 1.11 | 0.99 to 1.04 | 1.00 to 1.08 |

With 6 to 10 bytes a row, encoding took three times as long as the insert, which is what the last step shortened. Values that differ
from the rehearsal's, such as random ones, are still stored whole, and that case is not measured.

## Undo

| Question | Choice |
| --- | --- |
| How is a later write detected? | A check compares `pgland_old` with the landed values. It needs no new function, lists the keys, and also covers rows that the undo's triggers and cascades reach first. |
| In which order? | Net changes for each row, sorted by foreign keys and unique values. Reversing the captured order fails: a cascade's children follow their parent, and a loop would give one statement for each row. Only after a cycle does the undo pass through the landing's intermediate values. |
| What about triggers? | The role cannot disable them. Statements set absolute values, and a last pass corrects what the triggers changed. |

The tests found these faults, and the first three gave a wrong result without any error:

- Inserting a deleted parent with its counter, and then its children, doubled the counter. The property test found it in 24 cases.
- After `ON UPDATE CASCADE` had restored a child's key, its own update found no row.
- A trigger changed a keyless row before the undo deleted it by content, so the row was duplicated.
- A phase that began in the middle of a cascade violated a foreign key, once in about 2,200 cases.

The check `restored_despite_triggers` was added so that the next fault of the first kind is a refusal. After these
fixes, 5,000 cases on new seeds agreed with a three-way merge of single values: 3,572 restored, 589 refused as
expected, and the rest changed nothing.

One rule is a guess. Whether a trigger appends the reversal to a log cannot be read from the catalog. Deleting the
original entry as well would revert twice, so entries stay whenever a trigger fires again, and the file says so.
