package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

var errNeedsPresentData = errors.New("the rehearsal must be repeated on a branch that includes the submission")

// rehearser does the work on an open branch. On a branch host, Options has only Config, Pool, Store, Effects and Logger.
type rehearser struct {
	Options
	clock    *landing.TransactionClock
	catalogs *rehearsal.CatalogCache
}

// rehearsalRequest is sent to a branch host as JSON.
type rehearsalRequest struct {
	Job    store.Job
	Branch branch.Handle
	// AppliedIDs lists the predecessors that were committed on the branch.
	AppliedIDs []string
	// OldData is nil if the branch includes the submission.
	OldData *oldDataLimits
	// StartedAt is the start of the attempt by the server's clock, and Elapsed the time from then until receivedAt.
	StartedAt  time.Time
	Elapsed    time.Duration
	receivedAt time.Time
}

type oldDataLimits struct {
	MinSchemaVersion int64
	MinDataTime      time.Time
}

func (r rehearsalRequest) getElapsed() time.Duration { return r.Elapsed + time.Since(r.receivedAt) }

// rehearseAndSave saves the report or the refusal of a rehearsal, without confirming it. On old data, it
// returns errNeedsPresentData instead of a refusal. idleSession is nil, or points to [hostapi.Task.IdleSession].
func (s *rehearser) rehearseAndSave(ctx context.Context, request rehearsalRequest, connConfig *pgx.ConnConfig, idleSession *hostapi.IdleSession) error {
	request.receivedAt = time.Now()
	var update store.Update
	session, err := acquireSession(ctx, connConfig, request.Job.Role, idleSession)
	if err == nil {
		defer releaseSession(ctx, session, request.Job.Role, idleSession)
		update, err = s.rehearseInSession(ctx, request, connConfig, session)
	}
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		update.Refusal = refusal
		err = nil
	}
	if request.OldData != nil && (update.Refusal != nil || errors.Is(err, execution.ErrSchemaChanged)) {
		return errNeedsPresentData
	}
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	record := newRehearsalAttempt(request.StartedAt, request.getElapsed())
	if update.Refusal != nil {
		record.Outcome = string(update.Refusal.Reason)
		update.State = ""
	}
	update.Attempts = []model.Attempt{record}
	failpoint.Inject("rehearsal_before_save")
	return s.saveUpdate(ctx, request.Job.Lease, update)
}

// rehearseInSession returns the update that records a rehearsal, or execution.ErrSchemaChanged if the branch has too old a schema.
func (s *rehearser) rehearseInSession(ctx context.Context, request rehearsalRequest, connConfig *pgx.ConnConfig, session *execution.Session) (store.Update, error) {
	job := request.Job
	appliedIDs := request.AppliedIDs
	file, err := parseSource(job.Source)
	if err != nil {
		return store.Update{}, err
	}
	if file.Drift.None && len(appliedIDs) > 0 {
		return store.Update{}, newDriftNoneRefusal(job.AfterID)
	}
	if file.Migration != nil {
		return s.rehearseMigration(ctx, request, connConfig, file)
	}
	tables, err := s.getCatalogCache(appliedIDs).Load(ctx, session.GetConnection(), job.Role, request.Branch.Response.Point.Timeline)
	if err != nil {
		return store.Update{}, err
	}
	if request.OldData != nil && tables.SchemaVersion < request.OldData.MinSchemaVersion {
		return store.Update{}, execution.ErrSchemaChanged
	}
	variables, err := newVariableInspector(ctx, job, session, file, tables)
	if err != nil {
		return store.Update{}, err
	}
	assessor := s.newAssessor(connConfig, job.Role)
	closeWorker, err := connectWorkerEarly(ctx, &assessor, session)
	if err != nil {
		return store.Update{}, err
	}
	defer closeWorker()
	announcer := rehearsalAnnouncer{rehearser: s, job: job, handle: request.Branch}
	defer announcer.stop()
	var connectScanSession func(context.Context) (*execution.Session, error)
	if !session.HasLoginTrigger() { // After a login's write, the view would differ from the step's result, and be rejected.
		connectScanSession = func(ctx context.Context) (*execution.Session, error) {
			return execution.Connect(ctx, connConfig, job.Role, "pgland_scan")
		}
	}
	var views map[int]*incremental.View
	var objectOIDs []uint32
	var isShadowDeferred bool
	rehearsed, err := runRehearsal(ctx, job, session, tables, file, rehearsal.Hooks{
		Inspectors: []func(*rehearsal.Rehearsal) error{func(rehearsed *rehearsal.Rehearsal) error {
			return variables.inspectVariables(ctx, rehearsed)
		}, func(rehearsed *rehearsal.Rehearsal) error {
			isShadowDeferred = s.canDeferShadowAssessment(rehearsed)
			if isShadowDeferred {
				return nil
			}
			return s.assessShadow(ctx, assessor, session, rehearsed)
		}},
		ValidateEffect: s.Effects.ValidateEffect,
		Replay: func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) (err error) {
			if isShadowDeferred {
				err = s.assessShadow(ctx, assessor, session, rehearsed)
			}
			if err == nil && rehearsed.FailedCheck == nil {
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
	rehearsal.SetErrorScope(ctx, session, file, tables, err)
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal && len(appliedIDs) == 0 { // A table that a predecessor creates has another OID on the primary.
		return store.Update{ReadAccess: store.LoadReadAccess(ctx, session.GetConnection(), job.Role, objectOIDs)}, err
	}
	if err != nil {
		return store.Update{}, err
	}
	rehearsed.Evidence.Elapsed, rehearsed.Evidence.RunID = request.getElapsed(), announcer.runID
	if slices.ContainsFunc(session.GetLoginTableOIDs(), func(oid uint32) bool { return slices.Contains(rehearsed.Evidence.AccessedTables, oid) }) {
		rehearsed.Evidence.Dependencies.UsesLoginTable = true
	}
	// Otherwise the views can have rows that the primary does not. Any later login on this branch can write some.
	if len(appliedIDs) == 0 && !session.HasLoginTrigger() {
		announcer.offerViews(ctx, &rehearsed.Evidence, views)
	}
	session.RecordRehearsal(rehearsed.Evidence.Dependencies)
	update, err := s.buildRehearsalUpdate(ctx, job, appliedIDs, session, rehearsed, request.Branch)
	if err == nil && variables.excludesNotifications {
		update.Rehearsal.Report.Result.MayNotify = false
	}
	return update, err
}

func (s *rehearser) buildRehearsalUpdate(ctx context.Context, job store.Job, appliedIDs []string, session *execution.Session, rehearsed *rehearsal.Rehearsal, handle branch.Handle) (store.Update, error) {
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
		Report:   model.Rehearsal{BranchPoint: handle.Response.Point, BranchHost: handle.Host, ReadTables: rehearsed.ReadTables, Result: rehearsed.Result, Plan: predicted},
		Evidence: evidence, EvidenceFormat: rehearsal.EvidenceFormat, RowLog: rowLog, TableOIDs: map[string]uint32{},
	}
	if executed := rehearsed.Evidence.Footprint; executed != nil {
		update.Rehearsal.ObjectOIDs = executed.SchemaObjects
		update.Rehearsal.HasUnknownRelations = executed.IsOpaque || executed.SchemaObjects == nil
		update.Rehearsal.Report.Result.MayNotify = executed.SendsNotifications || executed.IsOpaque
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
