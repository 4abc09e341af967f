package scheduler

// This file has the ways in which a series and its parts differ from other
// proposals in their rehearsals and landings.

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// getKeyRange returns the zero range, which is not divisible, unless job is a part.
func getKeyRange(job store.Job) (keyRange series.KeyRange) {
	_ = json.Unmarshal([]byte(job.KeyRange), &keyRange)
	return keyRange
}

// runRehearsal is [rehearsal.RunWithCatalog] with the hooks that apply to job.
func runRehearsal(
	ctx context.Context, job store.Job, session *execution.Session, tables *catalog.Catalog, file *proposal.File, hooks rehearsal.Hooks,
) (*rehearsal.Rehearsal, error) {
	if job.IsSeries {
		return rehearseSeries(ctx, session, tables, file, hooks.ValidateEffect)
	}
	if isKeyRangePart(job) {
		hooks.Inspectors = nil // Shadow tables would copy the whole table for each part.
		hooks.StartBesideFile = nil
		err := getKeyRange(job).Key.VerifySignature(ctx, session.GetConnection())
		if err != nil {
			return nil, err
		}
	}
	return rehearsal.RunWithCatalog(ctx, session, tables, file, hooks)
}

func rehearseSeries(
	ctx context.Context, session *execution.Session, tables *catalog.Catalog, file *proposal.File, validateEffect func(model.Effect) error,
) (*rehearsal.Rehearsal, error) {
	division, err := series.Bind(ctx, session.GetConnection(), tables, file)
	if err != nil {
		return nil, err
	}
	return division.Rehearse(ctx, session, validateEffect)
}

// predictJobPlan is predictPlan, except that a series has no plan, and that a part is refused if it is too large.
func (s *rehearser) predictJobPlan(ctx context.Context, job store.Job, session *execution.Session, rehearsed *rehearsal.Rehearsal) (*model.Plan, *model.Refusal, error) {
	if job.IsSeries {
		return nil, nil, nil
	}
	predicted, refusal, err := s.newForecast(rehearsed).PredictPlan(ctx, session.GetConnection(), rehearsed)
	if err == nil && job.SeriesID == "" {
		program := rehearsed.Program
		predicted.BatchTable, err = series.SuggestTable(ctx, session.GetConnection(), program.Catalog, *program.File, rehearsed.Result)
	}
	if err != nil {
		return nil, nil, err
	}
	offerSeries(predicted.Risk, predicted)
	if refusal == nil {
		refusal = getKeyRange(job).CheckSize(rehearsed.Result, predicted)
	}
	return predicted, refusal, nil
}

// offerSeries makes the hint of refusal suggest a series if, and only if, the file could be one. Both arguments may be nil.
func offerSeries(refusal *model.Refusal, predicted *model.Plan) {
	if refusal == nil || refusal.Reason != model.ReasonContention && refusal.Reason != model.ReasonUnsupported {
		return
	}
	if predicted == nil || predicted.BatchTable == "" {
		refusal.Hint = strings.Replace(refusal.Hint, unsupported.UseRanges, "If it need not be atomic, submit it as several proposals, each for fewer rows.", 1)
		return
	}
	offer := "If the change need not be atomic, add `-- pgland:batch " + predicted.BatchTable + "` to land it as a series of small parts."
	refusal.Hint = strings.TrimSpace(strings.TrimSpace(strings.Replace(refusal.Hint, unsupported.UseRanges, "", 1)) + " " + offer)
}

// seriesRehearsal is what the landings of parts need from the rehearsal that was approved.
type seriesRehearsal struct {
	result      model.Result
	baseline    overwrite.Baseline
	branchPoint model.BranchPoint
}

func (t *term) loadSeriesRehearsal(ctx context.Context, id string) (*seriesRehearsal, error) {
	entry, _ := t.seriesRehearsals.Load(id)
	cached, isCached := entry.(*seriesRehearsal)
	if isCached {
		return cached, nil
	}
	stored, err := t.Store.GetRehearsal(ctx, id, 1)
	if err != nil {
		return nil, err
	}
	evidence, err := rehearsal.DecodeEvidence(stored.EvidenceFormat, stored.Evidence)
	return &seriesRehearsal{result: stored.Report.Result, baseline: evidence.Baseline, branchPoint: stored.Report.BranchPoint}, err
}

// applySeriesLimits measures a part's drift and overwrites from the rehearsal of its series, and requires an unchanged key.
func (j *landingJob) applySeriesLimits(ctx context.Context, request *landing.Request) error {
	if j.SeriesID == "" {
		return nil
	}
	if j.IsMigration {
		return j.applyMigrationLimits(ctx, request)
	}
	rehearsed, rehearsalError := j.loadSeriesRehearsal(ctx, j.SeriesID)
	drift, err := j.Store.GetSeriesDrift(ctx, j.SeriesID)
	if err != nil || rehearsalError != nil {
		return errors.Join(err, rehearsalError)
	}
	drift.Series.Rehearsed = rehearsed.result
	request.File.Drift = drift
	request.VerifyDefinitions = getKeyRange(j.Job).Key.VerifySignature
	request.AuthorEvidence = new(*request.AuthorEvidence)
	request.AuthorEvidence.Baseline = rehearsed.baseline
	j.authorPoint = rehearsed.branchPoint
	guard := j.getMoveGuard(j.SeriesID)
	keyRange := getKeyRange(j.Job)
	request.VerifyBeforeCommit = func(ctx context.Context, querier catalog.Querier) error {
		err := guard.VerifyPart(ctx, querier, keyRange)
		if errors.Is(err, series.ErrKeyMoved) || errors.Is(err, changefeed.ErrNotStreaming) {
			return &landing.ContentionError{Kind: landing.ContentionConflict, Detail: err.Error()}
		}
		return err
	}
	// Attempts would fail, and so divide the part, until the series has verified its keys.
	for deadline := time.Now().Add(j.Config.ContentionTimeout.Duration()); err == nil && time.Now().Before(deadline); {
		if _, isComplete := guard.GetCoverage(); isComplete {
			break
		}
		err = clock.Sleep(ctx, keyVerificationPollInterval)
	}
	return err
}

const keyVerificationPollInterval = 20 * time.Millisecond

// getMoveGuard returns the guard of a series, which closeMoveGuards closes.
func (s *Scheduler) getMoveGuard(seriesID string) *series.MoveGuard {
	created := series.NewMoveGuard(s.index, s.Store.GetSeriesRows(seriesID))
	entry, existed := s.moveGuards.LoadOrStore(seriesID, created)
	if existed {
		created.Close()
	}
	guard, _ := entry.(*series.MoveGuard)
	return guard
}

// closeMoveGuards closes the guard of each series that has a verdict, and deletes its row lists.
func (s *Scheduler) closeMoveGuards(ctx context.Context) error {
	for seriesID, entry := range s.moveGuards.Range {
		var isOpen bool
		err := s.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.proposals WHERE id = $1 AND state NOT IN ('landed', 'refused'))`, seriesID).Scan(&isOpen)
		if err != nil {
			return err
		}
		if guard, isGuard := entry.(*series.MoveGuard); isGuard && !isOpen {
			guard.Close()
			s.moveGuards.Delete(seriesID)
		}
	}
	return s.Store.DeleteFinishedSeriesRows(ctx)
}

// getRetryTimeout is short for a part that smaller parts can replace. The refusal of any other part stops its series.
func (j *landingJob) getRetryTimeout(current plan.Plan) time.Duration {
	timeout := j.Config.ContentionTimeout.Duration()
	switch {
	case !isKeyRangePart(j.Job):
		return current.GetRetryTimeout(timeout)
	case getKeyRange(j.Job).IsDivisible():
		return min(series.RetryTimeout, timeout)
	}
	return timeout
}
