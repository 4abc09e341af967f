package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const (
	maxComparisonFailures = 10
	// maxComparisonTimeouts is lower, because a statement timeout can also show that a batch is too slow.
	maxComparisonTimeouts = 3
)

// jobFailureCodes are the SQLSTATEs of an attempt that end its job.
var jobFailureCodes = []string{sqlstate.InvalidShadowJob, sqlstate.RangeConflict, pgerrcode.UniqueViolation, pgerrcode.NotNullViolation, pgerrcode.DiskFull}

// Landing makes the attempts for one proposal. It is not safe for concurrent use.
type Landing struct {
	// HasAlternative makes the landing give up within seconds if readers keep it from
	// swapping. The caller sets it if another plan can land the proposal.
	HasAlternative bool
	// AreSessionsNeeded can be nil. It reports whether another landing waits for the connections of this one.
	AreSessionsNeeded func() bool

	stager         *Stager
	request        landing.Request
	reportProgress func(string)

	hasClaim bool
	restarts restartHistory
	// blockedDuration is the time for which the jobs that ended with ErrSessionsReleased have waited.
	blockedDuration time.Duration
	// lastOverload is nil unless the last job ended with errOverload.
	lastOverload *primaryload.OverloadDetector
	clock        clockTransaction
	// needsAllLeaves is true once a job has ended with errMissingLeaf.
	needsAllLeaves bool
	// rangeConflictCount counts the jobs whose sequence range customers reached.
	rangeConflictCount int
	// comparison is nil unless the rehearsal left that to the landing.
	comparison *lateComparison
	job        *job
	fence      *landing.Landing
}

// NewLanding prepares the landing of request. The caller closes it.
func (s *Stager) NewLanding(request landing.Request, reportProgress func(string)) *Landing {
	return &Landing{stager: s, request: request, reportProgress: reportProgress}
}

// Prepare stages the rows, if they are not staged, and returns when Attempt has a
// chance. It holds no lock, so other proposals land meanwhile. An error is a
// *model.Refusal, store.ErrLeaseLost, ErrSessionsReleased or that of ctx. The result, which may be nil,
// has the rows of a check that failed.
func (l *Landing) Prepare(ctx context.Context) (*model.Result, error) {
	err := l.ClaimTables(ctx, func() {})
	if err != nil {
		return nil, err
	}
	for {
		err := l.prepareJob(ctx)
		if err == nil || ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if errors.Is(err, ErrSessionsReleased) {
			l.stopComparison()
			l.comparison = nil
			l.job.close(ctx, false)
			l.job = nil
			return nil, err
		}
		if isContention(err) || errors.Is(err, errPaused) {
			continue // The mirror has stopped, or the next preparation waits for the pause to end.
		}
		if err = l.handleError(ctx, err); l.job != nil || !errors.Is(err, l.restarts.lastCause) {
			return getFailedResult(err), err
		}
		if err := clock.Sleep(ctx, l.restarts.getRetryDelay()); err != nil {
			return nil, err
		}
	}
}

// lateComparison is a rehearsal on a new branch, which runs beside the staging.
type lateComparison struct {
	cancel context.CancelFunc
	isDone chan struct{}
	err    error
}

func (l *Landing) stopComparison() {
	if l.comparison != nil {
		l.comparison.cancel()
		<-l.comparison.isDone
	}
}

// startComparison calls stopStaging with the refusal, if the comparison ends with one.
func (l *Landing) startComparison(ctx context.Context, stopStaging context.CancelCauseFunc) {
	l.stopComparison()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &lateComparison{cancel: cancel, isDone: make(chan struct{})}
	l.comparison = started
	go func() {
		defer close(started.isDone)
		started.err = panics.Call(func() error { return l.runComparison(ctx) })
		if started.err != nil {
			stopStaging(started.err)
		}
	}()
}

// runComparison takes a new branch after a statement timeout, and after any error that is not a refusal.
func (l *Landing) runComparison(ctx context.Context) error {
	for failureCount := 1; ; failureCount++ {
		err := l.stager.Compare(ctx, l.request)
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if err == nil || (isRefusal && (refusal.SQLState != pgerrcode.QueryCanceled || failureCount >= maxComparisonTimeouts)) {
			return err
		}
		if failureCount == maxComparisonFailures || clock.Sleep(ctx, time.Duration(failureCount)*lockRetryDelay) != nil {
			return newDeclination("its result could not be compared on a branch: %v", err)
		}
	}
}

// findDelay says why the staged job must not swap yet, or returns "".
func (l *Landing) findDelay(ctx context.Context) (string, error) {
	if l.comparison != nil {
		select {
		case <-l.comparison.isDone:
		default:
			return "comparing the result with the file's on a branch", nil
		}
		if l.comparison.err != nil {
			return "", l.comparison.err
		}
	}
	cause, err := l.job.findHoldDelay(ctx)
	if err != nil || cause != "" {
		return cause, err
	}
	return l.job.findPause(ctx)
}

// reportJobProgress adds to progress why the job was resumed or started again.
func (l *Landing) reportJobProgress(progress string) {
	switch {
	case l.job.progress.isAdopted():
		progress += fmt.Sprintf(" (resumed after: %v)", cmp.Or(l.restarts.lastCause, errors.New("the leader changed")))
	case l.restarts.lastCause != nil:
		progress += fmt.Sprintf(" (start %d, after: %v)", l.restarts.totalCount+1, l.restarts.lastCause)
	}
	l.reportProgress(progress)
}

func (l *Landing) prepareJob(ctx context.Context) error {
	if l.job == nil {
		err := l.restarts.checkLimits()
		if err == nil {
			err = l.waitAfterOverload(ctx)
		}
		if err != nil {
			return err
		}
		l.job = &job{stager: l.stager, request: l.request, reportProgress: l.reportJobProgress, needsAllLeaves: l.needsAllLeaves, rangeConflictCount: l.rangeConflictCount}
		l.job.followsOutage = l.restarts.totalCount > l.rangeConflictCount && time.Since(l.stager.startedAt) < maxOutageAge
		l.job.clock = &l.clock
		l.job.blockedDuration = &l.blockedDuration
		l.job.areSessionsNeeded = l.AreSessionsNeeded
		l.job.hasAlternative = l.HasAlternative
		stagingContext, stopStaging := context.WithCancelCause(ctx)
		l.job.stopStaging = stopStaging
		l.job.startComparison = func() { l.startComparison(ctx, stopStaging) }
		err = l.job.stage(stagingContext)
		if err != nil {
			return cmp.Or(context.Cause(stagingContext), err)
		}
		l.fence = l.stager.Lander.NewLanding(l.job.buildFenceRequest())
	}
	if l.job.needsMirror() {
		l.job.yields.commandCount++
		err := l.job.enableMirror(ctx)
		if err != nil {
			return err
		}
	}
	for reported := ""; ; {
		cause, err := l.findDelay(ctx)
		if err != nil {
			return err
		}
		if cause == "" && l.job.mirror.isRunning() {
			return l.job.catchUp(ctx)
		}
		if cause == "" {
			l.job.reportProgress("repairing the last rows")
			return l.job.waitForSnapshots(ctx)
		} else if cause != reported {
			l.job.reportProgress("staged; " + cause)
		}
		reported = cause
		err = errors.Join(l.job.stopMirror(ctx), l.job.catchUp(ctx), clock.Sleep(ctx, lockRetryDelay))
		if err != nil {
			return err
		}
	}
}

// handleError classifies err, and ends the job if staging must start again.
func (l *Landing) handleError(ctx context.Context, err error) error {
	panics.Resume(err) // That of the comparison.
	if l.job == nil {
		return err
	}
	rangeConflict := l.job.findRangeConflict(ctx)
	if rangeConflict != nil {
		l.rangeConflictCount++
	}
	err = l.job.classifyError(ctx, cmp.Or(rangeConflict, err))
	if restart, isRestart := errors.AsType[*restartError](err); isRestart {
		if l.job.hasOverloaded.Load() {
			restart = errOverload
			err = restart
			l.lastOverload = l.job.overload
		}
		l.stager.Logger.Warn("a shadow landing starts again", "proposal", l.request.Lease.ProposalID, "cause", err)
		l.restarts.recordRestart(restart, l.job.isResumable() && l.job.hasStagedRange.Load())
		l.job.close(ctx, restart.isInterruption && l.restarts.checkLimits() == nil)
		l.job = nil
		l.needsAllLeaves = l.needsAllLeaves || errors.Is(err, errMissingLeaf)
	}
	return err
}

func isContention(err error) bool {
	_, isFound := errors.AsType[*landing.ContentionError](err)
	return isFound
}

func getFailedResult(err error) *model.Result {
	if failed, ok := errors.AsType[*failedCheckError](err); ok {
		return &model.Result{Tables: []model.TableResult{}, Checks: []model.CheckResult{failed.result}, Effects: []model.EffectResult{}}
	}
	return nil
}

// buildFenceRequest returns the request for the landing's transaction.
func (j *job) buildFenceRequest() landing.Request {
	request := j.request
	request.Staged = claimingSwap{&swap{job: j}}
	return request
}

// Attempt follows Prepare, and is like [landing.Landing.Attempt].
func (l *Landing) Attempt(ctx context.Context, _ ...model.Attempt) (landing.Outcome, error) {
	defer l.job.setStallPolicy(stallPolicyFail)()
	outcome, err := l.fence.Attempt(ctx)
	// Overlapping proposals land between two attempts, and stop the mirror. Each attempt would then need two
	// fences in a row to succeed, so a running mirror gets further tries at once.
	for deadline := time.Now().Add(minAttemptWait); isContention(err) && l.job.mirror.isRunning() && time.Now().Before(deadline); {
		outcome, err = l.fence.Attempt(ctx)
	}
	if err == nil {
		l.job.releaseWorkers()
	} else {
		// Customers need not pay for the mirror until the next attempt. If this fails, it expires.
		_ = l.job.stopMirror(ctx)
	}
	// Under the mirror, a fence overwrites staged rows in any order. The next ordinary repair finds a real violation.
	if sqlstate.GetCode(err) == pgerrcode.UniqueViolation && l.job.mirror.isNeeded {
		err = newLockContention("a staged row conflicted with one that was outdated")
	}
	if result := getFailedResult(err); result != nil {
		outcome.Result = result
	}
	if errors.Is(err, execution.ErrSchemaChanged) {
		err = &restartError{cause: "the schema or the role's settings changed after the staging"}
	}
	// After any other error the job is as good as before, unless its next step fails.
	_, isRestart := errors.AsType[*restartError](err)
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if code := sqlstate.GetCode(err); isRestart || isRefusal || slices.Contains(jobFailureCodes, code) {
		err = l.handleError(ctx, err)
	}
	return outcome, err
}

// Close releases what l holds. The Stager then removes the job's objects.
func (l *Landing) Close(ctx context.Context) {
	if l.job != nil {
		l.job.close(ctx, false)
	}
	l.clock.close(ctx)
	l.stopComparison()
	if l.hasClaim {
		l.stager.claims.releaseClaim(l.request.Evidence.Shadow.WrittenTables)
	}
}
