# A series changed a row twice after its key had moved without a leader

Found by an independent model tester, and by reading the code (a delete and an insert).

**Symptom.** `UPDATE wallets SET id = 3001 WHERE id = 20` while no server ran, and the series credited that row twice. A transaction that deleted the row and inserted it under the other key did the same.

**Cause.** The only evidence of moves was the change feed, which never resumes. It paired a delete with an insert only across partitions.

**Fix.** Every harmful move adds a key to the range that has not landed, or removes one. Each part stores the XOR of the hashes of that range's keys. The watch knows for which run of the feed that digest was verified, and no part commits during another.
A transaction's deleted and inserted keys count as moves if the key's order is known, it has no `uuid`, and the new key is not beyond the series' end.

**Failed attempts.** None was built. These were rejected:

- Stopping at each interruption would stop every series at each restart.
- A trigger that logs changes of keys is exact. It needs the attachment and removal that only shadow jobs have, and inherits their open bugs with dumps.
- `xmin` cannot tell an update from a move. Counts cannot prove that keys were only removed, or only added.
- Pairing deletes with inserts of random keys, or of keys beyond the end, would stop a series whenever an application replaces an order's rows.

**Cost.** A series reads all its keys before its first part, each range once more, and the remaining keys after each interruption. Finding the first range of 450,000 composite keys took 0.7 s in one run on a busy machine. A series now stops at an interruption if a remaining key was added or removed since its start, as by deletes or random keys. No part commits while the feed is down.
An exchange of two keys during an interruption is still not seen, and a series that an earlier release started has no digest for the upgrade's own interruption.

**Tests.** `TestSeriesStopsAtAKeyThatMovesWithoutALeader` and `TestSeriesStopsAtAKeyThatMovesAcrossItsLandedRange` in test.

## What stored evidence cannot show

A stored list has since replaced the digest. Neither it nor a record of the written rows can find an exchange of keys during an interruption: the table afterwards equals that of two updates of the other columns, which must not stop a series.
A stop whenever both sides of the cursor were written is sound, and would end every series under traffic at each restart. Hashes of the rows' other columns miss an exchange that also sets a value, and match unrelated rows of a narrow table. Only the missed WAL or a trigger has the answer, and [the WAL is now read](series-keys-exchanged-without-a-leader.md).
A delete and a later insert under another key likewise equal an unrelated delete and a new row. A second unique key could identify the row in both cases, which is still to try.
