package landing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/internal/store"
	"github.com/pgland/pgland/model"
)

const blockerPollInterval = 5 * time.Millisecond

// ContentionKind says how other sessions ended an attempt.
type ContentionKind string

// The kinds of contention. Each is also the outcome in the attempt's record.
const (
	// ContentionLock means that the fence's locks were not granted in time.
	ContentionLock ContentionKind = "lock timeout"
	// ContentionTimeout means that the deadline or the watchdog ended the session.
	ContentionTimeout ContentionKind = "timeout"
	// ContentionConflict means that a commit changed what an early step read.
	ContentionConflict ContentionKind = "conflict"
	// ContentionPlan means that the steps could not be divided as planned.
	ContentionPlan ContentionKind = "plan rejected"
	// ContentionMissingRows means that row locks could not replace the gate.
	ContentionMissingRows ContentionKind = "missing rows"
)

// ContentionError means that an attempt was rolled back to protect customers or
// its own correctness. A later attempt can succeed.
type ContentionError struct {
	Kind      ContentionKind
	Detail    string
	Conflicts []model.Conflict
	// SlowStep is nil unless a step had to run before the fence.
	SlowStep *SlowStep
}

// SlowStep is the slowest step of a proposal.
type SlowStep struct {
	Description string
	Line        int
	Duration    time.Duration
}

func (e *ContentionError) Error() string { return fmt.Sprintf("%s: %s", e.Kind, e.Detail) }

func (e *ContentionError) addBlocker(blocker *Blocker) {
	if blocker != nil {
		e.Detail += fmt.Sprintf("; blocked by process %d (user %q, application %q), whose transaction began at %s",
			blocker.PID, blocker.User, blocker.Application, blocker.TransactionStart.UTC().Format(time.RFC3339))
	}
}

// classifyError gives the errors of an attempt their types. activity says what
// the attempt was doing.
func classifyError(err error, report watchdogReport, activity string) error {
	if _, isRefusal := errors.AsType[*model.Refusal](err); err == nil || isRefusal {
		return err
	}
	if report.cause != "" {
		return &ContentionError{Kind: ContentionTimeout, Detail: fmt.Sprintf("rolled back while %s, because %s", activity, report.cause)}
	}
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return errors.Join(err, report.err)
	}
	switch databaseError.Code {
	case sqlstate.LeaseLost:
		return store.ErrLeaseLost
	case pgerrcode.LockNotAvailable, pgerrcode.QueryCanceled, pgerrcode.DeadlockDetected, pgerrcode.SerializationFailure:
		return &ContentionError{Kind: ContentionLock, Detail: fmt.Sprintf("%s while %s", databaseError.Message, activity)}
	case sqlstate.TransactionTimeout:
		return &ContentionError{Kind: ContentionTimeout, Detail: "the fence's deadline passed while " + activity}
	}
	return err
}

// Blocker is another session's transaction.
type Blocker struct {
	PID              int32
	User             string
	Application      string
	TransactionStart time.Time
}

// findBlocker returns the transaction of process pid if it is older than a
// fence, and so not merely the next transaction of a busy session.
func (l *Lander) findBlocker(ctx context.Context, pid int32) *Blocker {
	blocker := Blocker{PID: pid}
	if pid == 0 || l.Pool.QueryRow(ctx, `
		SELECT coalesce(usename, ''), application_name, xact_start FROM pg_stat_activity WHERE pid = $1 AND xact_start < now() - $2::interval`,
		pid, l.Limits.FenceTimeout/2).Scan(&blocker.User, &blocker.Application, &blocker.TransactionStart) != nil {
		return nil
	}
	return &blocker
}

// WaitForBlocker returns when blocker's transaction or ctx has ended. It holds
// and requests no lock, so nobody queues behind it.
func (l *Lander) WaitForBlocker(ctx context.Context, blocker *Blocker) {
	for isOpen := true; isOpen; {
		if clock.Sleep(ctx, max(blockerPollInterval, min(time.Since(blocker.TransactionStart)/50, 20*blockerPollInterval))) != nil {
			return
		}
		if l.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE xact_start = $2)`,
			blocker.PID, blocker.TransactionStart).Scan(&isOpen) != nil {
			return
		}
	}
}
