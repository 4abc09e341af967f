package scheduler

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/model"
)

func (s *rehearser) newAssessor(connConfig *pgx.ConnConfig, role string) shadow.Assessor {
	return shadow.Assessor{Config: s.Config.Shadow, Connect: func(ctx context.Context) (*execution.Session, error) {
		return execution.Connect(ctx, connConfig, role, "pgland_rehearsal")
	}}
}

// connectWorkerEarly gives assessor one worker that has logged in before the rehearsal in session, if logins
// write tables. A later login could wait for the rehearsal's row locks, or change the rows to compare.
func connectWorkerEarly(ctx context.Context, assessor *shadow.Assessor, session *execution.Session) (closeWorker func(), err error) {
	if len(session.GetLoginTableOIDs()) == 0 || !assessor.Config.IsEnabled {
		return func() {}, nil
	}
	worker, err := assessor.Connect(ctx)
	if err != nil {
		return nil, err
	}
	assessor.Config.WorkerCount = 1
	assessor.Connect = func(context.Context) (*execution.Session, error) { return worker, nil }
	return worker.Close, nil
}

// canDeferShadowAssessment reports whether assessShadow can follow the second timing of the steps, which often makes it
// unnecessary. So few writes are not compared in the rehearsal, so it does not need the rows of the first execution.
func (s *rehearser) canDeferShadowAssessment(rehearsed *rehearsal.Rehearsal) bool {
	const maxWriteCount = 100
	const minComparedDuration = time.Second
	return rehearsed.Result.CountWrites() <= maxWriteCount && s.Config.Shadow.MinDuration.Duration() >= minComparedDuration && getForcedPlan(rehearsed) == nil
}

func getForcedPlan(rehearsed *rehearsal.Rehearsal) *failpoint.ForcedPlan {
	return cmp.Or(failpoint.GetForcedPlan(), failpoint.GetTitlePlan(rehearsed.Program.File.Title))
}

// assessShadow records whether the shadow strategy fits a proposal that is too slow
// for the fence. session is still in the rehearsal's transaction.
func (s *rehearser) assessShadow(ctx context.Context, assessor shadow.Assessor, session *execution.Session, rehearsed *rehearsal.Rehearsal) (err error) {
	// Locking many rows can exceed a fence even if their SQL does not.
	lockDuration := time.Duration(len(rehearsed.Evidence.RowLocks)) * fence.RowLockDuration
	limits := s.Config.getLandingLimits()
	isNeeded := execution.SumDurations(rehearsed.Evidence.Durations) > limits.FenceTimeout || lockDuration > limits.GetStepBudget()/2
	isNeeded = isNeeded && !shadow.IsSmallChange(rehearsed)
	forced := getForcedPlan(rehearsed)
	if forced != nil {
		isNeeded = model.Strategy(forced.Strategy) == model.StrategyShadow
		assessor.MustCompare = forced.DrawBoolean("compare in the rehearsal")
	}
	if s.Config.Shadow.IsEnabled && rehearsed.FailedCheck == nil && isNeeded {
		rehearsed.Evidence.Shadow, err = assessor.Assess(ctx, session, rehearsed)
	}
	return err
}

// compareShadow implements [shadow.Options.Compare].
func (s *Scheduler) compareShadow(ctx context.Context, request landing.Request) error {
	job := store.Job{Lease: request.Lease, Role: request.Role}
	err := s.Pool.QueryRow(ctx, `SELECT submitter, pg_current_wal_flush_lsn()::text FROM pgland.proposals WHERE id = $1`, job.ProposalID).
		Scan(&job.Submitter, &job.MinLSN)
	if err != nil {
		return err
	}
	opened, err := s.openBranch(ctx, job)
	if err != nil {
		return err
	}
	defer func() { go s.closeBranch(context.WithoutCancel(ctx), opened) }()
	assessor := s.newAssessor(opened.ConnConfig, job.Role)
	session, err := assessor.Connect(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	closeWorker, err := connectWorkerEarly(ctx, &assessor, session)
	if err != nil {
		return err
	}
	defer closeWorker()
	return assessor.RehearseAndCompare(ctx, session, request.File, s.Effects.ValidateEffect)
}
