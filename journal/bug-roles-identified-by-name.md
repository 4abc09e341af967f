# A new role got the registration of a renamed one

An independent model tester found it.

**Symptom.** After `ALTER ROLE operations RENAME TO payroll`, a new `operations` and `init --role operations`, a proposal read a table of `payroll`. The old role's tokens and history also passed to the new one. After `DROP ROLE`, `doctor` failed permanently.

**Cause.** `pgland.roles` had only names, and nothing deleted from it. `init` added a membership to the existing runner and revoked none.

**Fix.** `pgland.roles` stores the OID, which authentication, a runner's login and `doctor` compare. `init` unregisters a role whose name and OID no longer match, deletes its tokens and renames the role in its proposals. It revokes a runner's other memberships, and a runner that has one cannot log in. Where the OID is unknown, after an upgrade or a restore from a dump, the runner's membership or the name supplies it, so a replacement before that time is detected only by the membership.

**Cost.** A role that is dropped and created again needs `init --role` and new tokens, and cannot read the earlier proposals. The login's extra query is not measured.

**Test.** `internal/install/role_identity_test.go`.
