package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

var ownersGroup = approval.Group{Name: "owners", Members: []string{"Lin"}}

func (f *reviewFixture) setRequirement(t *testing.T, requirement approval.Requirement, rules ...approval.Rule) {
	t.Helper()
	requirement.Name = "review"
	set := approval.RuleSet{Rules: rules, Requirements: []approval.Requirement{requirement}, Groups: []approval.Group{ownersGroup}}
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{Rules: &set}))
}

func (f *reviewFixture) approveAs(t *testing.T, principal string, proposal *model.Proposal) *model.Proposal {
	t.Helper()
	approved, err := f.createClient(t, principal, auth.KindPerson).Approve(t.Context(), proposal.ID, proposal.ReviewHash)
	require.NoError(t, err)
	return approved
}

func TestRequirementMatchesWhatTheLandingMayWrite(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO pgland.approval_policy (is_required) VALUES (false)`)
	for _, test := range []struct {
		table     string
		drift     string
		rowCount  int64
		isMatched bool
	}{
		{"accounts", "0%", 9, false},
		{"accounts", "0%", 10, true},
		{"accounts", "100%", 4, false},
		{"accounts", "100%", 5, true},
		{"ledger", "100%", 50, false},
		{"ledger", "max 3", 1, false},
		{"ledger", "max 4", 1, true},
		{"*", "0%", 9, false},
		{"*", "0%", 10, true},
		{"*", "max 1", 1, true},
	} {
		f.setRequirement(t, approval.Requirement{Tables: []string{test.table}, MinRows: 10})
		proposal := f.rehearse(t, client.Submission{Source: "-- pgland:drift " + test.drift + "\n" + validSource, Land: true}, newResult(test.rowCount))
		assert.Equal(t, test.isMatched, proposal.State == model.StateRehearsed, "%+v", test)
	}

	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}, MinRows: 10})
	for alteredName, isMatched := range map[string]bool{"public.ledger": true, "public.accounts": false} {
		migration := f.rehearse(t, client.Submission{Source: validSource}, model.Result{
			Tables:  []model.TableResult{{Table: "public.renamed", Updated: 10}},
			Objects: []model.ObjectChange{{Kind: model.ObjectSchemaStep, Name: alteredName}, {Kind: model.ObjectSchemaStep, Name: "public.renamed"}},
		})
		assert.Equal(t, isMatched, migration.NeedsApproval(), alteredName)
	}

	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}})
	f.Exec(t, `ALTER TABLE ledger RENAME TO entries`)
	renamed := f.rehearse(t, client.Submission{Source: validSource}, model.Result{Tables: []model.TableResult{{Table: "public.entries", Deleted: 1}}})
	assert.True(t, renamed.NeedsApproval())

	f.Exec(t, `CREATE TABLE old_entries () INHERITS (entries); CREATE TABLE oldest_entries () INHERITS (old_entries)`)
	inherited := f.rehearse(t, client.Submission{Source: validSource}, model.Result{Tables: []model.TableResult{{Table: "public.oldest_entries", Deleted: 1}}})
	assert.True(t, inherited.NeedsApproval())
}

func TestRequirementFollowsARebuiltTableUntilThePolicyIsSetAgain(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO pgland.approval_policy (is_required) VALUES (false)`)
	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}})
	needsApproval := func(table string) bool {
		return f.rehearse(t, client.Submission{Source: validSource}, model.Result{Tables: []model.TableResult{{Table: table, Deleted: 1}}}).NeedsApproval()
	}
	f.Exec(t, `CREATE TABLE rebuilt (LIKE ledger); DROP TABLE ledger; ALTER TABLE rebuilt RENAME TO ledger; ALTER TABLE ledger RENAME TO first_ledger;
		CREATE TABLE ledger (id int); ALTER TABLE ledger RENAME TO second_ledger; CREATE TABLE ledger (id int)`)
	assert.True(t, needsApproval("public.first_ledger"))
	assert.True(t, needsApproval("public.second_ledger"))
	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}})
	assert.False(t, needsApproval("public.first_ledger"))
}

func TestRequirementCountsTheDriftMaximumOfEachChildAndDataChange(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO pgland.approval_policy (is_required) VALUES (false)`)
	f.setRequirement(t, approval.Requirement{Tables: []string{"ledger"}, MinRows: 10})
	proposal := f.rehearse(t, client.Submission{Source: "-- pgland:drift max 2\n" + validSource}, newResult(1))
	needsApproval := func() bool {
		current, err := f.client.GetProposal(t.Context(), proposal.ID)
		require.NoError(t, err)
		return current.NeedsApproval()
	}
	require.False(t, needsApproval())
	f.Exec(t, `CREATE TABLE old_ledger () INHERITS (ledger)`)
	assert.True(t, needsApproval(), "with a child")
	f.Exec(t, `DROP TABLE old_ledger; UPDATE pgland.proposals SET is_migration = true`)
	assert.True(t, needsApproval(), "as a migration")
}

func TestRequirementCountsEachPersonOnceAndOverridesRules(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 2, Group: ownersGroup.Name},
		approval.Rule{Name: "any", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 100})
	proposal := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	require.Equal(t, "waiting for approval by 2 more persons, including a member of owners", proposal.Progress)
	require.Equal(t, "waiting for approval by another person", f.approveAs(t, "lin", proposal).Progress)
	require.Equal(t, "waiting for approval by another person", f.approveAs(t, "LIN", proposal).Progress)

	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE lower(principal) = 'lin'`)
	f.approveAs(t, "grace", proposal)
	require.Equal(t, "waiting for approval by a member of owners", f.approveAs(t, "mia", proposal).Progress)
	_, err := f.Connect(t).Exec(t.Context(), `UPDATE pgland.proposals SET state = 'sealing'`)
	require.ErrorContains(t, err, "without an approval")
	require.Equal(t, model.StateSealing, f.approveAs(t, "lin", proposal).State)

	page, err := f.client.ListAuditEvents(t.Context(), client.AuditOptions{})
	require.NoError(t, err)
	require.Regexp(t, `"requirement_saved".*"group_saved"`, encodeJSON(t, page))
}

func TestConcurrentApproversStartTheLandingOnlyTogether(t *testing.T) {
	t.Parallel()
	const approverCount = 3
	f := newReviewFixture(t)
	f.setRequirement(t, approval.Requirement{Tables: []string{"*"}, ApproverCount: approverCount})
	var approvers []*client.Client
	for index := range approverCount {
		approvers = append(approvers, f.createClient(t, fmt.Sprint("person-", index), auth.KindPerson))
	}
	for round := range 20 {
		proposal := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
		distinctCount := approverCount - round%2
		var requests errgroup.Group
		for index := range 2 * distinctCount {
			requests.Go(func() error {
				_, err := approvers[index/2].Approve(t.Context(), proposal.ID, proposal.ReviewHash)
				return err
			})
		}
		require.NoError(t, requests.Wait())
		proposal = f.getProposal(t, proposal.ID)
		require.Len(t, proposal.Approval.Approvers, distinctCount)
		require.Equal(t, distinctCount == approverCount, proposal.State == model.StateSealing)
	}
}

func TestPersonCannotApproveTheProposalOfTheirAgent(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	token, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, ActsFor: "Grace", Role: installtest.AppRole})
	require.NoError(t, err)
	_, err = newClient(t, f.url, token.Secret).Submit(t.Context(), client.Submission{Source: validSource, Land: true})
	require.NoError(t, err)
	proposal := f.saveRehearsal(t, newResult(1))
	require.Equal(t, "Grace", proposal.ActsFor)
	_, err = f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
	requireProblem(t, err, model.ErrorForbidden)

	f.Exec(t, `INSERT INTO pgland.approvals (proposal_id, review_hash, approver) SELECT id, pgland.get_review_hash(id), 'grace' FROM pgland.proposals`)
	require.True(t, f.getProposal(t, proposal.ID).NeedsApproval(), "the database does not count such an approval")
	require.Equal(t, model.StateSealing, f.approveAs(t, "lin", proposal).State)
}
