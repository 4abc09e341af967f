package landing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

const blockerPollInterval = 5 * time.Millisecond

// ContentionKind says how other sessions ended an attempt.
type ContentionKind string

// The kinds of contention. Each is also the outcome in the attempt's record.
const (
	// ContentionLock means that the fence's locks were not granted in time.
	ContentionLock = ContentionKind(fence.KindLock)
	// ContentionTimeout means that the deadline or the watchdog ended the session.
	ContentionTimeout = ContentionKind(fence.KindTimeout)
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

	// stepConflicts is by the index of the step.
	stepConflicts map[int]stepConflict
}

func (e *ContentionError) Error() string { return fmt.Sprintf("%s: %s", e.Kind, e.Detail) }

func (e *ContentionError) addBlocker(blocker *Blocker) {
	if blocker != nil {
		e.Detail += fmt.Sprintf("; blocked by process %d (user %q, application %q), whose transaction began at %s",
			blocker.PID, blocker.User, blocker.Application, blocker.TransactionStart.UTC().Format(time.RFC3339))
	}
}

// classifyError gives the errors of an attempt their types.
func classifyError(err error) error {
	if fenceError, ok := errors.AsType[*fence.Error](err); ok {
		return &ContentionError{Kind: ContentionKind(fenceError.Kind), Detail: fenceError.Detail}
	}
	if missingRow, ok := errors.AsType[*fence.MissingRowError](err); ok {
		return &ContentionError{Kind: ContentionMissingRows, Detail: missingRow.Error()}
	}
	if sqlstate.GetCode(err) == sqlstate.LeaseLost {
		return store.ErrLeaseLost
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
		pid, l.Fences.Limits.FenceTimeout/2).Scan(&blocker.User, &blocker.Application, &blocker.TransactionStart) != nil {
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
