package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

func TestScorecardReportsPartsThatPassTheirDeadline(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.NodeCount = 1
	options.ServerCount = 1
	useCluster := func(ctx context.Context, request ClusterRequest, use func(Target) error) error {
		target := NewTarget(devclustertest.Up(t, options))
		_, err := workload.CreateDataset(ctx, target.AppURL, request.Dataset)
		require.NoError(t, err)
		require.NoError(t, target.enrolTables(ctx))
		return use(target)
	}
	scorecard := NewSmallScorecard()
	scorecard.Parts = []string{partSingle}
	scorecard.AccountCount = workload.MinAccountCount
	scorecard.SingleProposalCount = 10_000
	scorecard.Deadline = time.Second

	report, err := RunScorecard(t.Context(), useCluster, scorecard, Options{})
	require.NoError(t, err)
	assert.Empty(t, report.Failures)
	assert.Positive(t, report.VerifiedCommitCount)
	assert.Positive(t, report.CPU.Busy.CPUSeconds[cpuPrimary])
	assert.Zero(t, report.CPU.Busy.CPUSeconds[cpuStandbys], "NodeCount is 1")
	assert.Regexp(t, `\nCores of primary/standbys/.*: quiet [0-9./]+, parts [0-9./]+\n`, report.FormatText())
	assert.Regexp(t, `\nsingle .* ms, deadline +12/50 MISS `, report.FormatText())
	assert.ErrorContains(t, report.Err(), "were unfinished")
}

func TestScorecardContinuesAfterAClusterFails(t *testing.T) {
	t.Parallel()
	useCluster := func(context.Context, ClusterRequest, func(Target) error) error { return errors.New("disk full") }

	report, err := RunScorecard(t.Context(), useCluster, NewScorecard(), Options{})
	require.NoError(t, err)
	assert.EqualError(t, report.Err(), "capacity: disk full\nsingle, hot-row, burst, credit, failover: disk full\nlarge, backfill: disk full")
	assert.Contains(t, report.FormatText(), `FAILED: "capacity: disk full`)
}

func TestScorecardFindsWrongResults(t *testing.T) {
	t.Parallel()
	databaseURL := pgtest.NewDatabase(t).URL
	layout, err := workload.CreateDataset(t.Context(), databaseURL, workload.DatasetOptions{AccountCount: workload.MinAccountCount})
	require.NoError(t, err)
	_, err = queryText(t.Context(), databaseURL, "SELECT ''", `
		INSERT INTO proposal_markers SELECT name, position FROM unnest('{complete,leaked,open_applied}'::text[]) name, unnest('{first,last}'::text[]) position;
		SELECT credit_account(id, 5, 'partial-live_credit') FROM generate_series(10, 11) id;
		INSERT INTO ledger (account_id, amount, kind, tag) VALUES (20, 0, 'payment', 1);
		UPDATE accounts SET balance = 5 WHERE id = 1;
		UPDATE accounts SET balance = 7, points = 1 WHERE id = 30`)
	require.NoError(t, err)
	effectsPath := filepath.Join(t.TempDir(), "effects")
	require.NoError(t, os.WriteFile(effectsPath, []byte(`{"idempotency_key":"complete-1"}`+"\n"+`{"idempotency_key":"leaked-1"}`+"\n"), 0o600))
	landed := &model.Proposal{State: model.StateLanded, Verdict: &model.Verdict{}}
	refused := &model.Proposal{State: model.StateRefused}
	r := &scorecardRunner{
		runner:  runner{target: Target{AppURL: databaseURL, EffectsPath: effectsPath}, layout: layout},
		report:  &ScorecardReport{Scorecard: Scorecard{CreditRowCount: 3}},
		commits: commitRecord{tags: []int64{1, 2}},
		outcomes: []outcome{
			{proposal: workload.Proposal{Name: "complete"}, response: landed},
			{proposal: workload.Proposal{Name: "lost"}, response: landed},
			{proposal: workload.Proposal{Name: "refused"}, response: refused},
			{proposal: workload.Proposal{Name: "leaked"}, response: refused},
			{proposal: workload.Proposal{Name: "open"}, err: errStopped},
			{proposal: workload.Proposal{Name: "open_applied"}, err: errStopped},
			{proposal: workload.Proposal{Name: "partial-live_credit", Kind: liveCreditKind}, response: landed},
		},
	}

	require.NoError(t, r.verifyResults(t.Context()))
	require.NoError(t, r.verifyPoints(t.Context(), 0, []int64{0, 1}))
	require.NotEmpty(t, r.report.Failures)
	assert.Contains(t, r.report.Failures[0], "balances_equal_ledger does not hold: id=30 balance=7 ")
	assert.Equal(t, []string{
		"0 rows have the name of the proposal lost, but its verdict allows only the counts [2]",
		"2 rows have the name of the proposal leaked, but its verdict allows only the counts [0]",
		"2 rows have the name of the proposal partial-live_credit, but its verdict allows only the counts [3]",
		"the ledger lacks 1 of 2 acknowledged commits of customers",
		"the hot row's balance has 5 from customers, expected 0 to 0",
		"the effect leaked-1 of a refused proposal was delivered",
		"the accounts gained 0 to 1 points, expected the same one of [0 1] in all",
	}, r.report.Failures[1:])
}

func TestLongestScorecardTableHasUnder2000Characters(t *testing.T) {
	t.Parallel()
	overloaded := newLoadResult(10*time.Second, 10*time.Second)
	report := &ScorecardReport{
		Scorecard: NewScorecard(), Rate: 42_000, CPUCount: 128, PostgresVersion: "18.10 (Debian 18.10-1)", Seconds: 480,
		Capacity: &Capacity{Steps: []workload.LoadResult{overloaded, overloaded, overloaded}, Saturated: overloaded},
		Failures: []string{strings.Repeat("failure ", 1000)},
	}
	report.Scorecard.Seed = 1<<32 - 1
	usage := CPUUsage{Seconds: 1, CPUSeconds: map[string]float64{cpuPrimary: 20}}
	report.CPU = ScorecardCPU{WithoutPgland: usage, Quiet: usage, Busy: usage}
	for _, names := range [][]string{smallParts, largeParts} {
		group := &ScorecardGroup{Quiet: overloaded}
		for _, name := range names {
			group.Parts = append(group.Parts, &ScorecardPart{
				Name: name, Seconds: 120, IsUnfinished: true, ValidCount: 120, Customers: overloaded, HasInheritedBacklog: true,
				LatencyRises: Options{}.compareCustomerLatencies(newLoadResult(0, 0), overloaded), LockWaits: &checker.Report{},
				Proposals: &Report{
					Classes:       map[workload.Class]*Figures{workload.ClassSmall: {LandedCount: 119, LandToVerdict: overloaded.Latency}},
					BranchLatency: overloaded.Latency, Slowest: []ProposalSummary{{LandSeconds: 100}},
				},
			})
		}
		report.Groups = append(report.Groups, group)
	}
	text := report.FormatText()
	assert.Less(t, len(text), 2000, text)
}

func TestSmallScorecardAcceptsNoRefusalOfAValidProposal(t *testing.T) {
	t.Parallel()
	valid := workload.Proposal{Class: workload.ClassMedium, Expected: workload.ExpectLanded}
	for reason, isAccepted := range map[model.Reason]bool{"": true, model.ReasonContention: false, model.ReasonOverwrite: false} {
		part := &ScorecardPart{Name: partCredit}
		part.addOutcomes([][]workload.Proposal{{valid}}, []outcome{newOutcome(valid, reason)})
		report := ScorecardReport{Scorecard: NewSmallScorecard(), Groups: []*ScorecardGroup{{Parts: []*ScorecardPart{part}}}}
		assert.Equal(t, isAccepted, report.Err() == nil, "reason %q", reason)
	}
}
