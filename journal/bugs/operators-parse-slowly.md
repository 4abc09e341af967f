# An accepted file took over 10 s to parse

**Found by** the developers, with generated input.

**Cause.** Each operator is a node of the parse tree, and PostgreSQL's scanner reads a run of `+` and `-` again for each of them. Only the length of one run was limited.
On a loaded machine, 256 KiB took 3.1 s of CPU time as runs of 300 operators, 4.5 s inside a `DO` block, and 0.5 s as an ordinary `VALUES` list.

**Fix.** A file has at most 250,000 operators. They are counted in one pass before any parser runs, in bodies too. Data in strings, comments and the signs in a list do not count.

**Cost.** 1 MiB of SQL with more than one operator in four bytes is rejected. The slowest accepted file is not measured; the figures above put it near 5 s, against 2 s for an ordinary one of that size.

**Test.** `internal/sql/proposal/operator_limit_test.go`.
