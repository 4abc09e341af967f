package fence

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// ErrorKind says why guarded work was rolled back.
type ErrorKind string

// The kinds of [Error].
const (
	// KindLock means that a lock was not granted within its timeout, or closed a deadlock.
	KindLock ErrorKind = "lock timeout"
	// KindTimeout means that the deadline or the watchdog ended the work.
	KindTimeout ErrorKind = "timeout"
	// KindDeferred means that no lock was taken, because of the state of the primary.
	KindDeferred ErrorKind = "deferred"
)

// deadlockCausePrefix is that of pgland.watch_transaction for a deadlock in pgland.lock_rows.
const deadlockCausePrefix = "its row locks were in a deadlock"

// Error means that work was rolled back to protect customers. Repeating it is safe.
type Error struct {
	Kind   ErrorKind
	Detail string
	// BlockerPID is the last process for which the transaction waited, or 0. Only
	// [Runner.Run] sets it.
	BlockerPID int32
	// CanRetry is true if [Guard.Try] restored its savepoint and may be called again.
	// Otherwise the transaction must end.
	CanRetry bool
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Kind, e.Detail) }

// classifyError returns an *Error if err is the result of a timeout or of the
// watchdog's action, whose reason is cause. A cause overrides any other error,
// because code that catches a cancellation can fail in any way afterwards.
func classifyError(err error, cause, activity string) error {
	if err == nil {
		return nil
	}
	if cause != "" {
		kind := KindTimeout
		if strings.HasPrefix(cause, deadlockCausePrefix) {
			kind = KindLock
		}
		return &Error{Kind: kind, Detail: fmt.Sprintf("rolled back while %s, because %s", activity, cause)}
	}
	databaseError, isDatabaseError := errors.AsType[*pgconn.PgError](err)
	if !isDatabaseError {
		return err
	}
	switch databaseError.Code {
	case pgerrcode.LockNotAvailable, pgerrcode.QueryCanceled, pgerrcode.DeadlockDetected, pgerrcode.SerializationFailure:
		return &Error{Kind: KindLock, Detail: fmt.Sprintf("%s while %s", databaseError.Message, activity)}
	case sqlstate.TransactionTimeout:
		return &Error{Kind: KindTimeout, Detail: "the fence's deadline passed while " + activity}
	}
	return err
}
