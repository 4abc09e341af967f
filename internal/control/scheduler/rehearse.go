package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/footprint"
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
	for failureCount := 1; ; failureCount++ {
		startedAt := time.Now()
		update, err := s.rehearseOnEarliestBranch(ctx, job)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		record := model.Attempt{
			Stage: model.StageRehearsal, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(startedAt)), Outcome: "passed",
		}
		if refusal, ok := errors.AsType[*model.Refusal](err); ok {
			update.Refusal = refusal
		} else if err != nil {
			record.Outcome, record.Detail = "error", err.Error()
			if failureCount < maxRehearsalFailures {
				s.Logger.Warn("a rehearsal failed and will be repeated", "proposal", job.ProposalID, "error", err)
				if err := s.Store.Update(ctx, job.Lease, store.Update{Progress: "rehearsing again", Attempts: []model.Attempt{record}}); err != nil {
					return err
				}
				if err := clock.Sleep(ctx, getRetryDelay(failureCount+3)); err != nil {
					return err
				}
				continue
			}
			update.Refusal = &model.Refusal{
				Reason:  model.ReasonInternalError,
				Message: fmt.Sprintf("the rehearsal failed %d times, last with: %v", failureCount, err),
				Hint:    "No error was found in the file. Check the branch hosts with `pgland status`, and submit it again.",
			}
		}
		if update.Refusal != nil {
			record.Outcome, update.State = string(update.Refusal.Reason), ""
		}
		update.Attempts = []model.Attempt{record}
		s.metrics.rehearsalSeconds.Observe(time.Since(startedAt).Seconds())
		failpoint.Inject("rehearsal_before_save")
		return s.saveOutcome(ctx, job.Lease, update)
	}
}

// recordInterruption adds an attempt for the rehearsal that job's previous lease did not finish.
func (s *Scheduler) recordInterruption(ctx context.Context, job store.Job) error {
	if job.InterruptedRehearsalStart == nil {
		return nil
	}
	startedAt := *job.InterruptedRehearsalStart
	return s.Store.Update(ctx, job.Lease, store.Update{Progress: "rehearsing again", Attempts: []model.Attempt{{
		Stage: model.StageRehearsal, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(max(time.Since(startedAt), 0)),
		Outcome: "interrupted", Detail: "its server stopped, or lost contact with the primary or the branch hosts",
	}}})
}

var errDataTooOld = fmt.Errorf("the branch's data is more than %s old", hostapi.MaxDataAge)

// rehearseOnEarliestBranch tries old data first, if that is allowed. Only a
// branch that includes the submission can refuse a proposal.
func (s *Scheduler) rehearseOnEarliestBranch(ctx context.Context, job store.Job) (store.Update, error) {
	if s.Config.AllowsOldData && job.RehearsalCount == 0 {
		lsn, schemaVersion, now, err := s.Store.GetAuthorPosition(ctx, job.Submitter)
		if err != nil {
			return store.Update{}, err
		}
		if err := s.Store.ClearOldestRunningXID(ctx, cmp.Or(job.SeriesID, job.ProposalID)); err != nil {
			return store.Update{}, err
		}
		relaxed := job
		relaxed.MinLSN = lsn
		update, err := s.rehearseOnce(ctx, relaxed, schemaVersion, now.Add(-hostapi.MaxDataAge))
		if _, isRefusal := errors.AsType[*model.Refusal](err); !isRefusal && update.Refusal == nil && !errors.Is(err, execution.ErrSchemaChanged) && !errors.Is(err, errDataTooOld) {
			return update, err
		}
	}
	return s.rehearseOnce(ctx, job, 0, time.Time{})
}

// rehearseOnce returns the update that records a rehearsal on a new branch, or
// execution.ErrSchemaChanged if that branch precedes minSchemaVersion, or errDataTooOld if it precedes minDataTime.
func (s *Scheduler) rehearseOnce(ctx context.Context, job store.Job, minSchemaVersion int64, minDataTime time.Time) (store.Update, error) {
	startedAt := time.Now()
	file, err := parseSource(job.Source)
	if err != nil {
		return store.Update{}, err
	}
	opened, appliedIDs, err := s.openRehearsalBranch(ctx, job)
	if err != nil {
		return store.Update{}, err
	}
	s.metrics.branchSeconds.Observe(time.Since(startedAt).Seconds())
	defer func() { go s.closeBranch(context.WithoutCancel(ctx), opened) }()

	// A host measures the age from the end of its own WAL, which can lag.
	if opened.Point.Time.Before(minDataTime) {
		return store.Update{}, errDataTooOld
	}
	if file.Drift.None && len(appliedIDs) > 0 {
		return store.Update{}, newDriftNoneRefusal(job.AfterID)
	}
	session, err := execution.Connect(ctx, opened.ConnConfig, job.Role, "pgland_rehearsal")
	if err != nil {
		return store.Update{}, err
	}
	defer session.Close()
	tables, err := s.getCatalogCache(appliedIDs).Load(ctx, session.GetConnection(), job.Role, opened.Point.Timeline)
	if err != nil {
		return store.Update{}, errors.Join(err, opened.Err(ctx))
	}
	if tables.SchemaVersion < minSchemaVersion {
		return store.Update{}, execution.ErrSchemaChanged
	}
	assessor := s.newAssessor(opened, job.Role)
	closeWorker, err := connectWorkerEarly(ctx, &assessor, session)
	if err != nil {
		return store.Update{}, errors.Join(err, opened.Err(ctx))
	}
	defer closeWorker()
	announcer := rehearsalAnnouncer{Scheduler: s, job: job, opened: opened}
	defer announcer.stop()
	var connectScanSession func(context.Context) (*execution.Session, error)
	if !session.HasLoginTrigger() { // After a login's write, the view would differ from the step's result, and be rejected.
		connectScanSession = func(ctx context.Context) (*execution.Session, error) {
			return execution.Connect(ctx, opened.ConnConfig, job.Role, "pgland_scan")
		}
	}
	var views map[int]*incremental.View
	var objectOIDs []uint32
	rehearsed, err := runRehearsal(ctx, job, session, tables, file, rehearsal.Hooks{
		Inspectors: []func(*rehearsal.Rehearsal) error{func(rehearsed *rehearsal.Rehearsal) error {
			return s.assessShadow(ctx, assessor, session, rehearsed)
		}},
		ValidateEffect: s.Effects.ValidateEffect,
		Replay: func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) (err error) {
			if rehearsed.FailedCheck == nil {
				err = s.newForecast(rehearsed).Assess(ctx, rehearsed, replay)
			}
			views = replay.Views
			return err
		},
		ObserveStart: func(preliminary *footprint.Footprint) {
			objectOIDs = preliminary.SchemaObjects
			announcer.start(ctx, preliminary)
		},
		Connect:         connectScanSession,
		StartBesideFile: assessor.StartStaging,
	})
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal && len(appliedIDs) == 0 { // A table that a predecessor creates has another OID on the primary.
		return store.Update{ReadAccess: store.LoadReadAccess(ctx, session.GetConnection(), job.Role, objectOIDs)}, err
	}
	if err != nil && !isRefusal {
		err = errors.Join(err, opened.Err(ctx))
	}
	if err != nil {
		return store.Update{}, err
	}
	rehearsed.Evidence.Elapsed, rehearsed.Evidence.RunID = time.Since(startedAt), announcer.runID
	if slices.ContainsFunc(session.GetLoginTableOIDs(), func(oid uint32) bool { return slices.Contains(rehearsed.Evidence.AccessedTables, oid) }) {
		rehearsed.Evidence.Dependencies.UsesLoginTable = true
	}
	// Otherwise the views can have rows that the primary does not. Any later login on this branch can write some.
	if len(appliedIDs) == 0 && !session.HasLoginTrigger() {
		announcer.offerViews(ctx, &rehearsed.Evidence, views)
	}
	return s.buildRehearsalUpdate(ctx, job, appliedIDs, session, rehearsed, opened)
}

func (s *Scheduler) buildRehearsalUpdate(ctx context.Context, job store.Job, appliedIDs []string, session *execution.Session, rehearsed *rehearsal.Rehearsal, opened *branch.Branch) (store.Update, error) {
	update := store.Update{State: model.StateRehearsed, RehearsedTimeout: s.Config.RehearsedTimeout.Duration(), Refusal: rehearsed.FailedCheck}
	if update.Refusal == nil { // A rehearsal can itself exceed "drift max".
		update.Refusal, _ = errors.AsType[*model.Refusal](execution.CheckDrift(rehearsed.Result, rehearsed.Result, rehearsed.Program.File.Drift))
	}
	var predicted *model.Plan
	if update.Refusal == nil {
		var err error
		predicted, update.Refusal, err = s.predictJobPlan(ctx, job, session, rehearsed)
		if err != nil {
			return store.Update{}, err
		}
	}
	if predicted != nil {
		update.Strategy = predicted.Strategy
	}
	if len(appliedIDs) == 0 && (update.Refusal != nil || predicted != nil && predicted.Risk != nil) {
		update.ReadAccess = store.LoadReadAccess(ctx, session.GetConnection(), job.Role, nil)
	}
	if len(rehearsed.Effects) > 0 {
		reuses, err := retryDuringOutage(ctx, func() (map[string]store.EffectReuse, error) { return s.Store.FindEffectReuses(ctx, rehearsed.Effects) })
		if err != nil {
			return store.Update{}, err
		}
		for index, summary := range rehearsed.Result.Effects {
			rehearsed.Result.Effects[index].ReusedCount = reuses[summary.Destination].SameCount
			rehearsed.Result.Effects[index].ConflictCount = reuses[summary.Destination].ConflictCount
		}
	}
	if update.Refusal != nil && job.RehearsalCount > 0 {
		update.Result = &rehearsed.Result // The report shows only the first rehearsal.
	}
	var rowLog [][]byte
	if job.RehearsalCount == 0 {
		cipher, err := retryDuringOutage(ctx, func() (*encryption.Cipher, error) { return s.Pool.GetCipher(ctx) })
		if err != nil {
			return store.Update{}, err
		}
		rowLog = rehearsed.EncryptRowLog(cipher)
	}
	evidence, err := json.Marshal(rehearsed.Evidence)
	update.Rehearsal = &store.Rehearsal{
		Report:   model.Rehearsal{BranchPoint: opened.Point, BranchHost: opened.Host, ReadTables: rehearsed.ReadTables, Result: rehearsed.Result, Plan: predicted},
		Evidence: evidence, EvidenceFormat: rehearsal.EvidenceFormat, RowLog: rowLog, TableOIDs: map[string]uint32{},
	}
	if executed := rehearsed.Evidence.Footprint; executed != nil {
		update.Rehearsal.ObjectOIDs = executed.SchemaObjects
		update.Rehearsal.HasUnknownRelations = executed.IsOpaque || executed.SchemaObjects == nil
	}
	for _, oid := range rehearsed.Evidence.AccessedTables {
		root := rehearsed.Program.Catalog.GetRoot(oid)
		update.Rehearsal.TableOIDs[root.QualifiedName] = root.OID
	}
	update.Rehearsal.Report.AppliedProposalIDs = appliedIDs
	if job.RehearsalCount == 0 && job.SeriesID == "" && update.Refusal == nil {
		update.Rehearsal.Report.OverwriteRisks = s.listOverwriteRisks(ctx, job.Role, rehearsed, session.HasLoginTrigger())
	}
	return update, err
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
		Principal: job.Submitter, LoginRole: install.RunnerPrefix + job.Role, MinLSN: minLSN, RollsBack: job.AfterID == "",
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
