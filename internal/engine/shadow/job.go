package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

// ApplicationName identifies staging sessions in pg_stat_activity.
const ApplicationName = "pgland_shadow"

const (
	// A landing that has another plan waits for quickLockTimeout before it stages, and then for
	// quickSnapshotTimeout. Both outlast reports of a few seconds, also on a standby.
	quickLockTimeout     = 6 * time.Second
	quickSnapshotTimeout = 15 * time.Second
	// maxBlockerPollInterval is short enough to find the gaps between such reports.
	maxBlockerPollInterval = 100 * time.Millisecond
)

// job is one attempt to stage a proposal, from its first object to its swap.
type job struct {
	*plan
	stager  *Stager
	request landing.Request
	// reportProgress receives a sentence for the proposal's record.
	reportProgress func(string)
	// rangeConflictCount counts the landing's earlier jobs whose sequence range customers reached.
	rangeConflictCount int
	// followsOutage is true if the job replaces one that a change of leader has probably ended.
	followsOutage bool

	id     int64
	secret string
	// control is a service session, and workers are runner sessions with workspaces.
	control *pgx.Conn
	workers []*execution.Session
	// workerFailure is the first error that has closed a worker's connection. In a batch, pgx can report only pgconn.ErrConnClosed.
	workerFailure atomic.Pointer[pgconn.PgError]
	// connectWorker returns a further session, which can be non-nil beside an error.
	connectWorker func(context.Context) (*execution.Session, error)
	scripts       []*script
	// inPlaceScripts run in the landing's session. Its early inserts have read in insertedSnapshot.
	inPlaceScripts   []inPlaceScript
	insertedSnapshot string
	violationCount   int
	progress         progress
	// obsoleteLogEndID is nil unless a checkpoint has made the log entries before that transaction obsolete.
	obsoleteLogEndID   atomic.Pointer[string]
	deadlineExtendedAt time.Time
	// clock began at plan.now. It stays open only if needsClock is true.
	clock        *clockTransaction
	needsClock   bool
	hasLostClock bool
	// polledTables get staged times in place, and can have a consumer that polls by time.
	polledTables []*table
	// hasStagedRange is true once this start has committed a range.
	hasStagedRange atomic.Bool
	// findings is nil unless the job is a comparison on a branch. Its id is then 0.
	findings *findings
	// deferredKeyCount is not 0 if batches have deferred keys since the last round began.
	deferredKeyCount atomic.Int64
	// dependencies has the objects on which the plan depends, and their version before it was made.
	dependencies   execution.Dependencies
	hasAlternative bool
	// blockedDuration and areSessionsNeeded are those of the Landing.
	blockedDuration   *time.Duration
	areSessionsNeeded func() bool
	// undefinedSettings are the custom settings that the plan reads, and that did not exist when it was made.
	undefinedSettings []string
	// settingValues are the planning session's values of the settings that the plan reads.
	settingValues string
	// hasLoginTrigger is true if an event trigger on login can have made them.
	hasLoginTrigger bool
	// startComparison is called if the rehearsal has not compared this plan.
	startComparison func()
	// needsAllLeaves is true if a target can get rows in other partitions than in the rehearsal.
	needsAllLeaves bool
	tally          *tally
	// repairedSnapshot sees only transactions whose changes are in the shadow tables.
	repairedSnapshot string
	rowCounts        rowCounts
	markers          markerState
	mirror           mirror
	lockQueue        fence.LockQueue
	stopHotRowSearch func()
	stopSampling     func()
	lockOrder        lockOrder
	roundTimes       roundTimes
	keptWorkspaces   keptWorkspaces
	space            *primaryload.SpaceWatcher
	nodes            nodeList
	yields           yieldCounts
	// lacksHeadroom is true once waitForHeadroom has refused the proposal.
	lacksHeadroom bool
	// overload is nil until the job has an id.
	overload          *primaryload.OverloadDetector
	hasOverloaded     atomic.Bool
	stopOverloadWatch func()
	stopStaging       context.CancelCauseFunc
	// limiter paces large repairs.
	limiter pacer
	// hasPassedBarrier is true if every snapshot sees the barrier's last row.
	hasPassedBarrier bool
	// barrierTransactionID, unless it is empty, is not older than that row.
	barrierTransactionID string
	// snapshotWait is the longest time that waitForSnapshots took.
	snapshotWait time.Duration
	stallPolicy  stallPolicy
	// stalledDuration is the time of the stalls under stallPolicyReturn that no caller has taken.
	stalledDuration time.Duration
}

// stage creates the job's objects and stages every row. The caller closes j in any case.
func (j *job) stage(ctx context.Context) error {
	j.reportProgress("preparing shadow tables")
	j.stopHotRowSearch = func() {}
	defer func() { j.stopHotRowSearch() }()
	if err := j.connect(ctx); err != nil {
		return err
	}
	if err := j.startSpaceMonitor(ctx); err != nil {
		return err
	}
	j.nodes = j.stager.listNodes()
	stopSampling, err := j.stager.startCommitSampling(ctx)
	if err != nil {
		return err
	}
	j.stopSampling = stopSampling
	// Customers who are behind have long transactions, so that cause comes first.
	if !j.progress.isAdopted() {
		err = j.waitForHeadroom(ctx, func(context.Context) (string, error) { return j.stager.Load.FindHeadroomShortage(), nil })
	}
	// After a failover, the copy continues while the former primary is down.
	if err == nil && !j.progress.isLongCopy {
		err = j.waitUntilSwappable(ctx)
	}
	// An adopted job has its triggers already, and only its overload watch can remove them.
	if err == nil && !j.progress.isAdopted() {
		err = j.waitForHeadroom(ctx, j.stager.Load.NewHeadroomTrials(j.blockWriters).FindShortage)
	}
	if err != nil {
		return err
	}
	j.tally = newTally(j.plan)
	if j.expected.storesRows {
		j.tally.rows = j.newRowLog()
	}
	setUp := j.createObjects
	if j.progress.isAdopted() {
		j.startOverloadWatch()
		setUp = j.restoreTally
	}
	if err := setUp(ctx); err != nil {
		return err
	}
	failpoint.Inject("shadow_after_setup")
	var group panics.Group
	group.SetLimit(maxStartingWorkers)
	for _, worker := range j.workers {
		group.Go(func() error {
			return cmp.Or(j.waitForCatchUp(ctx), j.prepareStatements(ctx, worker.GetConnection(), true))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := j.fillCopies(ctx); err != nil {
		return err
	}
	j.stopHotRowSearch()
	return j.chooseMirror(ctx)
}

// fillCopies does all the bulk work, under the throttle.
func (j *job) fillCopies(ctx context.Context) error {
	err := j.stager.copySlots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer j.stager.copySlots.Release(1)
	limiter := j.startThrottle(ctx)
	j.limiter = limiter
	defer func() { limiter.stop(); j.limiter = fullSpeed{} }()
	if j.progress.isLongCopy {
		err = j.fillLongCopies(ctx, limiter)
	} else {
		err = j.fillShortCopies(ctx, limiter)
	}
	if err != nil {
		return err
	}
	failpoint.Inject("shadow_after_staging")
	limiter.setPhase("repairing the rows that changed meanwhile")
	return j.limitBacklog(ctx)
}

// fillShortCopies stages the ranges, builds the indexes and counts the rows.
func (j *job) fillShortCopies(ctx context.Context, limiter *throttle) error {
	isStaged := make(chan struct{})
	group, groupContext := panics.NewGroup(ctx)
	group.Go(func() error { return j.vacuumUntil(groupContext, j.control, isStaged) })
	group.Go(func() error {
		if err := j.stageRanges(groupContext, limiter); err != nil {
			return err
		}
		close(isStaged)
		j.tally.sortCounters()
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := j.buildIndexes(ctx, limiter); err != nil {
		return err
	}
	return j.countRows(ctx)
}

// connect opens the sessions, and makes the plan for the primary's schema.
func (j *job) connect(ctx context.Context) (err error) {
	if j.control, err = j.stager.openControl(ctx); err != nil {
		return err
	}
	config, err := j.stager.Pool.GetConnConfig()
	if err != nil {
		return err
	}
	config.User = install.RunnerPrefix + j.request.Role
	keepsConnection := config.OnPgError
	config.OnPgError = func(connection *pgconn.PgConn, failure *pgconn.PgError) bool {
		isKept := keepsConnection(connection, failure)
		if !isKept {
			j.workerFailure.CompareAndSwap(nil, failure)
		}
		return isKept
	}
	var customSettingNames []string
	err = j.control.QueryRow(ctx, listCustomSettingsSQL).Scan(&customSettingNames)
	if err != nil {
		return err
	}
	connect := func(ctx context.Context) (*execution.Session, error) {
		worker, err := execution.Connect(ctx, config, j.request.Role, ApplicationName)
		if err != nil {
			return nil, err
		}
		err = j.pinSettings(ctx, worker, customSettingNames)
		if err == nil && j.plan != nil {
			err = j.verifyLoginSettings(ctx, worker)
		}
		return worker, err // The caller stores worker, which close then ends.
	}
	j.connectWorker = connect
	j.workers = make([]*execution.Session, j.stager.Config.WorkerCount)
	if j.workers[0], err = connect(ctx); err != nil {
		return err
	}
	if err := j.adoptJob(ctx); err != nil {
		return err
	}
	if err := j.buildPlan(ctx, j.workers[0]); err != nil {
		return err
	}
	// A setting that the plan reads can exist although no configuration file names it.
	customSettingNames = addDistinct(customSettingNames, j.routines.ListSettingNames()...)
	if err := j.pinSettings(ctx, j.workers[0], customSettingNames); err != nil {
		return err
	}
	if j.stager.adjustLimits != nil {
		j.stager.adjustLimits(&j.limits)
	}
	return j.openWorkers(ctx, connect)
}

// openWorkers connects the workers that are still nil, and creates every workspace.
func (j *job) openWorkers(ctx context.Context, connect func(context.Context) (*execution.Session, error)) error {
	// A small table is not worth more sessions.
	j.workers = j.workers[:min(int64(len(j.workers)), 1+j.countCopiedRows()/j.limits.rowsPerWorker)]
	var group panics.Group
	group.SetLimit(maxStartingWorkers)
	for index := range j.workers {
		group.Go(func() (err error) {
			if j.workers[index] == nil {
				if j.workers[index], err = connect(ctx); err != nil {
					return err
				}
			}
			return j.setUpWorker(ctx, j.workers[index].GetConnection(), "DELETE ROWS")
		})
	}
	return group.Wait()
}

// setUpWorker gives a new session its settings and a workspace, whose ON COMMIT action is onCommit.
func (j *job) setUpWorker(ctx context.Context, connection *pgx.Conn, onCommit string) error {
	sql := setBuffersSQL + `; SET transaction_timeout = '30s'; SELECT pgland_shadow.compress_wal('lz4')`
	if !j.routines.MayCatchLockTimeout() {
		sql += `; SET lock_timeout = '500ms'`
	}
	_, err := connection.Exec(ctx, sql)
	if err != nil {
		return err
	}
	return j.createWorkspace(ctx, connection, onCommit)
}

// waitForBlockers calls try until it names no blocker, or refuses the proposal. It waits
// for at most quickTimeout if j.hasAlternative.
func (j *job) waitForBlockers(ctx context.Context, delay, quickTimeout time.Duration, try func() (blocker string, err error)) error {
	return j.continueWait(ctx, 0, delay, quickTimeout, try)
}

// continueWait is waitForBlockers after earlierDuration of its timeout has passed.
func (j *job) continueWait(ctx context.Context, earlierDuration, delay, quickTimeout time.Duration, try func() (blocker string, err error)) error {
	timeout := j.stager.Config.SnapshotTimeout.Duration()
	// A long copy that has begun is worth the whole wait.
	if j.hasAlternative && (!j.progress.isLongCopy || j.rowCounts.snapshot == "") {
		timeout = min(timeout, quickTimeout)
	}
	startedAt := time.Now()
	for reportedAt := startedAt; ; {
		blocker, err := try()
		if err != nil || blocker == "" {
			return err
		}
		if earlierDuration+time.Since(startedAt) > timeout {
			return &model.Refusal{
				Reason: model.ReasonContention, Message: fmt.Sprintf("the shadow landing waited for %s, because %s", timeout, blocker),
				Hint: "Submit it again when no dump, long query or long transaction is running, and the primary has spare capacity.",
			}
		}
		if time.Since(reportedAt) > progressInterval {
			reportedAt = time.Now()
			j.reportProgress("waiting: " + blocker)
		}
		if err := clock.Sleep(ctx, max(delay, min(time.Since(startedAt)/20, maxBlockerPollInterval))); err != nil {
			return err
		}
	}
}

// classifyError returns a *model.Refusal, store.ErrLeaseLost, or else a *restartError.
func (j *job) classifyError(ctx context.Context, err error) error {
	databaseError, _ := errors.AsType[*pgconn.PgError](err)
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	_, isRestart := errors.AsType[*restartError](err)
	switch code := sqlstate.GetCode(err); {
	case isRefusal && refusal.SQLState != "" && j.id != 0:
		// A schema change can make valid SQL fail.
		if _, verifyError := j.stager.Pool.Exec(ctx, verifyJobSQL, j.id, j.secret); verifyError != nil {
			return &restartError{cause: verifyError.Error()}
		}
		return err
	case isRefusal || isRestart:
		return err
	case code == sqlstate.LeaseLost:
		return store.ErrLeaseLost
	case code == sqlstate.Unsupported:
		return &model.Refusal{Reason: model.ReasonUnsupported, Message: databaseError.Message, Hint: databaseError.Hint}
	case code == pgerrcode.DiskFull:
		return &model.Refusal{Reason: model.ReasonUnsupported, Message: "the shadow tables filled the disk", Hint: "Free disk space, or lower shadow.max_copy_gigabytes."}
	case code == pgerrcode.UniqueViolation && j.plan != nil && (j.resolvesConflicts || slices.ContainsFunc(j.tables, (*table).hasDeferrableIndex)):
		return newDeclination("two of its rows conflict: %s", databaseError.Detail)
	case code == pgerrcode.NotNullViolation || code == pgerrcode.CheckViolation || (code == pgerrcode.UniqueViolation && j.plan != nil && j.canConflict()):
		return &model.Refusal{
			Reason: model.ReasonSQLError, SQLState: code, Hint: "Correct the SQL and submit it again.",
			Message: "the change failed: a staged row violates a constraint: " + databaseError.Detail,
		}
	}
	return &restartError{cause: j.describeFailure(err), isInterruption: j.hasLostSession(ctx) && (databaseError == nil || databaseError.SeverityUnlocalized == "FATAL")}
}

// describeFailure returns the text of err. For pgconn.ErrConnClosed, it prefers that of j.workerFailure.
func (j *job) describeFailure(err error) string {
	failure := j.workerFailure.Load()
	if failure != nil && errors.Is(err, pgconn.ErrConnClosed) {
		return failure.Error()
	}
	return err.Error()
}

// hasLostSession also asks the database, because an idle session has not noticed a failover.
func (j *job) hasLostSession(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	return j.control == nil || j.control.Ping(ctx) != nil ||
		slices.ContainsFunc(j.workers, func(worker *execution.Session) bool { return worker != nil && worker.GetConnection().IsClosed() })
}

// isResumable is false if progress_J lacks a part of the job's state: a mirror's writes, or the rows for undo.
// It is also false if the staged rows need a new time, and cannot get one.
func (j *job) isResumable() bool {
	return !j.mirror.isNeeded && j.canRestoreRows() && (!j.hasLostClock || j.progress.survivesLostClock)
}

// close ends the job's sessions, and leaves its objects to the cleanup. The proposal's next start can
// adopt those of a resumable job if isInterrupted is true, ctx has ended or the lease is lost.
func (j *job) close(ctx context.Context, isInterrupted bool) {
	canResume := (isInterrupted || ctx.Err() != nil) && j.isResumable()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	if j.closeWorkers(); j.space != nil {
		j.space.Stop()
	}
	if j.stopSampling != nil {
		j.stopSampling()
	}
	if j.overload != nil {
		j.stopOverloadWatch()
	}
	j.nodes.close()
	j.lockQueue.Close()
	if j.control != nil {
		_ = j.control.Close(ctx) // The socket is closed even if this fails.
	}
	if j.id != 0 && !canResume {
		j.abandon(ctx)
	}
}

// abandon keeps the job from swapping, and has the cleanup remove it. It does nothing after a swap.
func (j *job) abandon(ctx context.Context) {
	// If this fails, the end of the lease has the same effect.
	_, _ = j.stager.Pool.Exec(ctx, `SELECT pgland_shadow.abandon_job($1), set_config('synchronous_commit', 'off', true)
			FROM pgland.proposals WHERE id = $2 AND lease_token = $3`, j.id, j.request.Lease.ProposalID, j.request.Lease.Token)
	j.stager.wakeCleanup()
}

func (j *job) closeWorkers() {
	for _, worker := range j.workers {
		if worker != nil {
			worker.Close()
		}
	}
}
