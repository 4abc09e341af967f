package landing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/primary"
)

// watchdog is a service session that runs pgland.watch_landing beside one
// landing session.
type watchdog struct {
	connection *pgx.Conn
	// started receives the notice that the function sends first.
	started chan string
	// deadlockTimeout is the text of that notice. A runner's own setting differs.
	deadlockTimeout string
}

// watchdogLimits are the times after which the watchdog terminates a landing.
type watchdogLimits struct {
	// wait limits another session's wait for the landing, earlyWait the same before
	// the gate, and lock the landing's own wait for one lock.
	wait, earlyWait, lock, transaction time.Duration
	isDryRun                           bool
}

// watchdogReport is the result of pgland.watch_landing.
type watchdogReport struct {
	// cause is empty unless the watchdog terminated the landing.
	cause string
	// blockerPID is the last process for which the landing waited, or 0.
	blockerPID int32
	err        error
}

func connectWatchdog(ctx context.Context, pool *primary.Pool) (*watchdog, error) {
	config, err := pool.GetConnConfig()
	if err != nil {
		return nil, err
	}
	started := make(chan string, 1)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "INFO" {
			started <- notice.Message
		}
	}
	config.RuntimeParams["application_name"] = "pgland_watchdog"
	for _, name := range []string{"statement_timeout", "transaction_timeout", "idle_session_timeout", "client_connection_check_interval"} {
		config.RuntimeParams[name] = "0"
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect the watchdog: %w", err)
	}
	return &watchdog{connection: connection, started: started}, nil
}

// start calls the watchdog for the transaction that holds watchKey or is about to.
// Its report arrives when that ends. If the watchdog's own session fails, abort
// is called.
func (w *watchdog) start(ctx context.Context, landingPID uint32, watchKey int64, limits watchdogLimits, abort func()) <-chan watchdogReport {
	finished := make(chan watchdogReport, 1)
	go func() {
		var report watchdogReport
		report.err = w.connection.QueryRow(ctx, `SELECT coalesce(cause, ''), coalesce(blocker_pid, 0) FROM pgland.watch_landing($1, $2, $3, $4, $5, $6, $7)`,
			landingPID, watchKey, limits.wait, limits.earlyWait, limits.lock, limits.transaction, limits.isDryRun).Scan(&report.cause, &report.blockerPID)
		if report.err != nil {
			abort()
		}
		finished <- report
		close(finished)
	}()
	return finished
}

// waitUntilStarted returns nil once the watchdog is running inside the database.
func (w *watchdog) waitUntilStarted(reports <-chan watchdogReport) error {
	select {
	case w.deadlockTimeout = <-w.started:
		return nil
	case report := <-reports:
		return errors.Join(errors.New("the watchdog ended before the landing started"), report.err)
	}
}

// queueBeginLocking must precede the landing's first lock on customers' rows or
// tables, and each fence. It keeps the landing out of customers' deadlock checks.
func (w *watchdog) queueBeginLocking(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.begin_locking($1::pg_catalog.text::pg_catalog.interval)`, w.deadlockTimeout)
}

func (w *watchdog) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = w.connection.Close(ctx) // The socket is closed even if this fails.
}
