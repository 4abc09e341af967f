# `pgland declare --json` printed an array

Found by an independent model tester.

**Cause.** The command passed its list to the printer, although `--json` promises one object.

**Fix.** The list is the field `declarations`, as in `token list`.

**Cost.** A script that reads the array must read that field.

**Test.** `testdata/scripts/declare.txtar` in internal/interfaces/cli.
