# Reports kept a revoked table's keys and values

Found by an independent model tester.

**Symptom.** After a REVOKE, an `overwrite` refusal still showed a row's values, and a seal listed the key of a row that was inserted later.

**Cause.** Only samples were filtered by the role's present privileges.

**Fix.** The same filter now covers the keys of conflicts, and the keys and the message of a refusal.

**Cost.** Such a refusal loses its whole message. Tables are still matched by name.

**Tests.** `TestKeysAndValuesOfRefusalsFollowCurrentPrivileges` in internal/api.
