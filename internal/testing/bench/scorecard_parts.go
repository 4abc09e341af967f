package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const (
	hotRowSubmitterCount = 8
	progressPollInterval = 5 * time.Millisecond
	liveCreditKind       = "live_credit"
)

// generateBatches returns the proposals of the part called name.
func (r *scorecardRunner) generateBatches(name string) (batches [][]workload.Proposal, err error) {
	scorecard := r.report.Scorecard
	options := workload.GeneratorOptions{Seed: scorecard.Seed + uint64(slices.Index(allParts, name)), RunID: name, Markers: true, RecordsHotRowChanges: true}
	batchCount := 1
	switch name {
	case partLarge:
		live := largeScenarios[stepLive]
		return [][]workload.Proposal{{{
			Name: name, Kind: name, Class: workload.ClassLargeLive, Expected: workload.ExpectLanded,
			Statements: []string{scorecard.getLargeChange().formatSQL(stepLive, live.changeSQL, "true")},
			Checks:     []workload.Query{{Name: "is_consistent", SQL: live.checkSQL}},
		}}}, nil
	case partSingle:
		batchCount = scorecard.SingleProposalCount
		options.SkippedKinds = workload.SelectKinds(func(kind workload.Kind) bool {
			return kind.Class != workload.ClassSmall || kind.Expected == workload.ExpectOneOfGroup
		})
	case partHotRow:
		batchCount = scorecard.HotRowProposalCount
		options.Kinds = listHotRowKinds()
	case partCredit:
		options.Kinds = []string{liveCreditKind}
		options.CreditRowCount = scorecard.CreditRowCount
		options.Markers = false
	}
	generator, err := workload.NewGenerator(r.layout, options)
	if err != nil {
		return nil, err
	}
	if name == partBurst || name == partFailover {
		return [][]workload.Proposal{generator.GenerateBurst(scorecard.BurstSize)}, nil
	}
	for range batchCount {
		batches = append(batches, generator.GenerateNext())
	}
	return batches, nil
}

func (r *scorecardRunner) newSubmitter(ctx context.Context, partName string, deadline time.Duration) *submitter {
	// The part's deadline precedes each proposal's own timeout.
	s := &submitter{api: r.api, logger: r.Logger, scenario: Scenario{SubmitterCount: 1, ProposalTimeout: 2 * deadline}}
	switch partName {
	case partHotRow:
		s.scenario.SubmitterCount = hotRowSubmitterCount
	case partCredit, partLarge:
		s.onResponse = func(_ string, response *model.Proposal) {
			r.Logger.InfoContext(ctx, "proposal", "state", response.State, "progress", response.Progress)
		}
	}
	return s
}

func (r *scorecardRunner) runProposals(ctx context.Context, part *ScorecardPart) error {
	batches, err := r.generateBatches(part.Name)
	if err != nil {
		return err
	}
	deadline := r.report.Scorecard.Deadline
	if part.Name == partLarge {
		deadline = r.report.Scorecard.LargeDeadline
	}
	submitter := r.newSubmitter(ctx, part.Name, deadline)
	partContext, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	var fault errgroup.Group
	if part.Name == partFailover {
		fault.Go(func() error {
			for submitter.takeProgress().EndedCount == 0 && partContext.Err() == nil {
				_ = clock.Sleep(partContext, progressPollInterval)
			}
			return r.replacePrimary(ctx)
		})
	}
	startTime := time.Now()
	outcomes := submitter.submitBatches(partContext, batches)
	part.Seconds = min(time.Since(startTime), deadline).Seconds()
	cancel()
	faultError := fault.Wait()

	part.addOutcomes(batches, outcomes)
	for _, summary := range part.Proposals.Misses {
		r.Logger.InfoContext(ctx, "miss", "kind", summary.Kind, "verdict", summary.Verdict)
	}
	part.HasPendingCleanup = !r.settleProposals(ctx, outcomes)
	r.outcomes = append(r.outcomes, outcomes...)
	if part.Name == partLarge && len(outcomes) > 0 {
		return r.verifyPoints(ctx, 0, outcomes[0].listPossibleCounts(1))
	}
	return faultError
}

// replacePrimary kills the primary, promotes a standby, and moves the reports and the DDL to the remaining nodes.
func (r *scorecardRunner) replacePrimary(ctx context.Context) error {
	if err := r.stopBackground(); err != nil {
		return err
	}
	r.Logger.InfoContext(ctx, "killing the primary")
	faultContext, cancel := context.WithTimeout(ctx, r.report.Scorecard.LargeDeadline)
	defer cancel()
	if _, err := r.killPrimaryAndPromote(faultContext); err != nil {
		return err
	}
	return r.startBackground(ctx)
}

// settleProposals waits for the verdicts of the cancelled proposals, which it stores in
// outcomes, and for the removal of the shadow strategy's triggers.
func (r *scorecardRunner) settleProposals(ctx context.Context, outcomes []outcome) (isSettled bool) {
	ctx, cancel := context.WithTimeout(ctx, r.report.Scorecard.SettleTimeout)
	defer cancel()
	for index, unfinished := range outcomes {
		if unfinished.err == nil || unfinished.response == nil {
			continue
		}
		response, err := r.api.WaitForVerdict(ctx, unfinished.response.ID, nil)
		if err == nil {
			outcomes[index].response = response
			outcomes[index].err = nil
		}
	}
	return r.waitForCleanup(ctx, attachedJobsSQL) == nil
}

// runBackfill makes the change of the part "large" without pgland.
func (r *scorecardRunner) runBackfill(ctx context.Context, part *ScorecardPart) error {
	initialPoints, _, err := r.readPointsRange(ctx)
	if err != nil {
		return err
	}
	partContext, cancel := context.WithTimeout(ctx, r.report.Scorecard.Deadline)
	defer cancel()
	startTime := time.Now()
	err = r.report.Scorecard.getLargeChange().executeBackfill(partContext, r.target.AppURL, stepLive, &r.customerDelay)
	part.Seconds = time.Since(startTime).Seconds()
	part.IsUnfinished = err != nil && errors.Is(partContext.Err(), context.DeadlineExceeded)
	if part.IsUnfinished {
		return nil
	}
	// A proposal without a verdict may land during the backfill.
	if err != nil || slices.ContainsFunc(r.outcomes, func(earlier outcome) bool { return earlier.err != nil }) {
		return err
	}
	return r.verifyPoints(ctx, initialPoints, []int64{1})
}
