# An approval outlived its approver's tokens

Found by an independent model tester.

**Symptom.** A proposal landed on the approval of a person whose tokens had all been revoked. A related lead: a policy change started landings with an asynchronous commit, which a failover could lose.

**Cause.** `get_approval` compared only the review hash.

**Fix.** Until the landing starts, an approval needs a valid token of its approver, with the scope `approve`, that is older than the approval and whose role can access the proposal. A first fix omitted the role, which a second tester found. A proposal can get another approval. `ApplyPolicy` commits synchronously.

A third tester found that a second person's approval got 200 but was not stored, so the proposal was pending once the first one lapsed. `Approve` now stores an approval unless that approver already has a valid one. The table is unchanged.

**Cost.** Replacing a person's token voids their approvals of proposals that have not started to land.

**Tests.** `TestSecondApprovalOutlivesTheFirst`, `TestApprovalLapsesWithTheApproversTokens`, `TestTokenForAnUnrelatedRoleKeepsNoApprovalValid` and `TestPolicyStartsLandingsWithASynchronousCommit` in internal/interfaces/api.
