package fence

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// WatchdogApplicationName identifies watchdog sessions in pg_stat_activity.
const WatchdogApplicationName = "pgland_watchdog"

// fullChargeWaiterCount is the number of waiting sessions from which work is charged like a closed gate.
const fullChargeWaiterCount = 6

// watchdog is a service session that runs pgland.watch_transaction beside one
// guarded transaction at a time.
type watchdog struct {
	connection *pgx.Conn
	// started receives the notice that the function sends first.
	started chan *pgconn.Notice
	// deadlockTimeout is the text of that notice. A runner's own setting differs.
	deadlockTimeout string

	mutex sync.Mutex
	// interruptContext ends when the notice of lastInterrupt arrives.
	interruptContext context.Context
	signalInterrupt  context.CancelFunc
	lastInterrupt    interrupt
}

// interrupt is a cancellation of the guarded transaction by the watchdog.
type interrupt struct {
	cause        string
	customerWait time.Duration
	waiterCount  int
}

// getCharge returns the fence time that the interrupted work has cost customers.
func (i interrupt) getCharge() time.Duration {
	return min(i.customerWait, maxCharge) * time.Duration(min(i.waiterCount, fullChargeWaiterCount)) / fullChargeWaiterCount
}

// watchdogLimits are the times after which the watchdog ends a transaction.
type watchdogLimits struct {
	// wait limits another session's wait for the transaction.
	wait time.Duration
	// lock limits the transaction's own wait for one lock.
	lock        time.Duration
	transaction time.Duration
	// isInterruptFatal is Transaction.IsInterruptFatal.
	isInterruptFatal bool
}

// watchdogReport is the result of pgland.watch_transaction.
type watchdogReport struct {
	// cause is empty unless the transaction ended after an interrupt that no try handled.
	cause         string
	hasTerminated bool
	// blockerPID is the last process for which the transaction waited, or 0.
	blockerPID int32
	// lastWait is how long a customer had been waiting when the transaction ended.
	lastWait time.Duration
	err      error
}

// getWatchdogConfig returns the settings of a session that no timer and no lost client ends.
func getWatchdogConfig(database Database, applicationName string) (*pgx.ConnConfig, error) {
	config, err := database.GetConnConfig()
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = applicationName
	for _, name := range []string{"statement_timeout", "transaction_timeout", "idle_session_timeout", "client_connection_check_interval"} {
		config.RuntimeParams[name] = "0"
	}
	return config, nil
}

func connectWatchdog(ctx context.Context, database Database) (*watchdog, error) {
	config, err := getWatchdogConfig(database, WatchdogApplicationName)
	if err != nil {
		return nil, err
	}
	w := &watchdog{}
	w.resetInterrupt()
	config.OnNotice = w.handleNotice
	w.connection, err = pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect the watchdog: %w", err)
	}
	// The first poll compiles and plans, which must not happen while a customer waits.
	_, err = w.connection.Exec(ctx, `SELECT pgland.inspect_locks(0, 0), pgland.find_due_deadlock_check('1s', '0'),
		pgland.inspect_waits(0, NULL, NULL), pgland.find_possible_deadlock_check('1s', '0', NULL, NULL)`)
	if err != nil {
		closeConnection(w.connection)
		return nil, fmt.Errorf("prepare the watchdog: %w", err)
	}
	return w, nil
}

// handleNotice takes the notice of an interrupt, whose detail is the customer's wait and
// whose hint is the number of waiters, or that of the start, whose hint is the clock in microseconds.
func (w *watchdog) handleNotice(_ *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized != "INFO" {
		return
	}
	if notice.Detail == "" {
		select {
		case w.started <- notice:
		default: // A login trigger can send notices too.
		}
		return
	}
	customerWait, _ := time.ParseDuration(notice.Detail) // The function formats valid values.
	waiterCount, _ := strconv.Atoi(notice.Hint)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastInterrupt = interrupt{cause: notice.Message, customerWait: customerWait, waiterCount: waiterCount}
	w.signalInterrupt()
}

func (w *watchdog) getInterruptContext() context.Context {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.interruptContext
}

// resetInterrupt returns the last interrupt, and prepares for the next.
func (w *watchdog) resetInterrupt() interrupt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.interruptContext, w.signalInterrupt = context.WithCancel(context.Background())
	return w.lastInterrupt
}

// takeInterrupt waits for the notice of an interrupt that the database has reported. If the interrupt
// came just after the previous try's end_try, that try has taken the notice, and no other follows.
func (w *watchdog) takeInterrupt(ctx context.Context) (interrupt, error) {
	select {
	case <-w.getInterruptContext().Done():
		return w.resetInterrupt(), nil
	case <-time.After(rollbackTimeout):
		return w.resetInterrupt(), nil
	case <-ctx.Done():
		return interrupt{}, ctx.Err()
	}
}

// start calls the watchdog for the transaction that holds watchKey.
// Its report arrives when that ends. If the watchdog's own session fails, abort
// is called.
func (w *watchdog) start(ctx context.Context, guardedPID uint32, watchKey int64, limits watchdogLimits, abort func()) <-chan watchdogReport {
	w.resetInterrupt()
	w.started = make(chan *pgconn.Notice, 1)
	finished := make(chan watchdogReport, 1)
	go func() {
		var report watchdogReport
		report.err = w.connection.QueryRow(ctx, `
			SELECT coalesce(cause, ''), has_terminated, coalesce(blocker_pid, 0), coalesce(last_wait, '0')
			FROM pgland.watch_transaction($1, $2, $3, $4, $5, $6, $7)`,
			guardedPID, watchKey, getInterruptTime(limits.wait), limits.wait, limits.lock, limits.transaction, limits.isInterruptFatal,
		).Scan(&report.cause, &report.hasTerminated, &report.blockerPID, &report.lastWait)
		if report.err != nil {
			abort()
		}
		finished <- report
		close(finished)
	}()
	return finished
}

// waitUntilStarted returns a reading of the database's clock once the watchdog is running inside the database.
func (w *watchdog) waitUntilStarted(reports <-chan watchdogReport) (startedAt time.Time, err error) {
	select {
	case notice := <-w.started:
		w.deadlockTimeout = notice.Message
		microseconds, err := strconv.ParseInt(notice.Hint, 10, 64)
		return time.UnixMicro(microseconds), err
	case report := <-reports:
		return time.Time{}, errors.Join(errors.New("the watchdog ended before the transaction started"), report.err)
	}
}

// watchdogPool keeps watchdogs between transactions.
type watchdogPool struct {
	mutex sync.Mutex
	idle  []*watchdog
}

// acquire returns the most recently used watchdog, or a new one.
func (p *watchdogPool) acquire(ctx context.Context, database Database) (*watchdog, error) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		return connectWatchdog(ctx, database)
	}
	defer p.mutex.Unlock()
	last := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return last, nil
}

func (p *watchdogPool) release(w *watchdog) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !w.connection.IsClosed() {
		p.idle = append(p.idle, w)
	}
}

func (p *watchdogPool) close() {
	for _, w := range p.idle {
		closeConnection(w.connection)
	}
	p.idle = nil
}
