package fence

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	// rollbackTimeout bounds the cleanup of a transaction whose context has ended.
	rollbackTimeout = 2 * time.Second
	// relaxedFenceFactor multiplies the deadline of a relaxed fence.
	relaxedFenceFactor = 20
)

// Guard is the interface of one guarded transaction. It is not safe for concurrent use.
type Guard struct {
	runner     *Runner
	connection *pgx.Conn
	watchdog   *watchdog
	watchKey   int64
	// timeout bounds a customer's wait.
	timeout time.Duration
	// activity says what the transaction is doing, for an error message.
	activity string
	// firstLocking is the query after which locks can be held. It is nil while none is.
	firstLocking *pgx.QueuedQuery
	// fence is nil outside a fence.
	fence           *openFence
	hasStartedFence bool
	// hasTries is true from the first call of Try on.
	hasTries bool
	// needsBudget is true if the last try or fence was charged.
	needsBudget bool
}

// Fence describes the last part of a transaction, which has a deadline.
type Fence struct {
	// IsExclusive keeps the fence from overlapping another. A fence that closes the gate
	// or locks a table sets it.
	IsExclusive bool
	// IsCharged counts the fence against Limits.FenceShare. See [IsBusy].
	IsCharged bool
	// IsRelaxed lets the fence last 20 times as long, while no customer waits for it.
	IsRelaxed bool
	// ExpectedDuration is as in [Guard.BeginLocking].
	ExpectedDuration time.Duration
}

type openFence struct {
	turn              *fenceTurn
	finishObservation func()
	timeout           time.Duration
	isExclusive       bool
	// startedAt is on the database's clock.
	startedAt time.Time
	// blockingSince is a later time if no customer can have waited for the fence before it, and otherwise zero.
	blockingSince time.Time
}

func (f *openFence) getChargeStart() time.Time { return cmp.Or(f.blockingSince, f.startedAt) }

// begin starts the transaction, and takes the lock that the watchdog waits for.
func (g *Guard) begin(ctx context.Context, transaction Transaction) error {
	if transaction.Begin != nil {
		return transaction.Begin(ctx, g.watchKey)
	}
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	batch.Queue(`SELECT pg_catalog.pg_advisory_xact_lock($1::pg_catalog.int8)`, g.watchKey)
	return g.connection.SendBatch(ctx, batch).Close()
}

// SetActivity names what the transaction is doing, for error messages.
func (g *Guard) SetActivity(activity string) { g.activity = activity }

// QueueActivity names what the transaction does from this point of batch on.
func (g *Guard) QueueActivity(batch *pgx.Batch, activity string) {
	batch.Queue(`SELECT`).Query(func(pgx.Rows) error {
		g.activity = activity
		return nil
	})
}

// BeginLocking must precede the first lock on customers' rows or tables outside a
// fence, in the transaction and in each try. The caller sends batch at once.
// expectedDuration is the time from here to the commit, or 0 if that is unknown. If a
// customer waits and the rest of that time exceeds its limit, the watchdog interrupts
// without waiting for the limit.
func (g *Guard) BeginLocking(ctx context.Context, batch *pgx.Batch, expectedDuration time.Duration) error {
	if g.firstLocking == nil {
		err := g.runner.waitBeforeLocking(ctx)
		if err != nil {
			return err
		}
	}
	query := batch.Queue(`SELECT pgland.begin_locking($1::pg_catalog.text::pg_catalog.interval, $2::pg_catalog.int4)`,
		g.watchdog.deadlockTimeout, expectedDuration.Milliseconds())
	g.firstLocking = cmp.Or(g.firstLocking, query)
	return nil
}

// StartFence waits for the fence's turn, and queues the start of its deadline. The
// caller sends batch at once. The fence lasts until the transaction or the try ends.
func (g *Guard) StartFence(ctx context.Context, batch *pgx.Batch, fence Fence) error {
	turnContext, cancel := g.WithInterrupt(ctx)
	defer cancel()
	turn, err := g.runner.limiter.enter(turnContext, fence.IsExclusive, fence.IsCharged)
	if err != nil {
		return err
	}
	current := &openFence{turn: turn, finishObservation: func() {}, timeout: g.timeout, isExclusive: fence.IsExclusive}
	if fence.IsRelaxed {
		current.timeout *= relaxedFenceFactor
	}
	if g.runner.ObserveFence != nil {
		current.finishObservation = g.runner.ObserveFence(fence)
	}
	g.fence = current
	g.hasStartedFence = true
	err = g.BeginLocking(ctx, batch, fence.ExpectedDuration)
	if err != nil {
		return err
	}
	batch.Queue(`SELECT pg_catalog.to_json(pgland.start_fence($1))`, current.timeout.Milliseconds()).
		QueryRow(func(row pgx.Row) error { return row.Scan(&current.startedAt) })
	return nil
}

// GetFenceStart returns the database's time at which the current fence started. The
// batch of StartFence must have been sent.
func (g *Guard) GetFenceStart() time.Time { return g.fence.startedAt }

// GetFenceTimeout returns the deadline of the current fence.
func (g *Guard) GetFenceTimeout() time.Duration { return g.fence.timeout }

// WithInterrupt returns a context that also ends when the watchdog interrupts. Use it
// for every wait outside the database while locks are held. Do not use it for a query
// on the transaction's connection, which pgx closes when a query's context ends.
func (g *Guard) WithInterrupt(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(g.watchdog.getInterruptContext(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// QueueCommitStart precedes the last statements of a fence, if those take about as long as the time between
// the watchdog's interrupt and its termination of the session. From here on, only that termination ends the fence.
func (g *Guard) QueueCommitStart(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.finish_fence($1)`, g.watchKey)
}

// QueueCommit ends the current fence with an asynchronous commit, which fails if the
// watchdog has interrupted the work.
func (g *Guard) QueueCommit(batch *pgx.Batch) {
	current := g.fence
	batch.Queue(`SELECT pg_catalog.to_json(pgland.finish_fence($1))`, g.watchKey).QueryRow(func(row pgx.Row) error {
		var endedAt time.Time
		err := row.Scan(&endedAt)
		current.turn.measuredDuration = endedAt.Sub(current.getChargeStart())
		return err
	})
	batch.Queue(`COMMIT`)
}

// endFence is called once the locks of the current fence, if any, are released.
func (g *Guard) endFence() {
	if g.fence == nil {
		return
	}
	g.fence.finishObservation()
	g.fence.turn.leave()
	g.needsBudget = g.fence.turn.isCharged
	g.fence = nil
}

func (g *Guard) isInTransaction() bool {
	return !g.connection.IsClosed() && g.connection.PgConn().TxStatus() != 'I'
}

// rollBack ends the transaction if it is open, and closes the connection if that fails.
func (g *Guard) rollBack(ctx context.Context) {
	defer g.endFence()
	if !g.isInTransaction() {
		return
	}
	err := repeatWhileCancelled(ctx, func(ctx context.Context) error {
		_, err := g.connection.Exec(ctx, `ROLLBACK`)
		return err
	})
	if err != nil {
		closeConnection(g.connection)
	}
}

// repeatWhileCancelled calls cleanUp, also if ctx has ended, until no cancellation by
// the watchdog fails it.
func repeatWhileCancelled(ctx context.Context, cleanUp func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer cancel()
	for {
		err := cleanUp(ctx)
		if sqlstate.GetCode(err) != pgerrcode.QueryCanceled {
			return err
		}
	}
}
