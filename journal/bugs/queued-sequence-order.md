# The update queue changed the order of a trigger's sequence values

**Found by** an independent model tester: a loop issued invoices 1 to 1,500, and the busy invoice 1 got the last number.

**Cause.** The replay fires a table's triggers from the least to the most written row. The verification exempts generated columns, so it did not notice.

**Fix.** A table is not queued if the code that its updates invoke advances a sequence. That includes the serial key of an audit table, whose order is as visible as an invoice's number.

**Cost.** Such code runs as written, so a slow loop on busy rows of an audited table can be refused with `contention`. The tester's loop, whose first row had 150 writes a second, now is.

**Test.** `TestCodeThatCouldTellGetsNoQueue`.
