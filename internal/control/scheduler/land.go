package scheduler

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

const (
	// The history keeps the first attempts of a landing, and then every tenth.
	alwaysRecordedAttempts = 20
	recordedAttemptPeriod  = 10
	maxFeedLag             = 200 * time.Millisecond
	// maxBlockerWait is the longest wait for one transaction before a new attempt.
	maxBlockerWait = 10 * time.Second
	// maxUnarmedWriterWait is the longest wait for all unarmed writers, before a new attempt tests whether the remaining ones matter.
	maxUnarmedWriterWait = time.Second
	// contentionSaveInterval is the contended time that a change of leader can discard.
	contentionSaveInterval = time.Second
	// admissionReportDelay spares the short waits of a burst two writes each.
	admissionReportDelay  = 3 * time.Second
	admissionWaitProgress = "waiting for other landings that use the same data, or that fill max_landings"
)

// landingJob takes one claimed proposal from its seal to its verdict.
type landingJob struct {
	*term
	store.Job
	requestedAt   time.Time
	first, newest *watchedRehearsal
	// authorPoint is the branch point of the overwrite rule's baseline. For a part, that is from its series or migration.
	authorPoint model.BranchPoint
	// unsavedAttempts are not yet in the proposal's history.
	unsavedAttempts []model.Attempt
	// contention includes Job.Contention. It leaves out the time spent waiting for a quorum or for other proposals.
	contention store.Contention
	// savedDuration is the last stored value of contention.ContendedDuration.
	savedDuration time.Duration
	// retryProgress describes the last failed attempt, or is empty.
	retryProgress string
	// hasOutdatedEvidence is true once an attempt in place has found other definitions or settings than newest had.
	hasOutdatedEvidence bool
}

func (t *term) land(ctx context.Context, job store.Job) (err error) {
	current := &landingJob{term: t, Job: job, requestedAt: time.Now().Add(-job.Age), contention: job.Contention, savedDuration: job.ContendedDuration}
	err = current.run(ctx)
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		return current.saveProgress(ctx, store.Update{Refusal: refusal})
	}
	// If an attempt with an unknown outcome has committed, the lease is lost and
	// the verdict is confirmed as an abandoned one.
	return err
}

func (j *landingJob) run(ctx context.Context) error {
	file, err := parseSource(j.Source)
	if err != nil {
		return err
	}
	if j.first, err = j.watches.load(ctx, store.RehearsalID{ProposalID: j.ProposalID, Number: 1}); err != nil {
		return err
	}
	if j.newest = j.first; j.RehearsalCount > 1 {
		if j.newest, err = j.watches.load(ctx, store.RehearsalID{ProposalID: j.ProposalID, Number: j.RehearsalCount}); err != nil {
			return err
		}
	}
	// A landing keeps its branch between attempts, so it must not use up those of its submitter's rehearsals.
	principal := j.Submitter + " (landings)"
	request := landing.Request{
		Lease: j.Lease, Role: j.Role, File: file,
		AuthorResult: j.first.report.Result, AuthorEvidence: &j.first.evidence, Evidence: &j.newest.evidence,
		OldestRunningXID: j.OldestRunningXID,
		Shadow:           j.describeShadow(&j.newest.evidence), OpenBranch: j.newBranchOpener(principal, j.Role),
		ViewMaintainer: j.viewMaintainers.findViewMaintainer(j.newest.evidence.RunID),
	}
	if dependencies := j.newest.evidence.Dependencies; dependencies != nil && dependencies.UsesLoginTable {
		request.OpenBranch = nil
	}
	if j.newest.report.Plan != nil {
		request.ReportedStrategy = j.newest.report.Plan.Strategy
	}
	request.AuthorRows, err = j.Store.LoadRehearsedRows(ctx, j.ProposalID, &request.AuthorResult)
	if err != nil {
		return err
	}
	j.authorPoint = j.first.report.BranchPoint
	err = j.applySeriesLimits(ctx, &request)
	if err != nil {
		return err
	}
	err = j.applyNotificationPolicy(ctx, &request)
	if err != nil {
		return err
	}
	since, err := convertBranchPoint(j.authorPoint)
	if err != nil {
		return err
	}
	removals := j.watches.index.WatchRemovals(since)
	defer removals.Close()
	request.TestRemoval = removals.MayHaveRemoval
	if file.Drift.None {
		request.VerifyInFence = func(ctx context.Context) error { return requireNoConflict(ctx, j.first) }
		if err := request.VerifyInFence(ctx); err != nil {
			return err
		}
	}
	if j.newest.hasOtherFormat {
		return j.rehearseAgain(ctx, "pgland was upgraded")
	}
	if hasLostViews(&request) && j.RehearsalCount < maxRehearsalCount {
		// The new branch must follow the start of the feed. Without a feed, the landing's attempts report the error.
		coverageContext, cancel := context.WithTimeout(ctx, j.Config.ContentionTimeout.Duration())
		defer cancel()
		_, _ = j.feed.WaitForCoverage(coverageContext)
		return j.rehearseAgain(ctx, "the results of its slow searches are no longer kept")
	}
	if len(j.newest.report.AppliedProposalIDs) > 0 { // No seal covers the rows that only its branch had.
		attempt := model.Attempt{Stage: model.StageSeal, StartedAt: time.Now(), Outcome: "conflict", Detail: "its predecessor has landed: rehearsing again"}
		return j.saveProgress(ctx, store.Update{State: model.StateQueued, Attempts: []model.Attempt{attempt}})
	}
	decision := j.sealRehearsal(ctx, j.newest, j.Job)
	j.unsavedAttempts = []model.Attempt{decision.attempt}
	if decision.rehearsesAgain {
		return j.saveProgress(ctx, store.Update{State: model.StateQueued})
	}
	// A fast proposal saves a round trip: its seal is stored with its verdict.
	if execution.SumDurations(j.newest.evidence.Durations) > j.Config.FenceTimeout.Duration() {
		if err := j.saveProgress(ctx, store.Update{State: model.StateLanding}); err != nil {
			return err
		}
	}
	request.IsSchemaUnchanged = !decision.hasSchemaChanged
	current := &workspaces{job: j, request: request, inPlace: j.lander.NewLanding(request)}
	defer current.close(ctx)
	current.inPlace.RecordSeal(decision.result)
	err = current.choosePlan(ctx)
	if err != nil {
		return err
	}
	return j.attemptUntilVerdict(ctx, current)
}

func (j *landingJob) rehearseAgain(ctx context.Context, cause string) error {
	attempt := model.Attempt{Stage: model.StageSeal, StartedAt: time.Now(), Outcome: "conflict", Detail: cause + ": rehearsing again"}
	return j.saveProgress(ctx, store.Update{State: model.StateQueued, Attempts: []model.Attempt{attempt}})
}

// saveProgress applies update, and stores the unsaved attempts before its own.
func (j *landingJob) saveProgress(ctx context.Context, update store.Update) error {
	update.Attempts, j.unsavedAttempts = append(j.unsavedAttempts, update.Attempts...), nil
	if j.first != nil {
		offerSeries(update.Refusal, j.first.report.Plan)
	}
	if update.Refusal != nil {
		j.setErrorScope(ctx, update.Refusal.CodeError)
		return j.saveOutcome(ctx, j.Lease, update)
	}
	return j.Store.Update(ctx, j.Lease, update)
}

// setErrorScope gives failure, which can be nil, the objects of the newest rehearsal if their definitions are unchanged, and otherwise all.
func (j *landingJob) setErrorScope(ctx context.Context, failure *model.CodeError) {
	if failure == nil {
		return
	}
	failure.Scope = &model.ErrorScope{}
	if j.newest == nil || j.hasOutdatedEvidence {
		return
	}
	hasChanged, err := j.newest.evidence.Dependencies.HasSchemaChanged(ctx, j.Pool)
	if err == nil && !hasChanged {
		failure.Scope = rehearsal.NewErrorScope(j.newest.evidence.Footprint)
	}
}

func (j *landingJob) attemptUntilVerdict(ctx context.Context, current *workspaces) error {
	queuedAt := j.requestedAt
	for attemptCount := 1; ; attemptCount++ {
		result, err := current.prepare(ctx)
		if refusal, ok := errors.AsType[*model.Refusal](err); ok {
			return j.saveProgress(ctx, store.Update{Refusal: refusal, Result: result})
		} else if err != nil {
			return err
		}
		leave, err := j.waitForTurn(ctx, current, queuedAt, attemptCount)
		if err != nil {
			return err
		}
		startedAt := time.Now()
		outcome, err := current.attempt(ctx)
		leave()
		j.hasOutdatedEvidence = j.hasOutdatedEvidence || current.inPlace.IsEvidenceOutdated()
		// A retry queues behind those that waited, or a few that keep failing would starve them.
		queuedAt = getRetryPosition(attemptCount)
		if err == nil {
			failpoint.Inject("landing_after_commit")
			j.metrics.attempts.WithLabelValues(outcome.Attempt.Outcome).Inc()
			return j.confirm(ctx)
		}
		if ctx.Err() != nil || errors.Is(err, store.ErrLeaseLost) {
			return err
		}
		if sqlstate.GetCode(err) == sqlstate.Held {
			return j.Store.RecheckLanding(ctx, j.ProposalID, current.plan.Strategy, j.Config.RehearsedTimeout.Duration())
		}
		hasWaited, waitError := j.waitForBlocker(ctx, current, err)
		if waitError != nil {
			return waitError
		} else if hasWaited {
			continue
		}

		j.metrics.attempts.WithLabelValues(outcome.Attempt.Outcome).Inc()
		outcome.Attempt.Conflicts = redactUnreadableKeys(outcome.Attempt.Conflicts, &j.newest.evidence)
		if j.needsNewEvidence(current, err) {
			j.unsavedAttempts = append(j.unsavedAttempts, outcome.Attempt)
			return j.rehearseAgain(ctx, "a definition or a setting that it uses has changed")
		}
		update := store.Update{Strategy: outcome.Strategy, Attempts: []model.Attempt{outcome.Attempt}}
		j.contention.FailedAttemptCount++
		update.Refusal, _ = errors.AsType[*model.Refusal](err)
		if update.Refusal == nil {
			planningError := current.choosePlan(ctx)
			if planningError != nil {
				return planningError
			}
			update.Refusal = j.findContentionRefusal(current, outcome.Attempt, j.contention.ContendedDuration+time.Since(startedAt))
		}
		if update.Refusal != nil {
			update.Result = outcome.Result
			return j.saveProgress(ctx, update)
		}
		if err := j.saveRetry(ctx, update, j.contention.FailedAttemptCount, err); err != nil {
			return err
		}
		_ = current.yieldSlotDuring(ctx, func() error { // The next step reports the end of ctx.
			j.countContention(ctx, startedAt, func() { j.waitBeforeRetry(ctx, outcome, attemptCount) })
			return nil
		})
	}
}

// waitForBlocker handles the causes of attemptError that do not count as contention, and reports whether it has one.
func (j *landingJob) waitForBlocker(ctx context.Context, current *workspaces, attemptError error) (hasWaited bool, err error) {
	switch {
	case errors.Is(attemptError, primaryload.ErrReplicationLag):
		return true, nil // waitForTurn waits, and reports the cause.
	case sqlstate.GetCode(attemptError) == sqlstate.Paused:
		return true, j.waitForResume(ctx, current)
	case errors.Is(attemptError, landing.ErrUnarmedWriter):
		err = j.saveProgress(ctx, store.Update{Progress: "waiting: " + attemptError.Error()})
		if err == nil {
			err = current.yieldSlotDuring(ctx, func() error { return j.lander.WaitForArmedGate(ctx, maxUnarmedWriterWait) })
		}
		return true, err
	}
	return false, nil
}

// saveRetry applies update, which has the failed attempt, and announces the next one.
func (j *landingJob) saveRetry(ctx context.Context, update store.Update, attemptCount int, attemptError error) error {
	if attemptCount > alwaysRecordedAttempts && attemptCount%recordedAttemptPeriod != 0 {
		update.Attempts = nil
	}
	update.State = model.StateLanding
	update.Progress = fmt.Sprintf("trying again after attempt %d: %v", attemptCount, attemptError)
	j.retryProgress = update.Progress
	return j.saveProgress(ctx, update)
}

// needsNewEvidence reports whether an attempt failed with contention while its outdated rehearsal allowed no better plan.
func (j *landingJob) needsNewEvidence(current *workspaces, attemptError error) bool {
	_, isContention := errors.AsType[*landing.ContentionError](attemptError)
	return isContention && current.staged == nil && current.inPlace.IsEvidenceOutdated() && j.RehearsalCount < maxRehearsalCount
}

// waitForTurn returns when an attempt may start. The caller calls leave after it.
func (j *landingJob) waitForTurn(ctx context.Context, current *workspaces, queuedAt time.Time, attemptCount int) (leave func(), err error) {
	err = j.limitContendedWait(ctx, current, func(ctx context.Context) (err error) {
		leave, err = j.enterTurn(ctx, current, queuedAt, attemptCount)
		return err
	})
	return leave, err
}

// enterTurn is waitForTurn without a timeout.
func (j *landingJob) enterTurn(ctx context.Context, current *workspaces, queuedAt time.Time, attemptCount int) (leave func(), err error) {
	class := j.classifyAttempt(current)
	// The first wait shows each proposal's author the cause. The second covers the queue.
	if err := j.waitForDatabase(ctx, j.Lease, class); err != nil {
		return nil, err
	}
	if err := j.waitForFeed(ctx, current); err != nil {
		return nil, err
	}
	reserved := j.newest.evidence.Footprint
	// A slow attempt that survives customers' writes usually survives other
	// landings too. They wait for all of its footprint only once it has failed.
	if class == attemptSlow && attemptCount == 1 && current.staged == nil {
		reserved = current.inPlace.SelectLongLocks()
	}
	// Any other landing on a swapped table stops the mirror, whichever rows it writes.
	if attemptCount > 1 && current.staged != nil {
		reserved = reserved.AddWrittenTables()
	}
	leave, err = j.waitForAdmission(ctx, queuedAt, reserved, class)
	if err != nil {
		return nil, err
	}
	if err := j.waitForDatabase(ctx, j.Lease, class); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// waitForAdmission is admissionQueue.enter. After admissionReportDelay, the progress names that wait, and the last failure.
func (j *landingJob) waitForAdmission(ctx context.Context, queuedAt time.Time, reserved *footprint.Footprint, class attemptClass) (leave func(), err error) {
	waiting, stopWaiting := context.WithCancel(ctx)
	var task panics.WaitGroup
	defer task.Wait()
	defer stopWaiting()
	task.Go(func() {
		if clock.Sleep(waiting, admissionReportDelay) != nil {
			return
		}
		// A failed update is harmless: the heartbeat detects a lost lease.
		_ = j.Store.Update(ctx, j.Lease, store.Update{Progress: strings.TrimSuffix(admissionWaitProgress+"; "+j.retryProgress, "; ")})
		<-waiting.Done()
		_ = j.Store.Update(ctx, j.Lease, store.Update{Progress: j.retryProgress})
	})
	return j.admission.enter(ctx, j.Submitter, queuedAt, reserved, class)
}

func (j *landingJob) classifyAttempt(current *workspaces) attemptClass {
	switch {
	case current.staged == nil && current.inPlace.IsUncontended():
		return attemptUncontended
	case current.plan.Strategy != model.StrategyDirect:
		return attemptSlow
	}
	return attemptFast
}

// waitForFeed lets a lagging change feed catch up before an attempt that needs
// it, while the proposal has no transaction and delays no other. It returns a
// refusal after contention_timeout.
func (j *landingJob) waitForFeed(ctx context.Context, current *workspaces) error {
	if current.plan.Strategy == model.StrategyDirect && current.request.VerifyBeforeCommit == nil || (current.staged != nil && current.request.VerifyInFence == nil) {
		return nil
	}
	startedAt := time.Now()
	for time.Since(startedAt) < j.Config.ContentionTimeout.Duration() {
		syncContext, cancel := context.WithTimeout(ctx, maxFeedLag)
		_, err := j.feed.Sync(syncContext)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return nil // The attempt reports any other problem of the feed.
		}
		if err := j.saveProgress(ctx, store.Update{Progress: "waiting for the change feed to catch up"}); err != nil {
			return err
		}
	}
	return &model.Refusal{
		Reason:  model.ReasonContention,
		Message: fmt.Sprintf("the change feed lagged by more than %s for contention_timeout (%s)", maxFeedLag, j.Config.ContentionTimeout),
		Hint:    "Submit it again when the metric pgland_feed_lag_bytes has fallen.",
	}
}

// findContentionRefusal returns the refusal that follows a failed attempt, or nil for a retry.
func (j *landingJob) findContentionRefusal(current *workspaces, attempt model.Attempt, contendedFor time.Duration) *model.Refusal {
	// A shorter timeout follows from this lease's plan, so only its attempts count for that.
	if contendedFor < j.Config.ContentionTimeout.Duration() && contendedFor-j.ContendedDuration < j.getRetryTimeout(current.plan) {
		return nil
	}
	refusal := &model.Refusal{Hint: "Submit it again when the rows are less busy, or split it into proposals with fewer rows."}
	message := fmt.Sprintf("%d attempts in %s failed. The last one: %s", j.contention.FailedAttemptCount, contendedFor.Round(time.Second), attempt.Detail)
	risk := current.inPlace.DescribeRisk()
	if risk != nil {
		refusal = risk
		message = risk.Message + "\n" + message
	}
	refusal.Reason = model.ReasonContention
	refusal.Message = message
	if len(attempt.Conflicts) > 0 {
		refusal.Message += ": " + attempt.Conflicts[0].Cause
		refusal.Table = attempt.Conflicts[0].Table
		refusal.Keys = attempt.Conflicts[0].Keys
	}
	return refusal
}

// countContention calls wait, and adds the time since startedAt to j.contention. It stores that meanwhile, because the lease can end at any moment.
func (j *landingJob) countContention(ctx context.Context, startedAt time.Time, wait func()) {
	earlierDuration := j.contention.ContendedDuration
	polling, stopPolling := context.WithCancel(ctx)
	var task panics.WaitGroup
	task.Go(func() {
		for isLast := false; !isLast; {
			isLast = clock.Sleep(polling, contentionSaveInterval) != nil
			j.contention.ContendedDuration = earlierDuration + time.Since(startedAt)
			j.saveContention(ctx)
		}
	})
	defer task.Wait()
	defer stopPolling()
	wait()
}

// saveContention stores j.contention if it exceeds the stored value by contentionSaveInterval. After an error, the next call does.
func (j *landingJob) saveContention(ctx context.Context) {
	if j.contention.ContendedDuration-j.savedDuration >= contentionSaveInterval && j.Store.SaveContention(ctx, j.Lease, j.contention) == nil {
		j.savedDuration = j.contention.ContendedDuration
	}
}

func (j *landingJob) waitBeforeRetry(ctx context.Context, outcome landing.Outcome, attemptCount int) {
	if outcome.Blocker != nil {
		blockerContext, cancel := context.WithTimeout(ctx, min(maxBlockerWait, j.Config.ContentionTimeout.Duration()))
		defer cancel()
		j.lander.WaitForBlocker(blockerContext, outcome.Blocker)
		return
	}
	// A proposal that keeps failing leaves the fence budget to the others.
	delay := retryBackoff.GetDelay(attemptCount-1) * time.Duration(min(1+attemptCount/10, 4))
	if outcome.Strategy != model.StrategyDirect && attemptCount > 2 {
		// Discarded work takes at most half of the time.
		delay = max(delay, time.Duration(outcome.Attempt.DurationMilliseconds*float64(time.Millisecond)))
	}
	_ = clock.Sleep(ctx, delay) // The next step reports the end of ctx.
}

// confirm proves a committed landing durable, and releases its effects.
func (j *landingJob) confirm(ctx context.Context) error {
	if _, err := j.Store.Confirm(ctx, j.ProposalID); err != nil {
		return err
	}
	failpoint.Inject("landing_after_confirm")
	j.WakeOutbox()
	j.metrics.landingSeconds.Observe(time.Since(j.requestedAt).Seconds())
	j.Logger.Info("proposal landed", "proposal", j.ProposalID)
	return nil
}
