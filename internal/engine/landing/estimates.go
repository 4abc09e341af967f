package landing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

// This file turns failures into corrections of the planner's inputs.

const (
	// maxUnfencedErrors is the number of SQL errors that concurrent commits may explain.
	maxUnfencedErrors = 3
	// suspectedConflictRate stands for a conflict whose rate is unknown.
	suspectedConflictRate = 0.01
	// maxUntracedHazard is the risk from which procedural code is traced, although that slows it.
	maxUntracedHazard = 0.1
)

// stepConflict describes the conflicts of one step in one try. rate is 0 if it is unknown.
type stepConflict struct {
	rate float64
	// keys has the step's conflicting keys, if a view found them.
	keys []relational.Row
}

// hasOnlyStaleKeys reports whether views found all conflicts. A trace cannot avoid those.
func (e *ContentionError) hasOnlyStaleKeys() bool {
	for _, conflict := range e.stepConflicts {
		if len(conflict.keys) == 0 {
			return false
		}
	}
	return len(e.stepConflicts) > 0
}

// conflictTally estimates a Poisson rate from all tries so far.
type conflictTally struct{ count, seconds float64 }

// RecordSeal gives the planner the result of the rehearsal's seal.
func (l *Landing) RecordSeal(result seal.Result) {
	for index, origin := range listOrigins(l.request.File) {
		rate, hasConflict := result.Origins[origin]
		if !hasConflict {
			continue
		}
		// A landing's footprint can be far narrower than the rehearsal's. The rate only favours a view.
		if index >= len(l.evidence.Rewrites) || !l.evidence.Rewrites[index].HasView {
			rate = 0
		}
		l.load.Steps[index].ConflictRate = max(rate, suspectedConflictRate)
		l.load.Steps[index].PartConflictRate = suspectedConflictRate
	}
	l.needsTrace = result.IsGap || result.UntracedConflictRate*execution.SumDurations(l.request.Evidence.Durations).Seconds() > maxUntracedHazard
	l.recordShadowConflicts(result.Conflicts, result.ConflictRate)
}

func (l *Landing) recordShadowConflicts(conflicts []model.Conflict, rate float64) {
	assessment := l.request.Evidence.Shadow
	if assessment != nil && slices.ContainsFunc(conflicts, func(conflict model.Conflict) bool { return slices.Contains(assessment.UnlinkedTables, conflict.Table) }) {
		l.load.ShadowConflictRate = rate
	}
}

// RecordShadowFailure counts an attempt on shadow tables that other sessions ended.
func (l *Landing) RecordShadowFailure() {
	l.load.ShadowFailureCount++
	if !l.shadowFailedAt.IsZero() {
		l.load.ShadowRetryDuration += time.Since(l.shadowFailedAt)
	}
	l.shadowFailedAt = time.Now()
}

// RuleOutShadow keeps later plans in place, because staging met restriction.
func (l *Landing) RuleOutShadow(restriction *model.Refusal) {
	l.shadow = nil
	l.shadowRefusal = restriction
}

// recordFailedTry corrects the estimate that contention, the failure of a try, contradicts.
func (l *Landing) recordFailedTry(contention *ContentionError, failed *attempt) {
	switch {
	case contention.Kind == ContentionMissingRows:
		l.needsGate = true
	case contention.Kind == ContentionConflict && failed.barrier != nil && len(contention.stepConflicts) == 0:
		// The same plan has no such conflict behind the gate.
	case contention.Kind == ContentionConflict:
		l.load.EarlyFailureCount++
		l.needsTrace = l.needsTrace || !contention.hasOnlyStaleKeys()
		l.recordConflicts(contention, time.Since(failed.startedAt))
	case contention.Kind == ContentionTimeout && failed.early.analysis != nil && failed.fenceDuration < l.lander.Fences.GetWaitLimit()*3/4:
		// The customer began to wait before the fence.
		l.load.EarlyFailureCount++
	case contention.Kind == ContentionTimeout:
		// The steps met rows that were not locked in advance, or were slower than measured.
		l.needsDryRun = failed.isFenced
		l.load.OverrunCount++
		l.recordSlowForks(failed)
	case contention.Kind == ContentionLock && failed.blockerPID == 0 && (failed.isFenced || failed.early.analysis == nil):
		l.load.OverrunCount++ // A fence or a dry run ran out of time although nobody was in the way.
	}
}

func (l *Landing) recordSlowForks(failed *attempt) {
	if failed.executor == nil {
		return
	}
	for index, current := range failed.executor.forks {
		if current.duration > l.lander.Fences.GetWaitLimit()/2 {
			l.load.Steps[index].RepairFailureCount++
		}
	}
}

// recordConflicts adds the conflicts of a transaction that lasted for duration.
func (l *Landing) recordConflicts(contention *ContentionError, duration time.Duration) {
	for index, conflict := range contention.stepConflicts {
		l.loadExpiresAt = time.Time{}
		if len(conflict.keys) > 0 {
			continue // The view has recorded when their values changed.
		}
		load := &l.load.Steps[index]
		rate := l.plan.SelectConflictRate(index, load)
		tally := l.conflictTallies[rate]
		tally.count += max(1, conflict.rate*duration.Seconds())
		tally.seconds += duration.Seconds()
		l.conflictTallies[rate] = tally
		*rate = tally.count / tally.seconds
		load.PartConflictRate = max(load.PartConflictRate, load.ViewConflictRate)
		load.ConflictRate = max(load.ConflictRate, load.PartConflictRate)
		l.recordShadowConflicts(contention.Conflicts, conflict.rate)
	}
}

// updateDurations lowers the estimates of the steps that ran whole and as written in transaction.
func (l *Landing) updateDurations(transaction *execution.Transaction) {
	measured := transaction.GetOutcome().Durations
	for index, current := range l.steps {
		duration, hasRun := measured[current.id]
		if hasRun && !l.plan.Steps[index].IsDivided() && !l.plan.Steps[index].UsesView {
			current.Duration = min(current.Duration, duration)
		}
	}
}

// reviewError keeps err from refusing the proposal while its cause may be rewritten SQL,
// or a commit during the early steps or behind the barrier.
func (l *Landing) reviewError(err error, hasUnvalidatedReads bool) error {
	if l.evidence.Queue != nil {
		err = l.reviewQueueError(err)
	}
	index := findFailedStep(l.steps, err)
	if index >= 0 && l.request.Staged != nil {
		return &model.Refusal{Reason: model.ReasonUnsupported, Message: err.Error(), Hint: "Submit the proposal again."}
	}
	if index >= 0 {
		return l.reviewStepError(index, err)
	}
	refusal, _ := errors.AsType[*model.Refusal](err)
	hasEarlyStep := slices.ContainsFunc(l.plan.Steps, plan.Placement.IsEarly)
	if refusal == nil || refusal.Reason != model.ReasonSQLError || !hasEarlyStep && !hasUnvalidatedReads {
		return err
	}
	if l.unfencedErrorCount >= maxUnfencedErrors && !l.disableDivisions() {
		return err
	}
	l.unfencedErrorCount++
	return &ContentionError{Kind: ContentionConflict, Detail: refusal.FormatQuotableMessage() + ", perhaps because of a concurrent commit"}
}

// disableDivisions keeps later plans from dividing any statement, and reports whether the
// current plan does. A division can make a later step or a deferred constraint fail.
func (l *Landing) disableDivisions() bool {
	statementCount := len(l.request.File.Statements)
	for _, current := range l.steps[:statementCount] {
		current.CanDivide = false
	}
	return slices.ContainsFunc(l.plan.Steps[:statementCount], plan.Placement.IsDivided)
}

func (l *Landing) reviewStepError(index int, err error) error {
	current := l.steps[index]
	description, line := l.describeStep(index)
	contention := &ContentionError{Kind: ContentionPlan, Detail: fmt.Sprintf("%s in line %d could not run key by key: %v", description, line, err)}
	_, isRewriteError := errors.AsType[*execution.RewriteError](err)
	_, isPlanError := errors.AsType[*planError](err)
	code := sqlstate.GetCode(err)
	switch {
	case isRewriteError && l.unfencedErrorCount < maxUnfencedErrors-1:
		l.unfencedErrorCount++
	case isPlanError:
		// Only a query fails in this way. It now follows the whole change.
		current.CanDivide = false
		current.Predecessors = append(current.Predecessors, listIndexes(len(l.request.File.Statements))...)
	case errors.Is(err, errSlowView), code == pgerrcode.QueryCanceled:
		l.load.Steps[index].RepairFailureCount++
		l.needsBranch = l.needsBranch || code != ""
	case errors.Is(err, errSkippedRow):
		current.rejectView(err.Error())
	case isRewriteError, errors.Is(err, errSessionChanged), errors.Is(err, errUncopiedWrite), errors.Is(err, relational.ErrTooManyRows), code != "" && !sqlstate.IsTransient(code):
		current.rejectView(err.Error())
		current.rejectParts(err.Error())
	default:
		return err
	}
	return contention
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func (l *Landing) buildRowAgeMap() *rowAgeMap {
	views := l.getTracker()
	views.mutex.Lock()
	defer views.mutex.Unlock()
	return newRowAgeMap(l.steps, l.program.Catalog, l.updatedKeys, views.views)
}

// measureLoad reads how recently customers wrote the rows that the steps need.
func (l *Landing) measureLoad(ctx context.Context) error {
	slots := l.lander.sessions.getMeasurementSlots()
	err := slots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer slots.Release(1)
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return err
	}
	defer l.lander.sessions.release(session)
	_, err = session.Matches(ctx, l.request.Evidence.Dependencies)
	if err != nil {
		return err
	}
	// The rows of a locked table stay cold. The session's reset removes the setting.
	_, err = session.GetConnection().Exec(ctx, `SET lock_timeout = '100ms'`)
	if err != nil {
		return err
	}
	ages := l.buildRowAgeMap()
	startedAt := time.Now()
	samples, err := l.lander.Clock.listSamples(ctx, l.lander.Pool)
	if err == nil {
		err = ages.measureLevels(ctx, session.GetConnection(), samples)
	}
	if err != nil {
		return err
	}
	ages.boundLevels(l.lander.Index)
	l.ages = ages
	// Measuring takes at most a fifth of the time.
	l.loadExpiresAt = time.Now().Add(max(4*time.Since(startedAt), ClockSampleInterval))
	l.addInsertConflicts(&l.lander.Clock.tables)
	l.load.CommitRate = samples.getCommitRate()
	return nil
}
