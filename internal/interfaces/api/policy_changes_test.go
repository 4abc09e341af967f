package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

func TestOnlyARetryKeepsAFreezeAndItsOverrides(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	first, err := f.reviewer.Freeze(t.Context(), "incident")
	require.NoError(t, err)
	id := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1)).ID
	_, err = f.reviewer.Override(t.Context(), id, first.Freeze.ID, "urgent")
	require.NoError(t, err)
	_, err = f.reviewer.Freeze(t.Context(), "incident")
	require.NoError(t, err)
	assert.Equal(t, model.StateRehearsed, f.recheck(t, id).State)

	for requestKey, isKept := range map[string]bool{"key": true, "": false} {
		original, err := f.store.Freeze(t.Context(), "operator", "incident", requestKey)
		require.NoError(t, err)
		repeated, err := f.store.Freeze(t.Context(), "operator", "incident", requestKey)
		require.NoError(t, err)
		assert.Equal(t, isKept, original.Freeze.ID == repeated.Freeze.ID, "request key %q", requestKey)
	}
}

func TestRemovedRuleDoesNotApproveASuspendedLanding(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	f.requireApproval(t)
	rule := approval.Rule{Name: "small", Principals: []string{"*"}, Tables: []string{"accounts"}, MaxRows: 20}
	f.setRules(t, rule)
	id := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1)).ID
	require.Equal(t, model.StateSealing, f.getProposal(t, id).State)
	frozen, err := f.reviewer.Freeze(t.Context(), "incident")
	require.NoError(t, err)
	require.Equal(t, model.StateRehearsed, f.recheck(t, id).State)
	f.setRules(t)
	_, err = f.reviewer.Unfreeze(t.Context(), frozen.Freeze.ID, "resolved")
	require.NoError(t, err)
	require.True(t, f.recheck(t, id).NeedsApproval())

	rule.Name = "renamed"
	f.setRules(t, rule)
	started := f.recheck(t, id)
	assert.Equal(t, model.StateSealing, started.State)
	assert.Equal(t, "renamed", started.Approval.Rule)
}

func TestRefusedProposalIsNotShownAsApprovedWithoutItsApprovers(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 2})
	revision := client.Submission{Source: validSource, ChangeKey: "refund"}
	first := f.approveAs(t, "lin", f.rehearse(t, revision, newResult(1)))
	second := f.approveAs(t, "max", f.approveAs(t, "lin", f.rehearse(t, revision, newResult(1))))
	f.rehearse(t, revision, newResult(1))
	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 3})
	assert.EqualValues(t, "insufficient", f.getProposal(t, first.ID).Approval.State)
	assert.Equal(t, []string{"lin"}, f.getProposal(t, first.ID).Approval.Approvers)
	assert.Equal(t, model.ApprovalApproved, f.getProposal(t, second.ID).Approval.State)
}

func TestApprovalThatLapsedBeforeASeriesStartedMeetsNoLaterRequirement(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	proposal := f.approveAs(t, "lin", f.rehearse(t, client.Submission{Source: validSource}, newResult(1)))
	f.approveAs(t, "max", proposal)
	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'max'; UPDATE pgland.proposals SET strategy = 'series'`)
	started, err := f.client.RequestLanding(t.Context(), proposal.ID)
	require.NoError(t, err)
	require.Equal(t, model.StateSealing, started.State)
	assert.Equal(t, "lin", started.Approval.Approver)

	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'lin'`)
	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 2})
	held := f.getProposal(t, proposal.ID)
	assert.Equal(t, model.ApprovalPending, held.Approval.State)
	assert.Equal(t, []string{"lin"}, held.Approval.Approvers)

	_, err = f.client.Cancel(t.Context(), proposal.ID)
	require.NoError(t, err)
	assert.EqualValues(t, "insufficient", f.getProposal(t, proposal.ID).Approval.State)
}

func TestRequirementFollowsATableThatIsRenamedAndThenRebuilt(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO pgland.approval_policy (is_required) VALUES (false)`)
	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}})
	needsApproval := func(table string) bool {
		return f.rehearse(t, client.Submission{Source: validSource}, model.Result{Tables: []model.TableResult{{Table: table, Deleted: 1}}}).NeedsApproval()
	}
	f.Exec(t, `ALTER TABLE ledger RENAME TO entries; CREATE TABLE rebuilt (LIKE entries); DROP TABLE entries; ALTER TABLE rebuilt RENAME TO entries`)
	assert.True(t, needsApproval("public.entries"))
	f.Exec(t, `ALTER TABLE entries RENAME TO journal; CREATE TABLE rebuilt (id int)`)
	assert.True(t, needsApproval("public.journal"))
	assert.False(t, needsApproval("public.rebuilt"))

	t.Log("After the restore of a dump, the stored OIDs and the stored identity are those of another database.")
	f.Exec(t, `UPDATE pgland.origin SET database_identity = 'other'; UPDATE pgland.policy_table_names SET database_identity = 'other', table_oid = 'accounts'::regclass;
		UPDATE pgland.approval_requirements SET table_oids = ARRAY['accounts'::regclass];
		ALTER TABLE journal RENAME TO restored_journal; SELECT pgland.rebind_policy_tables(); SELECT pgland.reset_origin()`)
	assert.True(t, needsApproval("public.restored_journal"))
	assert.False(t, needsApproval("public.accounts"))
}

func TestConflictHidesTheKeysOfAReadTableThatHasLostAColumn(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE people (ssn text PRIMARY KEY, name text); GRANT SELECT ON people TO `+installtest.AppRole)
	id := f.submitProposal(t, validSource).ID
	jobs, err := f.store.ClaimRehearsals(t.Context(), "server", nil, 1, time.Hour)
	require.NoError(t, err)
	attempt := model.Attempt{Stage: model.StageSeal, Outcome: "conflict", Conflicts: []model.Conflict{{Table: "public.people", Keys: []string{"ssn=078-05"}}}}
	require.NoError(t, f.store.Update(t.Context(), jobs[0].Lease, store.Update{Attempts: []model.Attempt{attempt}}))
	require.Contains(t, encodeJSON(t, f.getProposal(t, id)), "078-05")
	f.Exec(t, `ALTER TABLE people DROP ssn`)
	assert.NotContains(t, encodeJSON(t, f.getProposal(t, id)), "078-05")
}
