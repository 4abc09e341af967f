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

## The cost under lock

Copying the unlogged captured rows after the commit would cost nothing under lock, but a crash between the two
would leave a landing without old values. So the landing inserts them itself.

`go test ./internal/landing -run '^$' -bench RowLog -benchtime 100x` alternates landings with and without
them. These are ratios of median fences, for updates of cold rows of 120 bytes, on a shared machine at a load of 40 to 55 on 32 cores:

| Encoding | 1 row | 50 rows | 1,000 rows |
| --- | --- | --- | --- |
| Both records, compressed (two runs) | 1.09, 1.10 | 1.13, 1.13 | 1.23, 1.17 |
| The new record as a difference, and the old one as a reference to the rehearsal's if equal | 1.05 | 1.05 | 1.10 |

I expected reading the rows to dominate. Of 2.6 ms for 1,000 rows it took 0.3, encoding and encryption 0.6, and
the insert 1.8. The two savings were not measured apart. Inserted rows, and rows that customers have changed since the
rehearsal, still cost one whole record each.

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
