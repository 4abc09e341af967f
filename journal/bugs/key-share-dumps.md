# The key share broke some dumps

Found by an independent model tester.

**Symptom.** With row security only on a partitioned table, every dump by a member of `pg_read_all_data` failed. With `--enable-row-security`, such a dump succeeded without the key, and the restored history was unreadable.

**Cause.** Two functions had different conditions for "a table has row security". And the policy of `pgland.key_share` hid its row without an error.

**Fix.** Both use `list_dumped_tables`. The policy raises an error, and `init` and servers name an empty `pgland.key_share`.

**Cost.** A role to which row security applies can no longer dump the schema `pgland`.

**Tests.** `TestRowSecurityOfAPartitionedTableLeavesDumpsWorking` and `TestRowSecurityHidesTheKeyFromReadersOfAllData` in internal/cluster/install.
