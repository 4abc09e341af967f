# Recording a client's work on a branch

## Problem

A script reads a balance of 100, adds 5 in its own memory and writes 105. Replaying only its writes would overwrite what customers did meanwhile. It also inserts an order, receives the key 7001 and inserts items that refer to 7001. On the primary, 7001 is by then a customer's order, and the foreign key accepts it. Both mistakes are silent.

## Where to record

| Option | Outcome |
| --- | --- |
| The branch's statement log | Not built. It has statements and parameters, but not the rows that the client saw. |
| A proxy that relays bytes and watches | Not built. It cannot wait for the record before a commit is acknowledged without tracking pipelines, and cannot ask the session for its settings. |
| A proxy that forwards one message and waits for the answer | Chosen. Its code is sequential, and it can run its own queries between the client's. A simple query is split and run through the extended protocol, so there is one path. |

The price is round trips. With pgbench and one client on a machine with a load average of 50, three alternating runs gave 5.7 to 7.8 ms for a read (0.07 to 0.10 ms on the primary) and 8.6 to 9.2 ms for an update (2.0 to 2.4 ms). That includes a write to a majority for every statement, reads too. A file holds at most 10,000 statements, so a full record costs about 90 s, and this was left alone. Buffering reads until the next write would save part of it, but another server could then propose a record without its last reads.

Settings are read from the session before each statement instead of being derived from `SET` statements. Sequelize starts with `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE`, and `SET LOCAL` and savepoints would each have needed a model. Binary values are converted by PostgreSQL, in a second session: no Go codec knows users' types, and an error there cannot abort the client's transaction.

## How to assert

A new kind of step in the proposal format would have needed support in the footprint and in all three strategies. An assertion is instead an ordinary `SELECT` in the change that calls a function which raises. None of those packages changed. A test changes the asserted row while the landing sleeps in a later statement, and the proposal is refused.

Counts above one row are not asserted. That would refuse every bulk update whose count moved by one row, and the drift limit exists for it.

## Order

Commit order is not a serial order under READ COMMITTED. Running one transaction at a time would be, but it deadlocks an ORM that queries through a second connection while a transaction is open. So only writers exclude each other. The lock is a PostgreSQL advisory lock, not a Go mutex, which gives cancel requests, deadlock detection and release at a savepoint's rollback for nothing.

Reads are stored at once, not at commit. The first sketch stored them with their transaction, which loses a read whose transaction is still open while another connection writes the computed value.

## Generated keys

| Option | Outcome |
| --- | --- |
| Insert the branch's keys | Collides with customers' rows. |
| Assert that the landing generates the same keys | Correct, and refuses every insert on a busy table. |
| Replace every equal literal | Turns an amount of 7001 into a key. |
| Replace a literal whose column leads to the key through foreign keys, and reject the undecidable rest | The first version. A hash of a key is not equal to it, so it landed as on the branch, beside another key. |
| The same, and reject every other literal after a generated value | Correct, but the name of an order's item cannot be proven independent of the order's key. Every ORM flow would need a flag. |
| Reserve the keys on the primary, and insert the values that the client saw | Chosen. Keys in strings, arrays and `DO` blocks now land too, and no literal is rewritten. |

The price is that keys and times are as old as the work on the branch, as in a long transaction.

A multi-row insert needs consecutive keys, because `setval` is the only way to give them to the branch. `setval` on the primary races with customers, `ALTER SEQUENCE` blocks them, and repeated `nextval` interleaves with them. `nextval` takes a whole cache at once, so `reserve_keys` raises `seqcache` in a subtransaction, calls it, and rolls back. In the test, 200 blocks of 10 beside 50,000 inserts neither overlap them nor leave a gap.

The positions of the sequences are read after each writing transaction. A key in a range that the branch drew without a reservation is an error as a literal, and in a result before a later write.

An error is a result too: a client that sees a violated constraint writes "declined". The first version reported each such error, so every "insert, and on a duplicate select" of an ORM needed `--omit`. Dropping errors would land that "declined" wrongly. The statement is now repeated in a subtransaction, after the work that was rolled back with it, and must fail again.

## Cursors and COPY

Asserting each `FETCH` would need the cursor in the landing, and the same order of rows there. The proxy instead runs the cursor's query once more at `DECLARE`, and records an ordinary read. That covers every direction of `FETCH` and `MOVE`, and `COPY TO` in any format. For the same reason, `WHERE CURRENT OF` becomes a key.

`COPY FROM` is parsed into rows and written again in text format. Keeping the client's bytes was simpler, but pgx sends binary data, and a quoted CSV field can hold the line that ends the data in a file.

## Wrong guesses

- ORMs' introspection does not read only catalogs. GORM's `ColumnTypes` runs `SELECT * FROM items LIMIT 1`. That cannot be told from a real read, so it is asserted and the author omits it.
- The runner login seemed the natural one, but its triggers expect pgland's transaction. The branch host lets the proposal role itself log in, on the branch only.

## Not done

A branch does not outlive its server; only its record does. Another server could take over the lease, but the connection string names the old server.
