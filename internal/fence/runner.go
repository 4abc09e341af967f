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

	"github.com/pgland/pgland/internal/failpoint"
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
	// WaitForDrain returns when customers have processed the backlog of the last fence.
	WaitForDrain(ctx context.Context) error
}

// Options has a Runner's dependencies.
type Options struct {
	Limits   Limits
	Database Database
	// Load may be nil.
	Load Load
	// ObserveFence, if set, is called before every fence, and its result after it.
	ObserveFence func() (finish func())
}

// Runner holds what the guarded transactions on one primary share. It is safe for
// concurrent use.
type Runner struct {
	Options
	limiter   *limiter
	watchdogs watchdogPool
	// lockOrder holds the lockOrder of the next fence.
	lockOrder atomic.Uint32
}

// NewRunner returns a Runner. The caller closes it.
func NewRunner(options Options) *Runner {
	waitForDrain := context.Cause
	if options.Load != nil {
		waitForDrain = options.Load.WaitForDrain
	}
	return &Runner{Options: options, limiter: newLimiter(options.Limits.FenceShare, waitForDrain)}
}

// Close closes the Runner's sessions. No transaction may be running.
func (r *Runner) Close() { r.watchdogs.close() }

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

// Transaction describes a guarded transaction.
type Transaction struct {
	Connection *pgx.Conn
	// Begin starts the transaction on Connection, and takes the exclusive advisory
	// lock watchKey until its end. If it is nil, Run starts a READ COMMITTED transaction.
	Begin func(ctx context.Context, watchKey int64) error
	// UpdatesRows is true if the body can update customers' rows. Begin must then
	// call pgland.begin_execution.
	UpdatesRows bool
	// LockWait is added to the time that the transaction may wait for one lock while
	// no customer waits for it.
	LockWait time.Duration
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
		runner: r, connection: transaction.Connection, watchdog: watchdog, updatesRows: transaction.UpdatesRows,
		watchKey: 1 + rand.Int64N(math.MaxInt64), timeout: r.GetTimeout(), activity: "beginning the transaction",
	}
	guardedContext, abort := context.WithCancel(ctx)
	defer abort()
	pid := guard.connection.PgConn().PID()
	limits := watchdogLimits{wait: guard.timeout, lock: guard.timeout + transaction.LockWait, transaction: r.Limits.TransactionTimeout}
	reports := watchdog.start(guardedContext, pid, guard.watchKey, limits, abort)
	startedAt, err := guard.begin(ctx, transaction)
	if err == nil {
		err = watchdog.waitUntilStarted(reports)
	}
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
	err = body(guardedContext, guard)
	guard.rollBack(ctx)
	// The session must not be used again while the watchdog can still signal it.
	return guard.applyReport(err, <-reports)
}

// applyReport returns the error of a transaction whose body returned err.
func (g *Guard) applyReport(err error, report watchdogReport) error {
	if report.hasTerminated || report.err != nil {
		closeConnection(g.connection)
	}
	if report.cause != "" {
		g.chargeInterrupt(g.watchdog.resetInterrupt())
	}
	// The message with which transaction_timeout ends an idle session can be lost.
	if report.cause == "" && g.hasStartedFence && errors.Is(err, pgconn.ErrConnClosed) {
		report.cause = "the fence's deadline passed"
	}
	err = classifyError(err, report.cause, g.activity)
	fenceError, isFenceError := errors.AsType[*Error](err)
	if isFenceError {
		fenceError.BlockerPID = report.blockerPID
		fenceError.CanRetry = false
	} else if err != nil && report.err != nil {
		return errors.Join(err, report.err)
	}
	return err
}

// RunStatement executes and commits sql as an exclusive fence of one round trip,
// within the budget. activity describes sql for error messages.
func (r *Runner) RunStatement(ctx context.Context, connection *pgx.Conn, activity, sql string, arguments ...any) error {
	finish, err := r.WaitForBudget(ctx)
	if err != nil {
		return err
	}
	defer finish()
	return r.Run(ctx, Transaction{Connection: connection}, func(ctx context.Context, guard *Guard) error {
		guard.SetActivity(activity)
		batch := &pgx.Batch{}
		err := guard.StartFence(ctx, batch, Fence{IsExclusive: true, IsCharged: true})
		if err != nil {
			return err
		}
		batch.Queue(sql, arguments...)
		guard.QueueCommit(batch)
		return connection.SendBatch(ctx, batch).Close()
	})
}

func closeConnection(connection *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = connection.Close(ctx) // The socket is closed even if this fails.
}
