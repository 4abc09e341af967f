# A row of VALUES landed without its parent

**Found by** a model, while reading the code for other keys that are never staged again.

**Cause.** A batch whose guard fails on staged rows that may be outdated leaves its keys to the next repair. No repair covers the unit of inserts that read no table. `DELETE FROM parents ...; INSERT INTO children VALUES (...)` therefore landed although a customer's write had made the statement delete that parent.

**Fix.** That unit defers nothing. Its failure declines the strategy.

**Cost.** A failure that only an outdated staged row caused now declines too.

**Test.** `TestConstantRowThatViolatesAConstraintIsNotOmitted`.
