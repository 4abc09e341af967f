# A consumer that polls by key missed a recorded row

**Found by** an independent model tester.

**Symptom.** A session ran `INSERT ... RETURNING id`, a customer inserted a row, and the file landed. A consumer that polls `id > last_id` had passed the session's key, and never saw its row.

**Cause.** The key is reserved during the session, which can be days before the landing.

**Fix.** The file begins with one assertion for each column with a reserved key or a returned `uuidv7()`: no row has a higher value. `--unordered TABLE.COLUMN` omits it, and the header shows that. Under row security, `propose` requires the flag.

**Rejected.** A new key at the landing: nothing shows that the client has not kept the old one. `--literal N` as the flag: it also accepts different rows, and a loop would need it for each statement. Asserting the sequence's position: a rollback, another branch's reservation and a rehearsal's branch all advance it, and an identity column gives no privilege to read it.

**Cost.** An ORM's insert into a table that customers also insert into is refused with `stale_read` until it has the flag. A table whose existing keys are above its sequence needs the flag too.

**Open.** The assertion misses a higher key whose row was deleted again before the landing, or that is in another table with the same sequence. `TestReservedKeyDoesNotLandBelowADeletedKey` is expected to fail.

**Test.** `TestRowWithAReservedKeyDoesNotLandBehindAPollingConsumer` failed first.
