# A branch point inside a commit record hid that commit

**Found by** an independent model tester: 2 of 71 slow landings under asynchronous commits lacked one row in a sum.

**Cause.** The WAL writer flushes whole pages, so a flush position can lie inside a record. The branch point was raised to that position. The branch lacked the commit, but the seal compares the start of a commit record with the point, and took it to be on the branch.

**Fix.** The point is the end of the last replayed record. It is raised only across a page header.

**Cost.** None.

**Test.** `TestBranchPointIsNotInsideARecord`.
