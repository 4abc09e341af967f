package bench

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

// newOutcome returns a landing if reason is empty, and a refusal otherwise.
func newOutcome(proposal workload.Proposal, reason model.Reason) outcome {
	response := &model.Proposal{State: model.StateLanded, Verdict: &model.Verdict{}}
	if reason != "" {
		response = &model.Proposal{State: model.StateRefused, Reason: reason, Verdict: &model.Verdict{Refusal: &model.Refusal{Reason: reason}}}
	}
	return outcome{proposal: proposal, response: response}
}

func TestReportSeparatesMissesFromWrongResults(t *testing.T) {
	t.Parallel()
	valid := workload.Proposal{Class: workload.ClassSmall, Expected: workload.ExpectLanded}
	invalid := workload.Proposal{Expected: workload.ExpectRefused, Reason: model.ReasonOverwrite}
	member := workload.Proposal{Expected: workload.ExpectOneOfGroup, Group: "pair"}
	for name, test := range map[string]struct {
		outcomes      []outcome
		missCount     int
		expectedError string
	}{
		"valid landed":         {outcomes: []outcome{newOutcome(valid, "")}},
		"valid refused":        {outcomes: []outcome{newOutcome(valid, model.ReasonContention)}, missCount: 1},
		"valid timed out":      {outcomes: []outcome{{proposal: valid, err: errors.New("timeout")}}, expectedError: "has no verdict"},
		"invalid refused":      {outcomes: []outcome{newOutcome(invalid, model.ReasonOverwrite)}},
		"invalid other reason": {outcomes: []outcome{newOutcome(invalid, model.ReasonDrift)}, missCount: 1},
		"invalid landed":       {outcomes: []outcome{newOutcome(invalid, "")}, expectedError: "should have been refused with overwrite"},
		"one of a pair":        {outcomes: []outcome{newOutcome(member, ""), newOutcome(member, model.ReasonCheckFailed)}},
		"none of a pair":       {outcomes: []outcome{newOutcome(member, model.ReasonDrift), newOutcome(member, model.ReasonDrift)}, missCount: 1},
		"both of a pair":       {outcomes: []outcome{newOutcome(member, ""), newOutcome(member, "")}, expectedError: "2 proposals of the exclusive group pair"},
	} {
		var report Report
		report.addOutcomes(test.outcomes)
		assert.Len(t, report.Misses, test.missCount, name)
		if test.expectedError == "" {
			assert.NoError(t, report.Err(), name)
		} else {
			assert.ErrorContains(t, report.Err(), test.expectedError, name)
		}
	}
}

func TestReportCountsEveryValidProposalInTheShare(t *testing.T) {
	t.Parallel()
	valid := workload.Proposal{Class: workload.ClassMedium, Kind: "bulk", Expected: workload.ExpectLanded}
	report := Report{Quiet: &Phase{}, Busy: &Phase{}}
	report.addOutcomes([]outcome{
		newOutcome(valid, ""), newOutcome(valid, ""), newOutcome(valid, model.ReasonContention), {proposal: valid, err: errors.New("timeout")},
	})
	text := report.FormatText(false)
	assert.Contains(t, text, "2/4 (50.0%)")
	assert.Contains(t, text, "contention: 1")
	assert.Contains(t, text, "The checker did not run.")
}

func TestTargetsFollowTheBareTransactionOfTheSameRun(t *testing.T) {
	t.Parallel()
	report := Report{Quiet: &Phase{}, Busy: &Phase{}}
	for _, class := range []workload.Class{workload.ClassSmall, workload.ClassMedium} {
		landed := newOutcome(workload.Proposal{Class: class, Expected: workload.ExpectLanded}, "")
		landed.landDuration = 50 * time.Millisecond
		report.addBareLatency(landed.proposal, 10*time.Millisecond)
		report.addOutcomes([]outcome{landed})
	}
	report.evaluateTargets()
	targets := map[string]TargetResult{}
	for _, target := range report.Targets {
		targets[target.Name] = target
	}
	small, medium := targets["small: land to verdict, p99 in ms"], targets["medium: land to verdict, p99 in ms"]
	assert.InDelta(t, 20, small.Limit, 0.1)
	assert.False(t, small.IsMet)
	assert.InDelta(t, 120, medium.Limit, 0.1)
	assert.True(t, medium.IsMet)
}

func TestEffectLatencyUsesFirstDelivery(t *testing.T) {
	t.Parallel()
	landed := newOutcome(workload.Proposal{Name: "run-1-credit"}, "")
	decidedAt := time.Now()
	landed.response.Verdict = &model.Verdict{DecidedAt: decidedAt, Result: &model.Result{Effects: []model.EffectResult{{Count: 1}}}}
	var log []byte
	for index, key := range []string{"other", "run-1-credit-7", "run-1-credit-7"} {
		line, err := json.Marshal(receiver.Delivery{IdempotencyKey: key, ReceivedAt: decidedAt.Add(time.Duration(index) * time.Millisecond)})
		require.NoError(t, err)
		log = slices.Concat(log, line, []byte("\n"))
	}
	path := filepath.Join(t.TempDir(), "effects.jsonl")
	require.NoError(t, os.WriteFile(path, log, 0o600))

	var report Report
	require.NoError(t, report.addEffectLatencies(t.Context(), path, []outcome{landed}))
	assert.EqualValues(t, 1, report.EffectLatency.GetCount())
	assert.InDelta(t, 1, report.EffectLatency.GetMilliseconds(100), 0.01)
}

func TestEveryScenarioGeneratesItsProposals(t *testing.T) {
	t.Parallel()
	for _, scenario := range ListScenarios() {
		require.NoError(t, scenario.Validate(), scenario.Name)
		batches, err := scenario.generateBatches(workload.Layout{AccountCount: scenario.AccountCount}, "run")
		require.NoError(t, err, scenario.Name)
		// The last batch can be a pair.
		assert.InDelta(t, scenario.ProposalCount+scenario.BurstCount*BurstSize, len(slices.Concat(batches...)), 1, scenario.Name)
	}
}
