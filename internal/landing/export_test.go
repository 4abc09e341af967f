package landing

import (
	"context"
	"time"
)

// WaitForSessionResets returns when every released session is idle or closed.
func (l *Lander) WaitForSessionResets() { l.sessions.resets.Wait() }

// PreferGroupRepair makes the next attempt act as if another repair had failed.
func (l *Landing) PreferGroupRepair() {
	l.groupRepair = groupRepairPolicy{isAllowed: true, isPreferred: true}
}

// PreferPartitions makes the next attempt act as if only a conflict had preceded it.
func (l *Landing) PreferPartitions() {
	l.partitions.lostAttemptCount, l.partitions.busyTables, l.plainAttemptCount = 1, nil, 0
	l.budgetLevel, l.groupRepair = initialBudgetLevel, groupRepairPolicy{isAllowed: true}
}

// IsPartitioned reports whether attempts have partitioned a step, and would again.
func (l *Landing) IsPartitioned() bool {
	return len(l.partitions.records) > 0 && len(l.partitions.rejectedSteps) == 0
}

// RunClockGuard guards a transaction as if the primary's clock had shown databaseTime.
func (l *Lander) RunClockGuard(ctx context.Context, pid uint32, watchKey int64, databaseTime time.Time) (hasTerminated bool) {
	return clockGuard{l.Pool, pid, watchKey}.run(ctx, databaseTime)
}
