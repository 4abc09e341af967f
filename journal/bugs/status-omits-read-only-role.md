# `status` and `doctor` omitted `default_transaction_read_only`

Found by an independent model tester.

**Symptom and cause.** That setting of a role or the database refuses every proposal, and no check read it.

**Fix.** The check `read_only_roles` applies the precedence of `pgland.list_login_settings` to each registered role.

**Tests.** `TestDamagedInstallation` and `TestStatusAndRefusalNameWhatPreventsEveryProposal`.

**Cost.** Two catalog queries in each command.
