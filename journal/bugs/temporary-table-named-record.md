# A temporary table named `record` made `SET UNLOGGED` fail

An independent model tester found it.

**Cause.** `find_command_tables` runs under the user's `search_path`, in which temporary types come first, and declared a variable of the unqualified type `record`.

**Fix.** It names `pg_catalog.record`. That has no cost.

**Test.** `TestTemporaryTableWithTheNameOfATypeBreaksNoCommand`.
