package fence

import (
	"context"
	"time"
)

// RunClockGuard guards a transaction as if the primary's clock had shown databaseTime.
func (r *Runner) RunClockGuard(ctx context.Context, pid uint32, watchKey int64, databaseTime time.Time) (hasTerminated bool) {
	return clockGuard{r.Database, pid, watchKey}.run(ctx, databaseTime)
}

// GetChargeStart returns the database's time from which the current fence is charged.
func (g *Guard) GetChargeStart() time.Time { return g.fence.getChargeStart() }
