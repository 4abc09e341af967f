package landing

import (
	"context"

	"github.com/pgland/pgland/internal/execution"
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

// UsePartitionIndex says whether the next attempt finds partitions by key. It rules out a summary.
func (l *Landing) UsePartitionIndex(isUsed bool) {
	l.partitions.hasSlowPartitions, l.partitions.summaryOverrunCount = isUsed, maxSummaryOverruns
}

// PreferSummary makes the next attempt act as if a split's deferred row had made a fence time out.
func (l *Landing) PreferSummary() {
	l.PreferPartitions()
	l.partitions.lostAttemptCount = 0
	l.partitions.recordFailure(&ContentionError{Kind: ContentionTimeout}, &attempt{isFenced: true, plan: plan{deferredRows: []execution.RowLock{{}}}})
}

// IsSummarized reports whether an attempt after PreferSummary would use a summary.
func (l *Landing) IsSummarized() bool {
	l.PreferSummary()
	return l.newPlanner(l.newRewriter()).buildPlan().hasSummary()
}

// IsPartitioned reports whether attempts have partitioned a step, and would again.
func (l *Landing) IsPartitioned() bool {
	return len(l.partitions.records) > 0 && len(l.partitions.rejectedSteps) == 0
}

// CountFencedStatements returns the number of statements in the fence of a first
// attempt, if the row with this key is the only busy one.
func (l *Landing) CountFencedStatements(ctx context.Context, busyKey string) (int, error) {
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return 0, err
	}
	defer l.lander.sessions.release(session)
	if err := l.bindProgram(ctx, session); err != nil {
		return 0, err
	}
	if l.schema, err = l.lander.getSchema(ctx, session.GetConnection(), l.request.Role, l.program.Catalog); err != nil {
		return 0, err
	}
	rewrites := l.newRewriter()
	rewrites.getWriteRate = func(_ uint32, _, key []string) float64 { return map[string]float64{busyKey: 1000}[key[0]] }
	return len(l.newPlanner(rewrites).buildPlan().fenced), nil
}
