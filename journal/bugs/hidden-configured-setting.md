# A branch lost a configured setting

**Found by** an independent model tester: rehearsals ran in GMT although the primary's configuration had Asia/Tokyo.

**Cause.** The host copied the settings whose source in its own session was the configuration. `ALTER DATABASE` or `ALTER ROLE pgland` hides that source.

**Fix.** The host reads such values from `pg_file_settings`, and those of the server's command line from `postmaster.opts`. Of the abbreviated options it knows `-e` and `-S`.

**Cost.** None.

**Tests.** `TestBranchHasAConfiguredSettingThatTheHostsRoleOverrides` and `TestBranchHasACommandLineSettingThatTheHostsRoleOverrides`.
