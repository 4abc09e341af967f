package fence

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
)

// DefaultTimeout leaves a backend with real-time priority time to release its locks, and a
// customer time to wake up, before that has waited 50 ms.
const DefaultTimeout = 36 * time.Millisecond

// Limits bounds what guarded transactions cost customers.
type Limits struct {
	// FenceTimeout bounds a fence: waiting for its locks and holding them.
	FenceTimeout time.Duration
	// FenceShare is the greatest share of time that fences may take.
	FenceShare float64
	// TransactionTimeout bounds a whole transaction.
	TransactionTimeout time.Duration
}

// GetStepBudget returns the time that fenced steps may take. The rest of the
// fence is for lock waits, a round trip and the commit.
func (l Limits) GetStepBudget() time.Duration { return l.FenceTimeout / 3 }

// Database is the primary, with a login that may signal the guarded sessions. It is
// safe for concurrent use.
type Database interface {
	GetConnConfig() (*pgx.ConnConfig, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// Load adapts fences to the state of the primary.
type Load interface {
	// ShortenTimeout returns timeout less the time that a backend may wait for a CPU.
	ShortenTimeout(timeout time.Duration) time.Duration
	// FindDeferralReason returns why locks could not be released in time now, or "".
	FindDeferralReason() string
	// WaitForDrain returns when customers have processed their backlog, or at deadline.
	// failureCount is the number of recent transactions that were ended to protect customers.
	WaitForDrain(ctx context.Context, failureCount int, deadline time.Time) (isDrained bool, err error)
	// HasHotRow reports whether an open transaction would slow a row for which customers queue.
	HasHotRow() bool
}

// Options has a Runner's dependencies.
type Options struct {
	Limits   Limits
	Database Database
	// Load may be nil.
	Load Load
	// ObserveFence, if set, is called before every fence, and its result after it.
	ObserveFence func(Fence) (finish func())
}

// Runner holds what the guarded transactions on one primary share. It is safe for
// concurrent use.
type Runner struct {
	Options
	limiter   *limiter
	watchdogs watchdogPool
	sessions  *sessionWatchdog
	// lockOrder holds the lockOrder of the next fence.
	lockOrder atomic.Uint32
}

// NewRunner returns a Runner. The caller closes it.
func NewRunner(options Options) *Runner {
	waitForDrain := func(ctx context.Context, _ int, _ time.Time) (bool, error) { return true, context.Cause(ctx) }
	if options.Load != nil {
		waitForDrain = options.Load.WaitForDrain
	}
	return &Runner{
		Options: options, limiter: newLimiter(options.Limits.FenceShare, waitForDrain),
		sessions: startSessionWatchdog(options.Database, options.Limits.FenceTimeout),
	}
}

// Close closes the Runner's sessions. No transaction may be running.
func (r *Runner) Close() {
	r.sessions.stop()
	r.watchdogs.close()
}

// AddWatchdog connects a watchdog for a later transaction.
func (r *Runner) AddWatchdog(ctx context.Context) error {
	watchdog, err := connectWatchdog(ctx, r.Database)
	if err == nil {
		r.watchdogs.release(watchdog)
	}
	return err
}

// GetTimeout returns the current deadline of a fence, and of a customer's wait.
func (r *Runner) GetTimeout() time.Duration {
	if failpoint.IsEnabled("defect_no_deadline") {
		return time.Hour
	}
	if r.Load == nil {
		return r.Limits.FenceTimeout
	}
	return r.Load.ShortenTimeout(r.Limits.FenceTimeout)
}

// GetWaitLimit returns how long a customer may wait before the watchdog interrupts.
func (r *Runner) GetWaitLimit() time.Duration { return getInterruptTime(r.GetTimeout()) }

func getInterruptTime(timeout time.Duration) time.Duration { return timeout * 5 / 6 }

// WaitForBudget returns when fences are within their share of time. It precedes a
// transaction with a charged fence. The caller calls finish after that fence.
func (r *Runner) WaitForBudget(ctx context.Context) (finish func(), err error) {
	return r.limiter.waitForBudget(ctx)
}

// HasHotRow is that of [Load].
func (r *Runner) HasHotRow() bool { return r.Load != nil && r.Load.HasHotRow() }

// waitBeforeLocking precedes the first lock of a transaction or a try.
func (r *Runner) waitBeforeLocking(ctx context.Context) error {
	err := r.limiter.waitBeforeLocking(ctx)
	if err != nil || r.Load == nil {
		return err
	}
	reason := r.Load.FindDeferralReason()
	if reason != "" {
		return &Error{Kind: KindDeferred, Detail: reason}
	}
	return nil
}

// Transaction describes a guarded transaction.
type Transaction struct {
	Connection *pgx.Conn
	// Begin starts the transaction on Connection, and takes the exclusive advisory
	// lock watchKey until its end. If it is nil, Run starts a READ COMMITTED transaction.
	Begin func(ctx context.Context, watchKey int64) error
	// LockWait is added to the time that the transaction may wait for one lock while
	// no customer waits for it.
	LockWait time.Duration
	// IsInterruptFatal makes the watchdog terminate the session instead of cancelling its statement. Either message quotes
	// the nested statements, and so can fill the socket of a paused server. A signal ends that write only for a termination.
	IsInterruptFatal bool
}

// Run calls body inside a guarded transaction, and rolls back unless body has
// committed. It returns an *Error if the transaction was ended to protect customers.
// The connection can be closed afterwards, also after a commit.
func (r *Runner) Run(ctx context.Context, transaction Transaction, body func(context.Context, *Guard) error) error {
	if transaction.Connection.IsClosed() {
		return &Error{Kind: KindTimeout, Detail: "the watchdog ended the session after its previous transaction"}
	}
	watchdog, err := r.watchdogs.acquire(ctx, r.Database)
	if err != nil {
		return err
	}
	defer r.watchdogs.release(watchdog)
	guard := &Guard{
		runner: r, connection: transaction.Connection, watchdog: watchdog,
		watchKey: 1 + rand.Int64N(math.MaxInt64), timeout: r.GetTimeout(), activity: "beginning the transaction",
	}
	guardedContext, abort := context.WithCancel(ctx)
	defer abort()
	pid := guard.connection.PgConn().PID()
	limits := watchdogLimits{
		wait: guard.timeout, lock: guard.timeout + transaction.LockWait, transaction: r.Limits.TransactionTimeout, isInterruptFatal: transaction.IsInterruptFatal,
	}
	err = guard.begin(ctx, transaction)
	if err != nil {
		closeConnection(guard.connection)
		return err
	}
	reports := watchdog.start(guardedContext, pid, guard.watchKey, limits, abort)
	startedAt, err := watchdog.waitUntilStarted(reports)
	if err != nil {
		abort()
		closeConnection(guard.connection)
		<-reports
		return err
	}
	go func() {
		if (clockGuard{r.Database, pid, guard.watchKey}).run(guardedContext, startedAt) {
			abort()
		}
	}()
	err = panics.Call(func() error { return body(guardedContext, guard) })
	guard.rollBack(ctx)
	// The session must not be used again while the watchdog can still signal it.
	report := <-reports
	if report.err != nil && ctx.Err() == nil {
		report.err = errors.Join(report.err, r.terminateTransaction(ctx, pid, guard.watchKey))
	}
	defer panics.Resume(err)
	return guard.applyReport(err, report)
}

// terminateTransaction ends the session pid if it still holds watchKey. Its code can catch a cancellation.
func (r *Runner) terminateTransaction(ctx context.Context, pid uint32, watchKey int64) error {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
	return r.Database.QueryRow(ctx, `SELECT CASE WHEN NOT pg_try_advisory_xact_lock_shared($1) THEN pg_terminate_backend($2) END`, watchKey, pid).Scan(nil)
}

// applyReport returns the error of a transaction whose body returned err.
func (g *Guard) applyReport(err error, report watchdogReport) error {
	if report.hasTerminated || report.err != nil {
		closeConnection(g.connection)
	}
	g.runner.limiter.recordWait(report.lastWait)
	if report.cause != "" {
		g.chargeInterrupt(g.watchdog.resetInterrupt())
	}
	// The message with which transaction_timeout ends an idle session can be lost.
	if report.cause == "" && g.hasStartedFence && errors.Is(err, pgconn.ErrConnClosed) {
		report.cause = "the fence's deadline passed"
	}
	err = classifyError(err, report.cause, g.activity)
	fenceError, isFenceError := errors.AsType[*Error](err)
	if err == nil && g.needsBudget {
		g.runner.limiter.addFailures(-1)
	}
	if isFenceError {
		g.runner.limiter.addFailures(1)
		fenceError.BlockerPID = report.blockerPID
		fenceError.CanRetry = false
	} else if err != nil && report.err != nil {
		return errors.Join(err, report.err)
	}
	return err
}

func closeConnection(connection *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = connection.Close(ctx) // The socket is closed even if this fails.
}
