# Earlier decisions outlived a change of the policy

Found by an independent model tester, and by reading the code.

**Symptom.** A suspended landing kept the approval of a removed rule. A started series or migration ignored a new requirement. A second freeze with the same reason kept its overrides. A delayed request reverted a later `--at`. A revision that was superseded with one of two approvals had the state `approved`.

**Cause.** A stored rule never lapsed. Parts were exempt from requirements. An equal reason was taken for a retry. The request committed without its caller. Nothing recorded whether approvals were sufficient.

**Fix.** A stored rule is evaluated again wherever a person's approval can lapse. An unmet requirement is a hold of a started series, which can be approved in that state. A freeze is kept only for the same `Idempotency-Key`. A request with times uses `ConfirmAwaitedWrite`. A refusal records `lacked_approval`, which is shown as `insufficient`.

**Cost.** Each part evaluates the requirements before its fence, if there are any. A request with times takes more round trips. Refusals by earlier versions keep the state `approved`.

**Tests.** `TestRemovedRuleDoesNotApproveASuspendedLanding`, `TestOnlyARetryKeepsAFreezeAndItsOverrides` and `TestRefusedProposalIsNotShownAsApprovedWithoutItsApprovers` in internal/interfaces/api, `TestNewRequirementHoldsAStartedSeriesOrMigrationUntilItIsApproved` and `TestAbandonedLandingTimeIsNotCommitted` in test.
