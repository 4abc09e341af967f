package api_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const rehearsedTimeout = 48 * time.Hour

// reviewFixture requires approval. Its client is ada, and the test takes the
// scheduler's steps through store.
type reviewFixture struct {
	*fixture
	store    *store.Store
	reviewer *client.Client
}

func newReviewFixture(t *testing.T) *reviewFixture {
	t.Helper()
	f := &reviewFixture{fixture: newFixture(t)}
	f.requireApproval(t)
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), f.ServiceURL, logger)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f.store = store.New(pool, logger)
	f.reviewer = f.createClient(t, "grace", auth.KindPerson)
	return f
}

// requireApproval restores the state after `pgland init`.
func (f *reviewFixture) requireApproval(t *testing.T) {
	t.Helper()
	f.Exec(t, `DELETE FROM pgland.approval_policy`)
}

func (f *reviewFixture) createClient(t *testing.T, principal string, kind auth.Kind, scopes ...string) *client.Client {
	t.Helper()
	token, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: principal, Kind: kind, Role: installtest.AppRole, Scopes: scopes})
	require.NoError(t, err)
	return newClient(t, f.url, token.Secret)
}

func newResult(updatedCount int64) model.Result {
	return model.Result{Tables: []model.TableResult{{Table: "public.accounts", Updated: updatedCount}}}
}

// saveRehearsal completes the rehearsal of the only queued proposal.
func (f *reviewFixture) saveRehearsal(t *testing.T, result model.Result) *model.Proposal {
	t.Helper()
	jobs, err := f.store.ClaimRehearsals(t.Context(), "server", nil, 1, time.Hour)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	require.NoError(t, f.store.Update(t.Context(), jobs[0].Lease, store.Update{
		State: model.StateRehearsed, RehearsedTimeout: rehearsedTimeout,
		Rehearsal: &store.Rehearsal{Report: model.Rehearsal{Result: result}, Evidence: []byte("{}")},
	}))
	_, err = f.store.Confirm(t.Context(), jobs[0].ProposalID)
	require.NoError(t, err)
	return f.getProposal(t, jobs[0].ProposalID)
}

func (f *reviewFixture) rehearse(t *testing.T, submission client.Submission, result model.Result) *model.Proposal {
	t.Helper()
	_, err := f.client.Submit(t.Context(), submission)
	require.NoError(t, err)
	return f.saveRehearsal(t, result)
}

func (f *reviewFixture) getProposal(t *testing.T, id string) *model.Proposal {
	t.Helper()
	proposal, err := f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	return proposal
}

func (f *reviewFixture) setRules(t *testing.T, rules ...approval.Rule) {
	t.Helper()
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{Rules: &approval.RuleSet{Rules: rules}}))
}

func TestLandingWaitsForApprovalInEveryOrder(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	for _, order := range []string{"run rehearse approve", "submit land rehearse approve", "submit rehearse land approve", "submit rehearse approve land"} {
		var proposal *model.Proposal
		for step := range strings.FieldsSeq(order) {
			if proposal != nil && proposal.Rehearsal != nil {
				require.Equal(t, model.StateRehearsed, proposal.State, order)
				require.Greater(t, time.Until(proposal.Deadline), rehearsedTimeout-time.Hour, "no landing deadline runs: %s", order)
				require.Equal(t, proposal.LandRequested, strings.Contains(proposal.Progress, "waiting for approval"), order)
			}
			var err error
			switch step {
			case "run", "submit":
				proposal, err = f.client.Submit(t.Context(), client.Submission{Source: validSource, Land: step == "run"})
			case "rehearse":
				proposal = f.saveRehearsal(t, newResult(1))
				require.True(t, proposal.NeedsApproval(), order)
			case "land":
				proposal, err = f.client.RequestLanding(t.Context(), proposal.ID)
			case "approve":
				proposal, err = f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
			}
			require.NoError(t, err, order)
		}
		assert.Equal(t, model.StateSealing, proposal.State, order)
		assert.Equal(t, "grace", proposal.Approval.Approver, order)
		assert.WithinDuration(t, time.Now().Add(store.LandingTimeout), proposal.Deadline, 10*time.Minute, order)
	}
}

func TestConcurrentApprovalAndRequestStartTheLanding(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	for range 20 {
		proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
		var group sync.WaitGroup
		group.Go(func() {
			_, err := f.client.RequestLanding(t.Context(), proposal.ID)
			assert.NoError(t, err)
		})
		for range 2 {
			group.Go(func() {
				_, err := f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
				assert.NoError(t, err)
			})
		}
		group.Wait()
		require.Equal(t, model.StateSealing, f.getProposal(t, proposal.ID).State)
	}
}

func TestApprovalNeedsAnotherPersonWithAccess(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE ROLE review_outsider`)
	f.Install(t, "review_outsider")
	f.requireApproval(t)
	proposal := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	for expectedDetail, approver := range map[string]*client.Client{
		"other than its submitter":  f.createClient(t, "ADA", auth.KindPerson),
		"an agent cannot approve":   f.createClient(t, "bot", auth.KindAgent),
		`needs the scope "approve"`: f.createClient(t, "linus", auth.KindPerson, "land"),
		"is not a member":           newClient(t, f.url, f.createToken(t, "edsger", "review_outsider")),
	} {
		_, err := approver.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		assert.Contains(t, requireProblem(t, err, model.ErrorForbidden).Detail, expectedDetail)
	}
	assert.True(t, f.getProposal(t, proposal.ID).NeedsApproval())

	_, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, Role: installtest.AppRole, Scopes: []string{"approve"}})
	require.ErrorContains(t, err, "an agent cannot have the scope")
}

func TestApprovalIsBoundToTheFileAndTheCounts(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	reviewed := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	for _, other := range []*model.Proposal{
		f.rehearse(t, client.Submission{Source: validSource + "DELETE FROM accounts WHERE false;"}, newResult(1)),
		f.rehearse(t, client.Submission{Source: validSource}, newResult(2)),
	} {
		_, err := f.reviewer.Approve(t.Context(), other.ID, reviewed.ReviewHash)
		assert.Contains(t, requireProblem(t, err, model.ErrorInvalidState).Detail, "review_hash")
	}

	for _, update := range []string{
		`UPDATE pgland.proposals SET source_hash = reverse(source_hash) WHERE id = '%s'`,
		`UPDATE pgland.rehearsals SET report = jsonb_set(report, '{result,tables,0,updated}', '9') WHERE proposal_id = '%s'`,
	} {
		proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
		_, err := f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		require.NoError(t, err)
		f.Exec(t, fmt.Sprintf(update, proposal.ID))
		proposal, err = f.client.RequestLanding(t.Context(), proposal.ID)
		require.NoError(t, err)
		assert.True(t, proposal.NeedsApproval(), update)
		assert.Equal(t, model.StateRehearsed, proposal.State, update)
	}

	_, err := f.reviewer.Approve(t.Context(), f.submitProposal(t, validSource).ID, reviewed.ReviewHash)
	assert.Contains(t, requireProblem(t, err, model.ErrorInvalidState).Detail, "state rehearsed")
}

func TestDatabaseEnforcesApprovalAndAppendOnlyAudit(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	service, err := pgx.Connect(t.Context(), f.ServiceURL)
	require.NoError(t, err)
	defer service.Close(context.WithoutCancel(t.Context()))
	for statement, expectedError := range map[string]string{
		`UPDATE pgland.proposals SET state = 'sealing'`:                   "without an approval",
		`UPDATE pgland.proposals SET state = 'landing'`:                   "without an approval",
		`UPDATE pgland.proposals SET state = 'landed'`:                    "without an approval",
		`INSERT INTO pgland.approval_policy (is_required) VALUES (false)`: "permission denied",
		`DELETE FROM pgland.approval_rules`:                               "permission denied",
		`INSERT INTO pgland.audit_events DEFAULT VALUES`:                  "permission denied",
		`DELETE FROM pgland.approvals`:                                    "append-only",
	} {
		_, err := service.Exec(t.Context(), statement)
		assert.ErrorContains(t, err, expectedError, statement)
	}
	admin := f.Connect(t)
	for _, statement := range []string{`UPDATE pgland.audit_events SET actor = ''`, `DELETE FROM pgland.audit_events`, `TRUNCATE pgland.audit_events`} {
		_, err := admin.Exec(t.Context(), statement)
		assert.ErrorContains(t, err, "append-only", statement)
	}
}

func TestRulesApproveOnlyWhatTheyCover(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.setRules(t,
		approval.Rule{Name: "small", Principals: []string{"ada"}, Tables: []string{"accounts"}, Destinations: []string{"webhook"}, MaxRows: 10},
		approval.Rule{Name: "other-principal", Principals: []string{"grace"}, Tables: []string{"*"}, Destinations: []string{"*"}, MaxRows: 1000})
	addEffects := func(destination string, count int64) model.Result {
		result := newResult(1)
		result.Effects = []model.EffectResult{{Destination: destination, Count: count}}
		return result
	}
	for _, test := range []struct {
		name, drift string
		result      model.Result
		isCovered   bool
	}{
		{"at the limit", "0%", newResult(10), true},
		{"over the limit", "0%", newResult(11), false},
		{"at the limit with drift", "100%", newResult(5), true},
		{"over the limit with drift", "100%", newResult(6), false},
		{"enormous drift", "1e308%", newResult(9), false},
		{"sum of operations", "0%", model.Result{Tables: []model.TableResult{{Table: "public.accounts", Inserted: 4, Updated: 4, Deleted: 4}}}, false},
		{"another table", "0%", model.Result{Tables: append(newResult(1).Tables, model.TableResult{Table: "public.ledger", Inserted: 1})}, false},
		{"listed destination", "0%", addEffects("webhook", 10), true},
		{"too many effects", "0%", addEffects("webhook", 11), false},
		{"another destination", "0%", addEffects("email", 1), false},
	} {
		proposal := f.rehearse(t, client.Submission{Source: "-- pgland:drift " + test.drift + "\n" + validSource, Land: true}, test.result)
		assert.Equal(t, test.isCovered, proposal.State == model.StateSealing, test.name)
		assert.Equal(t, test.isCovered, proposal.Approval.Rule == "small", test.name)
	}

	rules := []approval.Rule{{Name: "typo", Principals: []string{"*"}, Tables: []string{"acounts"}, MaxRows: 1}}
	require.ErrorContains(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{Rules: &approval.RuleSet{Rules: rules}}), `table "acounts": it does not exist`)
	policy, err := approval.GetPolicy(t.Context(), f.Connect(t))
	require.NoError(t, err)
	assert.Len(t, policy.Rules, 2, "a failed change keeps the policy")
}

func TestPolicyChangeAppliesUntilTheLandingStarts(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	requested := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	unrequested := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))

	f.setRules(t, approval.Rule{Name: "all", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 100})
	assert.Equal(t, model.StateSealing, f.getProposal(t, requested.ID).State)
	assert.Equal(t, model.ApprovalAutomatic, f.getProposal(t, unrequested.ID).Approval.State)

	f.setRules(t)
	assert.Equal(t, "all", f.getProposal(t, requested.ID).Approval.Rule)
	unrequested, err := f.client.RequestLanding(t.Context(), unrequested.ID)
	require.NoError(t, err)
	assert.True(t, unrequested.NeedsApproval())

	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{IsRequired: new(false)}))
	assert.Equal(t, model.StateSealing, f.getProposal(t, unrequested.ID).State)
}

func TestScopesLimitOperations(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	id := f.submitProposal(t, validSource).ID
	operations := map[string]func(*client.Client) (any, error){
		"read": func(c *client.Client) (any, error) { return c.GetProposal(t.Context(), id) },
		"submit": func(c *client.Client) (any, error) {
			return c.Submit(t.Context(), client.Submission{Source: validSource})
		},
		"submit land": func(c *client.Client) (any, error) {
			return c.Submit(t.Context(), client.Submission{Source: validSource, Land: true})
		},
		"land":    func(c *client.Client) (any, error) { return c.RequestLanding(t.Context(), id) },
		"cancel":  func(c *client.Client) (any, error) { return c.Cancel(t.Context(), id) },
		"approve": func(c *client.Client) (any, error) { return c.Approve(t.Context(), id, strings.Repeat("0", 64)) },
		"resolve": func(c *client.Client) (any, error) {
			return c.ResolveDelivery(t.Context(), &model.Delivery{ID: 1}, model.ResolutionResend)
		},
	}
	for granted := range operations {
		caller := f.createClient(t, "linus", auth.KindPerson, strings.Fields(granted)...)
		for required, call := range operations {
			_, err := call(caller)
			isAllowed := required == "read" || strings.Contains(granted, required)
			assert.Equal(t, !isAllowed, err != nil && strings.Contains(err.Error(), "needs the scope"), "scopes %q, operation %q: %v", granted, required, err)
		}
	}
}

func TestAuditTrailRecordsEachActionOnce(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	proposal := f.rehearse(t, client.Submission{Source: validSource + "-- " + privateText}, newResult(3))
	for range 2 {
		_, err := f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		require.NoError(t, err)
		_, err = f.client.RequestLanding(t.Context(), proposal.ID)
		require.NoError(t, err)
		_, err = f.reviewer.Cancel(t.Context(), proposal.ID)
		require.NoError(t, err)
	}
	var events []model.AuditEvent
	for options := (client.AuditOptions{ProposalID: proposal.ID, Limit: 3}); ; {
		page, err := f.client.ListAuditEvents(t.Context(), options)
		require.NoError(t, err)
		events = append(events, page.Events...)
		if options.BeforeID = page.NextBeforeID; options.BeforeID == 0 {
			break
		}
	}
	var actions []string
	for _, event := range slices.Backward(events) {
		actions = append(actions, event.Actor+" "+event.Action)
	}
	require.Equal(t, []string{"ada submitted", "grace approved", "ada landing_requested", "grace refused"}, actions)
	assert.Equal(t, proposal.ReviewHash, events[2].Details["review_hash"])
	assert.JSONEq(t, `[{"target": "public.accounts", "kind": "updated", "count": 3}]`, encodeJSON(t, events[2].Details["counts"]))

	all, err := f.client.ListAuditEvents(t.Context(), client.AuditOptions{})
	require.NoError(t, err)
	assert.Contains(t, encodeJSON(t, all), "token_created")
	assert.NotContains(t, encodeJSON(t, all), privateText)
	_, err = f.client.ListAuditEvents(t.Context(), client.AuditOptions{Actor: "\x00\xff"})
	requireProblem(t, err, model.ErrorInvalidRequest)
}

func TestSamplesFollowCurrentPrivileges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeVerdict(t, nil)
	for _, step := range []struct {
		sql        string
		hasSamples bool
	}{
		{`ALTER TABLE accounts OWNER TO CURRENT_USER`, false},
		{`GRANT SELECT (id) ON accounts TO app`, false},
		{`GRANT SELECT ON accounts TO app`, true},
		{`ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`, false},
		{`DROP TABLE accounts`, false},
	} {
		f.Exec(t, step.sql)
		proposal, err := f.client.GetProposal(t.Context(), id)
		require.NoError(t, err)
		for _, result := range []model.Result{proposal.Rehearsal.Result, *proposal.Verdict.Result} {
			assert.Equal(t, step.hasSamples, len(result.Tables[0].Samples) > 0, step.sql)
			assert.EqualValues(t, 1, result.Tables[0].Updated, step.sql)
		}
	}
}
