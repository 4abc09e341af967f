package fence

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// Executor is a session or a pool outside a transaction.
type Executor interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
}

// RunScript commits script, which locks one table and changes its triggers or publications.
// Unlike [Runner.Run] it has no watchdog, so it works while pgland's functions are replaced
// or dropped, and script must run no user's code.
//
// It sends one message, so that a slow client cannot prolong the lock. To lose every deadlock,
// script sets a short deadlock_timeout, which needs a superuser's privileges.
func RunScript(ctx context.Context, executor Executor, script string) error {
	_, err := executor.Exec(ctx, `SET LOCAL lock_timeout = '15ms'; SET LOCAL synchronous_commit = off; `+script)
	return err
}
