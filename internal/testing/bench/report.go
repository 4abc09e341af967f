package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const (
	effectTimeout      = 30 * time.Second
	effectPollInterval = 100 * time.Millisecond
	slowestCount       = 10
)

// Report is the result of a scenario.
type Report struct {
	Scenario        Scenario `json:"scenario"`
	CPUCount        int      `json:"cpu_count"`
	PostgresVersion string   `json:"postgres_version"`

	// Classes and Kinds cover the valid proposals.
	Classes map[workload.Class]*Figures `json:"classes,omitempty"`
	Kinds   map[string]*Figures         `json:"kinds,omitempty"`
	// Misses lists the valid proposals that were refused, the groups of which no
	// member landed, and the invalid proposals with an unexpected reason.
	Misses []ProposalSummary `json:"misses"`
	// Slowest lists the proposals with the longest time from submission to verdict.
	Slowest []ProposalSummary `json:"slowest"`
	// Proposals lists every submitted one, in the order of submission.
	Proposals []ProposalTimes `json:"proposals,omitempty"`

	// FailureCounts counts the failed landing attempts by their detail, in which N replaces each number.
	FailureCounts map[string]int `json:"failure_counts,omitempty"`
	// Stages has the attempts of all proposals, by stage and outcome.
	Stages map[string]*StageFigures `json:"stages,omitempty"`
	// UnfinishedCount counts the proposals that were open, or not yet submitted,
	// at an interrupt or the deadline. No share includes them.
	UnfinishedCount int `json:"unfinished_count"`

	InvalidCount int `json:"invalid_count"`
	// ExpectedRefusalCount counts the invalid proposals refused for their expected reason.
	ExpectedRefusalCount int `json:"expected_refusal_count"`
	GroupCount           int `json:"exclusive_group_count"`
	// ExactlyOneCount counts the exclusive groups of which exactly one member landed.
	ExactlyOneCount int `json:"exactly_one_landed_count"`

	// BranchLatency is the duration of the first rehearsal less its SQL's, so it
	// is an upper bound on the time to a usable branch.
	BranchLatency workload.Histogram `json:"branch_latency"`
	// EffectLatency runs from a verdict to the first delivery of each effect.
	EffectLatency workload.Histogram `json:"effect_latency"`
	// BurstSeconds holds, for each burst, the time from submission to the last verdict.
	BurstSeconds []float64 `json:"burst_s,omitempty"`

	// RoundTrip is the time of an empty query on the loaded primary.
	RoundTrip workload.Histogram `json:"round_trip"`
	Baselines []Baseline         `json:"baselines,omitempty"`
	// Quiet sums the periods without proposals, and Busy those with them.
	Quiet    *Phase          `json:"customers_without_proposals,omitempty"`
	Busy     *Phase          `json:"customers_with_proposals,omitempty"`
	Overhead *OverheadReport `json:"overhead,omitempty"`
	Timeline []Sample        `json:"timeline,omitempty"`
	Events   []Event         `json:"events,omitempty"`
	Targets  []TargetResult  `json:"targets"`

	// LatencyRises compares Quiet with Busy for P5. A run with faults has none.
	LatencyRises []checker.LatencyRise `json:"latency_rises,omitempty"`
	// Checker is nil if the promises were not checked.
	Checker *checker.Report `json:"checker"`
	// Failures lists the wrong results that the labels and invariants reveal.
	Failures []string `json:"failures"`
}

// Phase is what customers experienced during one phase.
type Phase struct {
	Load     workload.LoadResult `json:"load"`
	Database DatabaseFigures     `json:"database"`
	// CPUCores is the mean number of busy cores, for each local process with its children.
	CPUCores map[string]float64 `json:"cpu_cores"`
}

// Figures summarizes a set of valid proposals. Latencies cover those that landed.
type Figures struct {
	Count             int                    `json:"count"`
	LandedCount       int                    `json:"landed_count"`
	RefusalCounts     map[model.Reason]int   `json:"refusal_counts"`
	StrategyCounts    map[model.Strategy]int `json:"strategy_counts"`
	MaxRehearsalCount int                    `json:"max_rehearsal_count"`
	// LandingAttemptCount is the sum over all proposals.
	LandingAttemptCount int `json:"landing_attempt_count"`

	SubmitToReport  workload.Histogram `json:"submit_to_report"`
	LandToVerdict   workload.Histogram `json:"land_to_verdict"`
	SubmitToVerdict workload.Histogram `json:"submit_to_verdict"`
	Fence           workload.Histogram `json:"fence"`
	// Bare is the same SQL as a plain synchronous transaction.
	Bare workload.Histogram `json:"bare"`
}

// ProposalSummary identifies a proposal for `pgland show`.
type ProposalSummary struct {
	ID      string  `json:"id"`
	Kind    string  `json:"kind"`
	Seconds float64 `json:"submit_to_verdict_s"`
	// LandSeconds is the part of Seconds that followed the landing request.
	LandSeconds float64 `json:"land_to_verdict_s"`
	// Verdict is the last state seen, or the reason and message of the refusal.
	Verdict  string          `json:"verdict"`
	Attempts []model.Attempt `json:"attempts"`
}

// Err is nil if every result was right and the checker, if it ran, found no
// violation. A miss is not an error.
func (r *Report) Err() error {
	var problems []error
	for _, failure := range r.Failures {
		problems = append(problems, errors.New(failure))
	}
	if r.UnfinishedCount > 0 {
		problems = append(problems, fmt.Errorf("the run was stopped with %d unfinished proposals", r.UnfinishedCount))
	}
	problems = append(problems, joinViolations(r.LatencyRises))
	if r.Checker != nil {
		problems = append(problems, r.Checker.Err())
	}
	return errors.Join(problems...)
}

// getFigures returns the figures of the proposal's class and of its kind.
func (r *Report) getFigures(proposal workload.Proposal) []*Figures {
	return []*Figures{getOrAddFigures(&r.Classes, proposal.Class), getOrAddFigures(&r.Kinds, proposal.Kind)}
}

func getOrAddFigures[K comparable](figures *map[K]*Figures, key K) *Figures {
	if *figures == nil {
		*figures = map[K]*Figures{}
	}
	if (*figures)[key] == nil {
		(*figures)[key] = &Figures{RefusalCounts: map[model.Reason]int{}, StrategyCounts: map[model.Strategy]int{}}
	}
	return (*figures)[key]
}

func (r *Report) addBareLatency(proposal workload.Proposal, duration time.Duration) {
	for _, figures := range r.getFigures(proposal) {
		figures.Bare.Record(duration)
	}
}

func (r *Report) addOutcomes(outcomes []outcome) {
	r.Proposals = listProposalTimes(outcomes)
	groups := map[string][]outcome{}
	for _, outcome := range outcomes {
		if outcome.burstDuration > 0 {
			r.BurstSeconds = append(r.BurstSeconds, outcome.burstDuration.Seconds())
		}
		if outcome.response != nil {
			r.addBranchLatency(outcome.response)
			r.addStages(outcome)
			r.Slowest = append(r.Slowest, summarizeOutcome(outcome))
		}
		if errors.Is(outcome.err, errStopped) {
			r.UnfinishedCount++
			continue
		}
		if outcome.err != nil {
			r.Failures = append(r.Failures, describeMissingVerdict(outcome))
		}
		switch outcome.proposal.Expected {
		case workload.ExpectLanded:
			r.addValidOutcome(outcome)
		case workload.ExpectRefused:
			r.addInvalidOutcome(outcome)
		case workload.ExpectOneOfGroup:
			groups[outcome.proposal.Group] = append(groups[outcome.proposal.Group], outcome)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		r.addGroup(name, groups[name])
	}
	slices.SortFunc(r.Slowest, func(a, b ProposalSummary) int { return cmp.Compare(b.Seconds, a.Seconds) })
	r.Slowest = r.Slowest[:min(len(r.Slowest), slowestCount)]
}

func (r *Report) addValidOutcome(outcome outcome) {
	if outcome.err == nil && !outcome.isLanded() {
		r.Misses = append(r.Misses, summarizeOutcome(outcome))
	}
	for _, figures := range r.getFigures(outcome.proposal) {
		figures.Count++
		if outcome.err != nil {
			continue
		}
		response := outcome.response
		figures.MaxRehearsalCount = max(figures.MaxRehearsalCount, countAttempts(response, model.StageRehearsal))
		figures.LandingAttemptCount += countAttempts(response, model.StageLanding)
		if !outcome.isLanded() {
			figures.RefusalCounts[response.Reason]++
			continue
		}
		figures.LandedCount++
		figures.StrategyCounts[response.Strategy]++
		figures.SubmitToReport.Record(outcome.rehearseDuration)
		figures.LandToVerdict.Record(outcome.landDuration)
		figures.SubmitToVerdict.Record(outcome.rehearseDuration + outcome.landDuration)
		figures.Fence.Record(convertMilliseconds(response.Verdict.FenceMilliseconds))
	}
}

func (r *Report) addInvalidOutcome(outcome outcome) {
	r.InvalidCount++
	switch {
	case outcome.err != nil:
	case outcome.isLanded():
		r.Failures = append(r.Failures, fmt.Sprintf("%s (%s) landed, and should have been refused with %s", outcome.proposal.Name, outcome.response.ID, outcome.proposal.Reason))
	case outcome.response.Reason == outcome.proposal.Reason:
		r.ExpectedRefusalCount++
	default:
		r.Misses = append(r.Misses, summarizeOutcome(outcome))
	}
}

func (r *Report) addGroup(name string, members []outcome) {
	r.GroupCount++
	landedCount := 0
	for _, member := range members {
		if member.isLanded() {
			landedCount++
		}
	}
	switch {
	case landedCount == 1:
		r.ExactlyOneCount++
	case landedCount > 1:
		r.Failures = append(r.Failures, fmt.Sprintf("%d proposals of the exclusive group %s landed", landedCount, name))
	case len(members) > 1 && members[0].err == nil:
		r.Misses = append(r.Misses, summarizeOutcome(members[0]))
	}
}

func (r *Report) addBranchLatency(response *model.Proposal) {
	index := slices.IndexFunc(response.Attempts, func(attempt model.Attempt) bool { return attempt.Stage == model.StageRehearsal })
	if index >= 0 && response.Rehearsal != nil {
		r.BranchLatency.Record(convertMilliseconds(response.Attempts[index].DurationMilliseconds - response.Rehearsal.Result.DurationMilliseconds))
	}
}

// addEffectLatencies waits for the effects of the landed proposals. An effect's
// idempotency key is its proposal's name, a hyphen and a number.
func (r *Report) addEffectLatencies(ctx context.Context, effectsPath string, outcomes []outcome) error {
	decisionTimes := map[string]time.Time{}
	var expectedCount int64
	for _, outcome := range outcomes {
		if outcome.isLanded() && outcome.response.Verdict.Result != nil {
			decisionTimes[outcome.proposal.Name] = outcome.response.Verdict.DecidedAt
			for _, effect := range outcome.response.Verdict.Result.Effects {
				expectedCount += effect.Count
			}
		}
	}
	isSeen := map[string]bool{}
	deadline := time.Now().Add(effectTimeout)
	for r.EffectLatency.GetCount() < expectedCount {
		if clock.Sleep(ctx, effectPollInterval) != nil || time.Now().After(deadline) {
			r.Failures = append(r.Failures, fmt.Sprintf("only %d of %d effects arrived within %s", r.EffectLatency.GetCount(), expectedCount, effectTimeout))
			break
		}
		deliveries, err := receiver.ReadDeliveries(effectsPath)
		if err != nil {
			return err
		}
		for _, delivery := range deliveries {
			key := delivery.IdempotencyKey
			if decidedAt, ok := decisionTimes[key[:max(strings.LastIndexByte(key, '-'), 0)]]; ok && !isSeen[key] {
				isSeen[key] = true
				r.EffectLatency.Record(delivery.ReceivedAt.Sub(decidedAt))
			}
		}
	}
	return nil
}

func describeMissingVerdict(outcome outcome) string {
	description := fmt.Sprintf("%s has no verdict: %v", outcome.proposal.Name, outcome.err)
	if last := outcome.response; last != nil {
		description += fmt.Sprintf("; %s was last %s, with the progress %q", last.ID, last.State, last.Progress)
	}
	return description
}

func summarizeOutcome(outcome outcome) ProposalSummary {
	summary := ProposalSummary{
		ID: outcome.response.ID, Kind: outcome.proposal.Kind, Seconds: (outcome.rehearseDuration + outcome.landDuration).Seconds(),
		LandSeconds: outcome.landDuration.Seconds(), Verdict: string(outcome.response.State), Attempts: outcome.response.Attempts,
	}
	if outcome.response.Progress != "" {
		summary.Verdict += ": " + outcome.response.Progress
	}
	if outcome.response.State == model.StateRefused {
		summary.Verdict = outcome.response.Verdict.Refusal.Error()
	}
	return summary
}

func countAttempts(response *model.Proposal, stage model.Stage) int {
	count := 0
	for _, attempt := range response.Attempts {
		if attempt.Stage == stage {
			count++
		}
	}
	return count
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
