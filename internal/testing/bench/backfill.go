package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
)

// customerDelay is how late the last ordinary transaction started.
type customerDelay struct{ nanoseconds atomic.Int64 }

func (d *customerDelay) recordTransaction(transaction workload.Transaction) {
	if transaction.IsSynchronous {
		d.nanoseconds.Store(int64(transaction.StartedAt.Sub(transaction.ScheduledAt)))
	}
}

// executeBackfill makes the change of the scenario called name in batches, which pause while delay exceeds BackfillMaxLatency.
func (c LargeChange) executeBackfill(ctx context.Context, databaseURL, name string, delay *customerDelay) error {
	scenario := largeScenarios[name]
	backfill := rangeJob{
		firstID:      1,
		lastID:       c.getLastID(name),
		batchRows:    max(1, c.BackfillBatchRows/scenario.rowsPerID),
		sessionCount: c.BackfillSessionCount,
		isPaused:     func() bool { return time.Duration(delay.nanoseconds.Load()) > c.BackfillMaxLatency },
	}
	return backfill.execute(ctx, databaseURL+"&synchronous_commit=off", c.formatSQL(name, scenario.changeSQL, "id BETWEEN $1 AND $2"))
}
