# `setval` was lost in a block that caught an error

Found by an independent model tester.

**Symptom.** The landing dropped the call, and a customer's insert failed with a duplicate key.

**Cause.** A deferred call is a row of `pgland.pending_objects`, which the rollback of the block removes. PostgreSQL never rolls back `setval`.

**Fix.** A call that an `EXCEPTION` block can enclose moves its sequence at once.

**Cost.** The limit of 1% applies to it. If the block rolls back, the report does not list the sequence.

**Test.** The script with such a block in internal/sql/proposal/scripttest/testdata/sequences.sql.
