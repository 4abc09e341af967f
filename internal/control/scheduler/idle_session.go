package scheduler

// A new backend needs about 80 ms to load its catalog caches and compile pgland's functions. The rehearsals that
// share a branch's server therefore pass on one session, under the rules by which landings reuse theirs.

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/engine/execution"
)

// roleSession implements [hostapi.IdleSession].
type roleSession struct {
	*execution.Session
	role string
}

func (s roleSession) GetPID() uint32 { return s.GetConnection().PgConn().PID() }

// acquireSession empties idle, which may be nil, and returns its session if that equals a new one of role.
func acquireSession(ctx context.Context, connConfig *pgx.ConnConfig, role string, idle *hostapi.IdleSession) (*execution.Session, error) {
	if idle != nil && *idle != nil {
		previous, _ := (*idle).(roleSession) // Only releaseSession sets it.
		*idle = nil
		if previous.role == role && previous.IsCurrent(ctx) {
			return previous.Session, nil
		}
		previous.Close()
	}
	return execution.Connect(ctx, connConfig, role, "pgland_rehearsal")
}

// releaseSession stores session in idle, or closes it if idle is nil or the session has state that a reset does not remove.
func releaseSession(ctx context.Context, session *execution.Session, role string, idle *hostapi.IdleSession) {
	if idle != nil && session.ResetAfterRehearsal(ctx) == nil {
		*idle = roleSession{Session: session, role: role}
	} else {
		session.Close()
	}
}
