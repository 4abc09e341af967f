# A new role got the registration of a renamed one

An independent model tester found it.

**Symptom.** After `ALTER ROLE operations RENAME TO payroll`, a new `operations` and `init --role operations`, a proposal read a table of `payroll`. The old role's tokens and history also passed to the new one. After `DROP ROLE`, `doctor` failed permanently.

**Cause.** `pgland.roles` had only names, and nothing deleted from it. `init` added a membership to the existing runner and revoked none.

**Fix.** `pgland.roles` stores the OID, which authentication, a runner's login and `doctor` compare. `init` unregisters a role whose name and OID no longer match, deletes its tokens and renames the role in its proposals. It revokes the options of a runner's other memberships, which pg_hba.conf can need, and a runner that has one cannot log in. At an upgrade, the runner's membership supplies the OID, and a role without one counts as dropped. After a restore from a dump, which has no memberships, the name does.

Failed attempt: using the name at an upgrade too. A second tester's old token then wrote with the privileges of a later role of that name.

**Cost.** A role that is dropped and created again needs `init --role` and new tokens, and cannot read the earlier proposals. The login's extra query is not measured.

**Test.** `internal/cluster/install/role_identity_test.go`.
