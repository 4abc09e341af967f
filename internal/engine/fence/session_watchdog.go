package fence

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	sessionWatchdogApplicationName = "pgland_session_watchdog"
	maxSessionPollInterval         = 100 * time.Millisecond
	sessionWatchdogRetryDelay      = 20 * time.Millisecond
)

// sessionWatchdog keeps pgland.watch_sessions running, which guards pgland's sessions outside [Runner.Run].
type sessionWatchdog struct {
	cancel context.CancelFunc
	task   sync.WaitGroup

	mutex sync.Mutex
	// isConnected is false from a failure, which is lastError, until the next login.
	isConnected bool
	lastError   error
}

// startSessionWatchdog ends a customer's wait within five sixths of fenceTimeout.
func startSessionWatchdog(database Database, fenceTimeout time.Duration) *sessionWatchdog {
	ctx, cancel := context.WithCancel(context.Background())
	w := &sessionWatchdog{cancel: cancel}
	w.task.Go(func() {
		for ctx.Err() == nil {
			w.setState(w.runSession(ctx, database, fenceTimeout))
			_ = clock.Sleep(ctx, sessionWatchdogRetryDelay) // The loop's condition reports the end of ctx.
		}
	})
	return w
}

// runSession always returns an error.
func (w *sessionWatchdog) runSession(ctx context.Context, database Database, fenceTimeout time.Duration) error {
	config, err := getWatchdogConfig(database, sessionWatchdogApplicationName)
	if err != nil {
		return err
	}
	config.RuntimeParams["client_min_messages"] = "error"
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer closeConnection(connection)
	// The first calls compile and plan, which must not happen while a customer waits.
	_, err = connection.Exec(ctx, `SELECT pgland.poll_sessions('1d'), pgland.terminate_blocking_sessions('{}', '{}', '{}', '1d')`)
	w.setState(err)
	for err == nil {
		_, err = connection.Exec(ctx, `CALL pgland.watch_sessions($1, $2)`, fenceTimeout*2/3, min(fenceTimeout/6, maxSessionPollInterval))
	}
	return err
}

func (w *sessionWatchdog) setState(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isConnected = err == nil
	w.lastError = err
}

func (w *sessionWatchdog) getState() (isConnected bool, lastError error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isConnected, w.lastError
}

// stop leaves the procedure running for as long as sessions need it.
func (w *sessionWatchdog) stop() {
	w.cancel()
	w.task.Wait()
}

// WaitForSessionWatchdog precedes the work of sessions outside [Runner.Run]. It returns nil
// once they are guarded, or the error that prevents that.
func (r *Runner) WaitForSessionWatchdog(ctx context.Context) error {
	for {
		isConnected, err := r.sessions.getState()
		if err != nil {
			return fmt.Errorf("start the session watchdog: %w", err)
		}
		if isConnected {
			return nil
		}
		err = clock.Sleep(ctx, time.Millisecond)
		if err != nil {
			return err
		}
	}
}
