package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const cancelTimeout = 10 * time.Second

// errStopped is the error of a proposal that was open at an interrupt or the deadline.
var errStopped = errors.New("the run was stopped")

// ProposalProgress is the clients' view of the proposals during one interval.
type ProposalProgress struct {
	// The counts are those at the end of the interval.
	EndedCount      int `json:"ended_count"`
	RehearsingCount int `json:"rehearsing_count"`
	LandingCount    int `json:"landing_count"`
	// The longest waits, for a report and for a verdict, that ended in the interval.
	MaxRehearseMilliseconds float64 `json:"max_submit_to_report_ms"`
	MaxLandMilliseconds     float64 `json:"max_land_to_verdict_ms"`
}

// outcome is what the client saw of one proposal.
type outcome struct {
	proposal workload.Proposal
	// response is the last record that a server returned. It can be nil if err is not.
	response *model.Proposal
	err      error
	// submittedAt is the time of the first request.
	submittedAt time.Time
	isInBurst   bool
	// rehearseDuration runs from the submission to the report, and landDuration
	// from the landing request to the verdict.
	rehearseDuration, landDuration time.Duration
	// reportedAttemptCount is the number of attempts that preceded the report.
	reportedAttemptCount int
	// burstDuration is set for the first proposal of a burst: the time until the
	// last one had its verdict.
	burstDuration time.Duration
}

func (o *outcome) isLanded() bool { return o.err == nil && o.response.State == model.StateLanded }

type submitter struct {
	api        *client.Client
	scenario   Scenario
	logger     *slog.Logger
	onResponse func(source string, response *model.Proposal)

	mutex    sync.Mutex
	progress ProposalProgress
}

func (s *submitter) updateProgress(update func(*ProposalProgress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.progress)
}

// takeProgress starts a new interval.
func (s *submitter) takeProgress() (progress ProposalProgress) {
	s.updateProgress(func(current *ProposalProgress) {
		progress = *current
		current.MaxRehearseMilliseconds, current.MaxLandMilliseconds = 0, 0
	})
	return progress
}

const datasetWarmUpSQL = "UPDATE dataset_info SET seed = seed"

// waitForFirstBranch lands statement. It returns once a rehearsal has seen the complete dataset, so
// that no measurement includes a branch host's first copy of it.
func waitForFirstBranch(ctx context.Context, api *client.Client, statement string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	source := "-- pgland:title Benchmark warm-up\n" + statement
	response, err := api.Rehearse(ctx, client.Submission{Source: source}, nil)
	if err == nil && response.NeedsApproval() {
		_, err = api.Cancel(ctx, response.ID)
		return errors.Join(errors.New("the cluster requires approval of each proposal: run `pgland policy set --approval off`"), err)
	}
	if err == nil {
		response, err = api.Land(ctx, response.ID, nil)
	}
	if err != nil {
		return fmt.Errorf("run the warm-up proposal: %w", err)
	}
	if response.State != model.StateLanded {
		return fmt.Errorf("the warm-up proposal was refused: %w", response.Verdict.Refusal)
	}
	return nil
}

// submitBatches returns when every proposal has a verdict or has timed out. Once
// ctx has ended, it submits no more.
func (s *submitter) submitBatches(ctx context.Context, batches [][]workload.Proposal) []outcome {
	var mutex sync.Mutex
	var outcomes []outcome
	var submitters errgroup.Group
	submitters.SetLimit(s.scenario.SubmitterCount)
	startTime := time.Now()
	for index, batch := range batches {
		if clock.Sleep(ctx, s.scenario.Duration/time.Duration(len(batches))*time.Duration(index)-time.Since(startTime)) != nil {
			break
		}
		submitters.Go(func() error {
			batchOutcomes := s.submitBatch(ctx, batch)
			mutex.Lock()
			defer mutex.Unlock()
			outcomes = append(outcomes, batchOutcomes...)
			return nil
		})
	}
	_ = submitters.Wait() // Errors are in the outcomes.
	return outcomes
}

func (s *submitter) submitBatch(ctx context.Context, batch []workload.Proposal) []outcome {
	outcomes := make([]outcome, len(batch))
	startTime := time.Now()
	var members sync.WaitGroup
	for index, proposal := range batch {
		members.Go(func() {
			outcomes[index] = s.submitProposal(ctx, proposal)
			outcomes[index].isInBurst = len(batch) == BurstSize
			s.updateProgress(func(progress *ProposalProgress) { progress.EndedCount++ })
		})
	}
	members.Wait()
	if len(batch) == BurstSize {
		outcomes[0].burstDuration = time.Since(startTime) - s.scenario.ReviewDuration
	}
	return outcomes
}

func (s *submitter) submitProposal(runContext context.Context, proposal workload.Proposal) outcome {
	ctx, cancel := context.WithTimeout(runContext, s.scenario.ProposalTimeout+s.scenario.ReviewDuration)
	defer cancel()
	result, source := outcome{proposal: proposal}, proposal.FormatSource()
	recordResponse := func(response *model.Proposal) {
		if response == nil {
			return
		}
		result.response = response
		if s.onResponse != nil {
			s.onResponse(source, response)
		}
	}

	s.updateProgress(func(progress *ProposalProgress) { progress.RehearsingCount++ })
	startTime := time.Now()
	result.submittedAt = startTime
	response, err := s.api.Rehearse(ctx, client.Submission{Source: source, IdempotencyKey: proposal.Name}, recordResponse)
	result.rehearseDuration = time.Since(startTime)
	recordResponse(response)
	s.updateProgress(func(progress *ProposalProgress) {
		progress.RehearsingCount--
		progress.MaxRehearseMilliseconds = max(progress.MaxRehearseMilliseconds, model.ToMilliseconds(result.rehearseDuration))
	})
	if err == nil && !response.State.IsFinal() {
		result.reportedAttemptCount = len(response.Attempts)
		_ = clock.Sleep(ctx, s.scenario.ReviewDuration)
		s.updateProgress(func(progress *ProposalProgress) { progress.LandingCount++ })
		startTime = time.Now()
		response, err = s.api.Land(ctx, response.ID, recordResponse)
		result.landDuration = time.Since(startTime)
		recordResponse(response)
		s.updateProgress(func(progress *ProposalProgress) {
			progress.LandingCount--
			progress.MaxLandMilliseconds = max(progress.MaxLandMilliseconds, model.ToMilliseconds(result.landDuration))
		})
	}
	if result.err = err; err != nil && result.response != nil {
		// The checker would wait for a proposal that stays open.
		cancelContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer cancel()
		_, _ = s.api.Cancel(cancelContext, result.response.ID)
	}
	if err != nil && runContext.Err() != nil {
		result.err = errStopped
	}
	return result
}
