package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// maxCancelledScanCount is the number of cancellations for customers' sake that refuses a step.
	maxCancelledScanCount = 3
)

var errScanCancelled = errors.New("its scan was cancelled, because customers fell behind while it held a snapshot")

// Lander lands schema steps on one primary.
type Lander struct {
	Pool   *primary.Pool
	Fences *fence.Runner
	Load   *primaryload.Monitor
	// ContentionTimeout limits the time of a step's failed attempts.
	ContentionTimeout time.Duration
	// WaitForStandbyReaders can be nil. It describes a reader for which a lock on tableOIDs would delay commits after timeout, or returns "".
	WaitForStandbyReaders func(ctx context.Context, tableOIDs []uint32, timeout time.Duration) (string, error)
}

// Request is a schema step of a stored part.
type Request struct {
	store.Lease
	Role string
	Step schemastep.Step
	// ReportProgress returns store.ErrLeaseLost if the caller may no longer work on the step. failed can be nil.
	ReportProgress func(ctx context.Context, progress string, failed *model.Attempt) error
	// IsLaterPart is [store.Job.IsLaterPart]. Such a step waits for an exhausted pool until its deadline.
	IsLaterPart bool
	// Contention is that of the step's earlier leases.
	Contention store.Contention
	// SaveContention can be nil. It follows each failed attempt.
	SaveContention func(context.Context, store.Contention)
	// YieldSession can be nil. It precedes each retry of a step without builds, and can call closeSession and wait while others use that connection.
	YieldSession func(ctx context.Context, closeSession func()) error
}

// stepWorker has the session of one request. That is kept between attempts, which its caches make shorter.
type stepWorker struct {
	Request
	lander  *Lander
	session *session
	// isCleanup is true for the removal of builds, which needs no lease and which no hold delays.
	isCleanup bool
}

// Land commits the step with its verdict, which the caller confirms. After a *model.Refusal the caller calls [Lander.CleanUp].
func (l *Lander) Land(ctx context.Context, request Request) error {
	worker := &stepWorker{Request: request, lander: l}
	return worker.repeat(ctx, request.Step.Description, worker.attemptStep)
}

// CleanUp removes what the step has built. The step must not land afterwards.
func (l *Lander) CleanUp(ctx context.Context, request Request) error {
	if len(request.Step.Builds) == 0 {
		return nil
	}
	worker := &stepWorker{Request: request, lander: l, isCleanup: true}
	return worker.repeat(ctx, "undo the attempt to "+request.Step.Description, func(ctx context.Context) error {
		return worker.newBuilder().dropBuilds(ctx, request.Step)
	})
}

func (w *stepWorker) repeat(ctx context.Context, activity string, attempt func(context.Context) error) error {
	defer w.closeSession()
	var earlier store.Contention
	if !w.isCleanup {
		earlier = w.Contention
	}
	contendedFor := earlier.ContendedDuration
	cancelledScanCount := 0
	for attemptCount := 1; ; attemptCount++ {
		err := w.prepareAttempt(ctx, activity)
		if err != nil {
			return err
		}
		startedAt := time.Now()
		err = translateError(attempt(ctx), w.Step.Line, "the step to "+activity)
		if sqlstate.GetCode(err) == sqlstate.LeaseLost {
			return store.ErrLeaseLost
		}
		_, isRefusal := errors.AsType[*model.Refusal](err)
		if err == nil || isRefusal || sqlstate.GetCode(err) == sqlstate.Held || ctx.Err() != nil || errors.Is(err, store.ErrLeaseLost) {
			return err
		}
		failed := &model.Attempt{
			Stage: model.StageLanding, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(startedAt)), Outcome: "interrupted", Detail: err.Error(),
		}
		if fenceError, isFenceError := errors.AsType[*fence.Error](err); isFenceError {
			failed.Outcome = string(fenceError.Kind)
		}
		if errors.Is(err, errScanCancelled) {
			cancelledScanCount++
		}
		if contendedFor >= w.lander.ContentionTimeout || cancelledScanCount == maxCancelledScanCount {
			return &model.Refusal{
				Reason: model.ReasonContention, Line: w.Step.Line, Message: fmt.Sprintf("%d attempts to %s failed. The last one: %v", earlier.FailedAttemptCount+attemptCount, activity, err),
				Hint: "Submit it again when the table has no long transaction, and customers write less.",
			}
		}
		delay := min(minRetryDelay*time.Duration(attemptCount), maxRetryDelay)
		// The time of a scan is no contention.
		contendedFor += min(time.Since(startedAt), maintenanceLockWait) + delay
		if w.SaveContention != nil && !w.isCleanup {
			w.SaveContention(ctx, store.Contention{ContendedDuration: contendedFor, FailedAttemptCount: earlier.FailedAttemptCount + attemptCount})
		}
		err = w.ReportProgress(ctx, fmt.Sprintf("trying again after attempt %d: %v", earlier.FailedAttemptCount+attemptCount, err), failed)
		if err == nil {
			err = clock.Sleep(ctx, delay/2+rand.N(delay))
		}
		// An unfinished build constrains customers' writes, and needs its table to itself.
		if err == nil && w.YieldSession != nil && len(w.Step.Builds) == 0 {
			err = w.YieldSession(ctx, w.closeSession)
		}
		if err != nil {
			return err
		}
	}
}

// prepareAttempt waits until the primary can take the work, and opens the session if it is closed.
func (w *stepWorker) prepareAttempt(ctx context.Context, activity string) error {
	var exhaustedDuration time.Duration
	for reported := ""; ; {
		blocker := w.lander.Load.FindWaitReason(primaryload.Work{BlocksCustomers: true, IsCleanup: w.isCleanup})
		if blocker == "" {
			break
		}
		if blocker == primaryload.ExhaustedPoolReason && !w.IsLaterPart {
			exhaustedDuration += primaryload.SampleInterval
		}
		if exhaustedDuration > w.lander.ContentionTimeout {
			return &model.Refusal{
				Reason: model.ReasonContention, Line: w.Step.Line, Hint: "Submit it again when the primary is less busy.",
				Message: fmt.Sprintf("the step to %s waited for contention_timeout (%s), because %s", activity, w.lander.ContentionTimeout, blocker),
			}
		}
		var err error
		if blocker != reported {
			reported = blocker
			err = w.ReportProgress(ctx, "waiting: "+blocker, nil)
		}
		err = errors.Join(err, clock.Sleep(ctx, primaryload.SampleInterval))
		if err != nil {
			return err
		}
	}
	if w.session != nil && !w.session.GetConnection().IsClosed() {
		return nil
	}
	return w.openSession(ctx, "running: "+activity)
}

func (w *stepWorker) openSession(ctx context.Context, progress string) error {
	config, err := w.lander.Pool.GetConnConfig()
	if err != nil {
		return err
	}
	config.User = install.RunnerPrefix + w.Role
	w.session, err = connect(ctx, config, w.Role, w.getApplicationName())
	if err == nil {
		err = w.terminateSessions(ctx, w.session.GetConnection().PgConn().PID())
	}
	if err == nil {
		err = w.ReportProgress(ctx, progress, nil)
	}
	if err == nil {
		err = translateError(w.session.execute(ctx, w.Step.Settings...), w.Step.Line, "a SET before the schema statement")
	}
	return err
}

func (w *stepWorker) getApplicationName() string { return store.SchemaSessionPrefix + w.ProposalID }

// terminateSessions returns when the step has no session but keptPID. A scan outlasts its server.
func (w *stepWorker) terminateSessions(ctx context.Context, keptPID uint32) error {
	for {
		var sessionCount int
		err := w.lander.Pool.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
			WHERE datname = current_database() AND usename = $1 AND application_name = $2 AND pid <> $3`,
			install.RunnerPrefix+w.Role, w.getApplicationName(), keptPID).Scan(&sessionCount)
		if err != nil || sessionCount == 0 {
			return err
		}
		err = clock.Sleep(ctx, minRetryDelay)
		if err != nil {
			return err
		}
	}
}

func (w *stepWorker) closeSession() {
	if w.session != nil {
		w.session.Close()
	}
}

func (w *stepWorker) newBuilder() builder {
	return builder{
		session: w.session, guardScan: w.guardScan,
		runTransaction: func(ctx context.Context, transaction schemastep.Transaction, verify func(context.Context) error) error {
			return w.runFence(ctx, transaction, false, verify)
		},
	}
}

func (w *stepWorker) attemptStep(ctx context.Context) error {
	builds := w.newBuilder()
	err := w.waitForOtherSteps(ctx)
	if err == nil {
		err = verifyDependencies(ctx, w.session, w.Step)
	}
	if err == nil && len(w.Step.Builds) > 0 {
		err = w.session.commitGuarded(ctx) // It refuses a read-only role, which a scan without the guards would not.
	}
	if err == nil {
		err = builds.completeBuilds(ctx, w.Step)
	}
	if err != nil {
		return err
	}
	if len(w.Step.Builds) > 0 {
		failpoint.Inject("schema_step_after_builds")
	}
	return w.runFence(ctx, w.Step.Commit, true, func(ctx context.Context) error {
		return cmp.Or(verifyDependencies(ctx, w.session, w.Step), builds.verifyBuilds(ctx, w.Step),
			verifyChangedObjects(ctx, w.session.GetConnection(), w.session.secret, w.ProposalID, w.Step.Changed))
	})
}

// guardScan cancels scan if customers fall behind, and then waits until they have caught up.
func (w *stepWorker) guardScan(ctx context.Context, build schemastep.Build, scan func(context.Context) error) error {
	err := w.waitForMaintenance(ctx, build.Table)
	if err != nil {
		return err
	}
	detector := w.lander.Load.NewOverloadDetector()
	scanContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		err := panics.Call(func() error { return detector.WaitForSnapshotHarm(scanContext) })
		if err == nil || panics.Find(err) != nil {
			cancel(errors.Join(errScanCancelled, err))
		}
	}()
	err = scan(scanContext)
	if err == nil || !errors.Is(context.Cause(scanContext), errScanCancelled) {
		return err
	}
	w.closeSession()
	defer panics.Resume(context.Cause(scanContext))
	return errors.Join(errScanCancelled, w.terminateSessions(ctx, 0), detector.WaitForDrain(ctx))
}
