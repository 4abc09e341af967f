# The rewritten SQL of nested common table expressions doubled with each level

**Found by** the developers, by reading the code.

**Cause.** The operator tree shares a common table expression, but its SQL repeats it for each path to it. Only the limit of 1,000 operators ended that.

**Fix.** The rewrite is declined if it would expand one of them more than 8 times, and more often than the statement has references. The statement then runs as written.
Ten other kinds of nested query, each with one reference for each level, grew at most quadratically up to 14 levels.

**Cost.** A slow statement with four or more such levels can no longer be split by key. Nested views keep the limit of 1,000 operators alone, because their author is not the proposal's.

**Test.** `TestExponentialExpansionOfCommonTablesIsUnsupported` in `internal/sql/relational`.
