package fence

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	clockPollInterval = 8 * time.Millisecond
	// maxClockLoss is the time that the primary's clock may lose between two polls.
	maxClockLoss = 5 * time.Millisecond
)

// clockGuard ends a transaction when the primary's clock is set back. PostgreSQL
// computes every timeout and sleep from that clock, so the step postpones both the
// deadline and the watchdog's next poll.
type clockGuard struct {
	database   Database
	guardedPID uint32
	watchKey   int64
}

// run polls until ctx ends, and reports whether it terminated the session. The
// primary's clock has already shown databaseTime.
func (g clockGuard) run(ctx context.Context, databaseTime time.Time) (hasTerminated bool) {
	for observedAt := time.Now(); !hasTerminated && clock.Sleep(ctx, clockPollInterval) == nil; {
		// The lock shows that guardedPID is still in the guarded transaction. pgx
		// would close the connection if ctx ended.
		err := g.database.QueryRow(context.WithoutCancel(ctx), `
			SELECT now, CASE WHEN now >= $1 THEN false WHEN pg_try_advisory_xact_lock_shared($2) THEN false ELSE pg_terminate_backend($3) END
			FROM clock_timestamp() now`, databaseTime.Add(time.Since(observedAt)-maxClockLoss), g.watchKey, g.guardedPID,
		).Scan(&databaseTime, &hasTerminated)
		if err == nil {
			observedAt = time.Now()
		}
	}
	return hasTerminated
}
