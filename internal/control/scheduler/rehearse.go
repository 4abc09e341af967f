package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// maxRehearsalFailures is the number of branches that a rehearsal may lose in a
// row. Past it, another try is unlikely to succeed.
const maxRehearsalFailures = 10

func (s *Scheduler) runRehearsals(ctx context.Context) {
	s.runQueue(ctx, jobQueue{
		name: "rehearsal", signal: store.SignalRehearsalWork, workers: &s.rehearsals, maxWorkers: s.Config.MaxRehearsals,
		claim: func(ctx context.Context, activeIDs []string, limit int) ([]store.Job, error) {
			return s.Store.ClaimRehearsals(ctx, s.serverID, activeIDs, limit, s.Config.RehearsalTimeout.Duration())
		},
		work: s.rehearse,
	})
}

func (s *Scheduler) rehearse(ctx context.Context, job store.Job) error {
	if err := s.recordInterruption(ctx, job); err != nil {
		return err
	}
	if err := s.waitForFeedStart(ctx, job.Lease); err != nil {
		return err
	}
	reportWait := func(progress string) error { return s.Store.Update(ctx, job.Lease, store.Update{Progress: progress}) }
	if err := s.load.WaitForCustomers(ctx, reportWait); err != nil {
		return err
	}
	for failureCount := 1; ; failureCount++ {
		startedAt := time.Now()
		err := s.rehearseOnEarliestBranch(ctx, job, startedAt)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err == nil {
			s.metrics.rehearsalSeconds.Observe(time.Since(startedAt).Seconds())
			failpoint.Inject("rehearsal_before_confirm")
			_, err = s.Store.Confirm(ctx, job.ProposalID)
			return err
		}
		record := newRehearsalAttempt(startedAt, time.Since(startedAt))
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if !isRefusal {
			record.Outcome = "error"
			record.Detail = err.Error()
			if failureCount < maxRehearsalFailures {
				if err := s.Store.Update(ctx, job.Lease, store.Update{Progress: "rehearsing again", Attempts: []model.Attempt{record}}); err != nil {
					return err
				}
				s.Logger.Warn("a rehearsal failed and will be repeated", "proposal", job.ProposalID, "error", sqlstate.RemoveMessage(err))
				if err := clock.Sleep(ctx, retryBackoff.GetDelay(failureCount+3)); err != nil {
					return err
				}
				continue
			}
			refusal = &model.Refusal{
				Reason:  model.ReasonInternalError,
				Message: fmt.Sprintf("the rehearsal failed %d times, last with: %v", failureCount, err),
				Hint:    "No error was found in the file. Check the branch hosts with `pgland status`, and submit it again.",
			}
		}
		record.Outcome = string(refusal.Reason)
		s.metrics.rehearsalSeconds.Observe(time.Since(startedAt).Seconds())
		return s.saveOutcome(ctx, job.Lease, store.Update{Refusal: refusal, Attempts: []model.Attempt{record}})
	}
}

func newRehearsalAttempt(startedAt time.Time, elapsed time.Duration) model.Attempt {
	return model.Attempt{Stage: model.StageRehearsal, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(elapsed), Outcome: "passed"}
}

// recordInterruption adds an attempt for the rehearsal that job's previous lease did not finish.
func (s *Scheduler) recordInterruption(ctx context.Context, job store.Job) error {
	if job.InterruptedRehearsalStart == nil {
		return nil
	}
	startedAt := *job.InterruptedRehearsalStart
	return s.Store.Update(ctx, job.Lease, store.Update{Progress: "rehearsing again", Attempts: []model.Attempt{{
		Stage: model.StageRehearsal, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(max(time.Since(startedAt), 0)),
		Outcome: "interrupted", Detail: "its branch host or its server stopped, or lost contact with the primary",
	}}})
}

// rehearseOnEarliestBranch tries old data first, if that is allowed. Only a branch that includes the
// submission can refuse a proposal. The outcome has been saved if the error is nil.
func (s *Scheduler) rehearseOnEarliestBranch(ctx context.Context, job store.Job, startedAt time.Time) error {
	if s.Config.AllowsOldData && job.RehearsalCount == 0 && !job.IsMigration {
		lsn, schemaVersion, now, err := s.Store.GetAuthorPosition(ctx, job.Submitter)
		if err != nil {
			return err
		}
		if err := s.Store.ClearOldestRunningXID(ctx, cmp.Or(job.SeriesID, job.ProposalID)); err != nil {
			return err
		}
		relaxed := job
		relaxed.MinLSN = lsn
		err = s.rehearseOnce(ctx, relaxed, &oldDataLimits{MinSchemaVersion: schemaVersion, MinDataTime: now.Add(-hostapi.MaxDataAge)}, startedAt)
		if _, isRefusal := errors.AsType[*model.Refusal](err); !isRefusal && !errors.Is(err, errNeedsPresentData) {
			return err
		}
	}
	return s.rehearseOnce(ctx, job, nil, startedAt)
}

// rehearseOnce opens a branch for [rehearser.rehearseAndSave]. oldData is nil if job.MinLSN includes the submission.
func (s *Scheduler) rehearseOnce(ctx context.Context, job store.Job, oldData *oldDataLimits, startedAt time.Time) error {
	requestedAt := time.Now()
	opened, appliedIDs, err := s.openRehearsalBranch(ctx, job)
	if err != nil {
		return err
	}
	s.metrics.branchSeconds.Observe(time.Since(requestedAt).Seconds())
	defer func() { go s.closeBranch(context.WithoutCancel(ctx), opened) }()

	// A host measures the age from the end of its own WAL, which can lag.
	if oldData != nil && opened.Point.Time.Before(oldData.MinDataTime) {
		return errNeedsPresentData
	}
	request := rehearsalRequest{
		Job: job, Branch: opened.GetHandle(), AppliedIDs: appliedIDs, OldData: oldData, StartedAt: startedAt, Elapsed: time.Since(startedAt),
	}
	if opened.CanRunTask(getBuildID()) {
		return s.runOnHost(ctx, opened, request)
	}
	err = s.rehearseAndSave(ctx, request, opened.ConnConfig, nil)
	if err != nil {
		err = errors.Join(err, opened.Err(ctx))
	}
	return err
}

// parseSource parses a stored file. It was valid when it was submitted, so an
// error means that this release is stricter.
func parseSource(source string) (*proposal.File, error) {
	file, err := proposal.Parse([]byte(source))
	if err != nil {
		return nil, &model.Refusal{Reason: model.ReasonUnsupported, Message: err.Error()}
	}
	return file, nil
}

func (s *Scheduler) openBranch(ctx context.Context, job store.Job) (*branch.Branch, error) {
	minLSN, err := pglogrepl.ParseLSN(job.MinLSN)
	if err != nil {
		return nil, err
	}
	hasWaited := false
	// A failed update of the progress text is harmless: the heartbeat detects a lost lease.
	setProgress := func(progress string) { _ = s.Store.Update(ctx, job.Lease, store.Update{Progress: progress}) }
	opened, err := s.Fleet.Open(ctx, branch.Request{
		Principal: job.Submitter, LoginRole: install.RunnerPrefix + job.Role, MinLSN: minLSN, RollsBack: job.AfterID == "" && (!job.IsMigration || !job.IsSeries),
		OnWait: func(status string) {
			hasWaited = true
			setProgress(status)
		},
	})
	if requestError, ok := errors.AsType[*branch.RequestError](err); ok {
		return nil, &model.Refusal{Reason: model.ReasonUnsupported, Message: requestError.Detail}
	}
	if err == nil && hasWaited {
		setProgress("executing on branch host " + opened.Host)
	}
	return opened, err
}

func (s *Scheduler) closeBranch(ctx context.Context, opened *branch.Branch) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := opened.Close(ctx); err != nil {
		s.Logger.Warn("a branch will be dropped when its lease expires", "host", opened.Host, "error", err)
	}
}
