package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// seriesJob adds the parts of one claimed series until it has a verdict.
type seriesJob struct {
	*term
	store.Job
	rehearsed model.Result
	// session finds the key ranges on the primary. The job holds a connection slot unless it is nil.
	session  *execution.Session
	division *series.Division
	progress string
	// parts is the argument from which the last step was found.
	parts []series.Part
	// failingSince is the time of the first of the consecutive queries for keys that have failed, or zero.
	failingSince time.Time
	// landedPartCount is that of the last step, from which a refusal describes the landed keys. It is nil before the first.
	landedPartCount *int
	rowsSavedAt     time.Time
	positionSavedAt time.Time
}

const (
	rowSaveInterval      = 400 * time.Millisecond
	positionSaveInterval = 5 * time.Second
	// positionSaveTimeout limits the wait for a feed that lags. The series then keeps its earlier position.
	positionSaveTimeout = time.Second
)

// dispatchLanding works on a claimed proposal, which may be a series.
func (t *term) dispatchLanding(ctx context.Context, job store.Job) error {
	err := t.fences.WaitForSessionWatchdog(ctx)
	if err != nil {
		return err
	}
	if job.IsSchemaStep {
		return t.landSchemaStep(ctx, job)
	}
	if !job.IsSeries {
		return t.land(ctx, job)
	}
	defer t.seriesRehearsals.Delete(job.ProposalID)
	defer func() {
		closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = t.closeMoveGuards(closeContext) // A guard that remains is closed at the end of a later job.
	}()
	current := seriesJob{term: t, Job: job}
	if job.IsMigration {
		err = (&migrationJob{seriesJob: current}).run(ctx)
	} else {
		err = current.run(ctx)
	}
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal {
		return t.saveOutcome(ctx, job.Lease, store.Update{Refusal: refusal, LandedPartCount: current.landedPartCount})
	}
	return err
}

func (j *seriesJob) run(ctx context.Context) error {
	err := j.openSession(ctx)
	if err != nil {
		return err
	}
	defer j.closeSession()
	err = j.bindDivision(ctx)
	// The end of each landing job sends this signal.
	signalled, unsubscribe := j.Store.Subscribe(store.SignalLandingWork)
	defer unsubscribe()
	for err == nil {
		var step series.Step
		step, err = j.findNextStep(ctx)
		if err == nil && !step.IsComplete && step.Landed.ID != "" {
			err = j.verifyLandedKeys(step.Landed)
		}
		if err == nil && !step.IsComplete {
			err = j.saveRowChanges(ctx)
		}
		isStreaming, isComplete := j.getMoveGuard(j.ProposalID).GetCoverage()
		hasGap := isStreaming && !isComplete
		if len(j.parts) == 0 && !isComplete {
			step.KeyCount = 0 // The row lists precede the choice of the last key.
		}
		switch {
		case err != nil:
		case step.IsComplete:
			return j.finishSeries(ctx)
		case step.FailedID != "":
			return j.refuseSeries(ctx, step)
		case (step.KeyCount > 0 || hasGap) && j.session == nil:
			err = j.openSession(ctx) // The step can be outdated after the wait for a slot.
		case hasGap:
			err = j.handleKeyQueryError(ctx, step, j.verifyRemainingKeys(ctx))
		case step.KeyCount > 0:
			err = j.handleKeyQueryError(ctx, step, j.addPart(ctx, step))
		default:
			err = j.closeSessionIfPaused(ctx)
			select {
			case <-ctx.Done():
			case <-signalled:
			case <-time.After(pollInterval):
			}
		}
	}
	return err
}

// openSession waits for a connection slot, and connects.
func (j *seriesJob) openSession(ctx context.Context) error {
	j.progress = "" // A wait for the slot replaces the stored text.
	err := j.acquireSlot(ctx, j.connections.series, j.Job)
	if err != nil {
		return err
	}
	config, err := j.Pool.GetConnConfig()
	if err == nil {
		config.User = install.RunnerPrefix + j.Role
		j.session, err = execution.Connect(ctx, config, j.Role, "pgland_series")
	}
	if err != nil {
		j.session = nil
		j.connections.series.Release(1)
	}
	return err
}

func (j *seriesJob) closeSession() {
	if j.session != nil {
		j.session.Close()
		j.session = nil
		j.connections.series.Release(1)
	}
}

// closeSessionIfPaused gives the connection slot of a paused series to the others.
func (j *seriesJob) closeSessionIfPaused(ctx context.Context) error {
	if j.session == nil {
		return nil
	}
	isPaused, err := j.Store.IsPaused(ctx, j.ProposalID)
	if isPaused {
		j.closeSession()
	}
	return err
}

func (j *seriesJob) bindDivision(ctx context.Context) error {
	file, err := parseSource(j.Source)
	if err != nil {
		return err
	}
	stored, err := j.loadSeriesRehearsal(ctx, j.ProposalID)
	if err != nil {
		return err
	}
	j.rehearsed = stored.result
	j.seriesRehearsals.Store(j.ProposalID, stored)
	connection := j.session.GetConnection()
	tables, err := catalog.Load(ctx, connection)
	if err != nil {
		return err
	}
	failpoint.Inject("series_before_bind")
	division, err := series.Bind(ctx, connection, tables, file)
	if err == nil {
		err = j.getMoveGuard(j.ProposalID).SetDivision(ctx, connection, division)
	}
	if err == nil {
		j.division = division // After an error the outdated one stays, so the next call binds again.
	}
	return err
}

// findNextStep also stores the progress text, if that has changed.
func (j *seriesJob) findNextStep(ctx context.Context) (series.Step, error) {
	stored, err := j.Store.ListCurrentParts(ctx, j.ProposalID)
	parts := make([]series.Part, len(stored))
	for index, part := range stored {
		parts[index].Part = part
		err = errors.Join(err, json.Unmarshal([]byte(part.KeyRange), &parts[index].Range))
	}
	if err != nil {
		return series.Step{}, err
	}
	j.parts = parts
	if len(parts) > 0 {
		j.getMoveGuard(j.ProposalID).SetEnd(parts[len(parts)-1].Range.End)
	}
	step := series.FindNextStep(parts, j.rehearsed)
	j.landedPartCount = &step.Landed.Number
	progress := describeLandedKeys(step.Landed)
	if progress == j.progress {
		return step, nil
	}
	j.progress = progress
	return step, j.Store.SetSeriesProgress(ctx, j.Lease, progress, j.Config.RehearsedTimeout.Duration())
}

// verifyLandedKeys returns a *model.Refusal if a key has moved across the range of landed, the last landed part.
func (j *seriesJob) verifyLandedKeys(landed series.Part) error {
	err := j.getMoveGuard(j.ProposalID).VerifyLandedRange(*landed.Range)
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		refusal.Message = fmt.Sprintf("the series stopped, and %s: %s", describeLandedKeys(landed), refusal.Message)
	}
	return err
}

// saveRowChanges stores the delivered changes at most once in rowSaveInterval, and the feed's position once in positionSaveInterval.
func (j *seriesJob) saveRowChanges(ctx context.Context) error {
	if time.Since(j.rowsSavedAt) < rowSaveInterval {
		return nil
	}
	j.rowsSavedAt = time.Now()
	guard := j.getMoveGuard(j.ProposalID)
	if time.Since(j.positionSavedAt) >= positionSaveInterval {
		j.positionSavedAt = time.Now()
		saveContext, cancel := context.WithTimeout(ctx, positionSaveTimeout)
		_ = guard.SaveFeedPosition(saveContext, j.Pool) // The next call completes or reports a failed append.
		cancel()
	}
	err := guard.SaveRowChanges(ctx)
	if errors.Is(err, changefeed.ErrNotStreaming) {
		return nil
	}
	return err
}

// verifyRemainingKeys lets the parts commit again after an interruption of the change feed, or returns a *model.Refusal.
func (j *seriesJob) verifyRemainingKeys(ctx context.Context) error {
	err := j.bindDivision(ctx)
	if err == nil {
		err = j.getMoveGuard(j.ProposalID).VerifyRows(ctx, j.Pool, j.session.GetConnection(), j.division, j.parts)
	}
	if errors.Is(err, changefeed.ErrNotStreaming) {
		return clock.Sleep(ctx, pollInterval)
	}
	return err
}

// handleKeyQueryError takes the result of work that queries keys. It returns nil to repeat that work after
// a transient SQL error, until those have lasted for contention_timeout.
func (j *seriesJob) handleKeyQueryError(ctx context.Context, step series.Step, err error) error {
	if failure, isSQLError := errors.AsType[*pgconn.PgError](err); isSQLError {
		j.failingSince = cmp.Or(j.failingSince, time.Now())
		if time.Since(j.failingSince) < j.Config.ContentionTimeout.Duration() {
			j.Logger.Warn("cannot list the keys of a series", "proposal", j.ProposalID, "sqlstate", failure.Code)
			j.closeSession()
			return clock.Sleep(ctx, pollInterval)
		}
		err = &model.Refusal{Reason: model.ReasonSQLError, SQLState: failure.Code, Message: "the query for its keys has failed for contention_timeout: " + failure.Message}
	}
	j.failingSince = time.Time{}
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		refusal.Message = fmt.Sprintf("the series stopped, and %s: %s", describeLandedKeys(step.Landed), refusal.Message)
	}
	return err
}

func describeLandedKeys(landed series.Part) string {
	if landed.ID == "" {
		return "no part has landed"
	}
	return "the parts for " + landed.Range.LandedKeys + " have landed"
}

func (j *seriesJob) addPart(ctx context.Context, step series.Step) error {
	isCurrent, err := j.division.IsCurrent(ctx, j.session.GetConnection())
	if err == nil && !isCurrent {
		err = j.bindDivision(ctx)
	}
	if err != nil {
		return err
	}
	keyRange, err := j.division.FindNextRange(ctx, j.session.GetConnection(), step.Previous.Range, step.KeyCount)
	if err != nil {
		return err
	}
	j.getMoveGuard(j.ProposalID).SetEnd(keyRange.End)
	source, err := j.division.FormatPart(keyRange)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(keyRange)
	if err != nil {
		return err
	}
	return j.Store.AddPart(ctx, j.Lease, step.Previous.Part, source, string(encoded))
}

func (j *seriesJob) finishSeries(ctx context.Context) error {
	err := j.Store.FinishSeries(ctx, j.Lease)
	if err != nil {
		return err
	}
	j.Logger.Info("series landed", "proposal", j.ProposalID)
	_, err = j.Store.Confirm(ctx, j.ProposalID)
	return err
}

// refuseSeries gives the series the reason of its refused part.
func (j *seriesJob) refuseSeries(ctx context.Context, step series.Step) error {
	failed, err := j.Store.GetProposal(ctx, step.FailedID)
	if err != nil {
		return err
	}
	if failed.State != model.StateRefused {
		return fmt.Errorf("part %s has the state %s, expected refused", failed.ID, failed.State)
	}
	refusal := failed.Verdict.Refusal
	refusal.Line = 0 // It refers to the part's file.
	refusal.Message = fmt.Sprintf("the series stopped at part %d, and %s: %s", failed.Part.Number, describeLandedKeys(step.Landed), refusal.Message)
	refusal.Hint = fmt.Sprintf("`pgland show %s` has that part.", failed.ID)
	if step.Landed.ID != "" {
		remaining := series.KeyRange{Key: step.Landed.Range.Key, Lower: step.Landed.Range.Upper}
		refusal.Hint += fmt.Sprintf(" The landed parts stay. To continue, submit the file with the condition %s.", remaining.Describe())
	}
	return refusal
}
