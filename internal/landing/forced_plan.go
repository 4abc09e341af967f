package landing

import (
	"context"

	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/model"
)

// useForcedPlan sets a.plan from a test's decisions instead of measurements.
func (a *attempt) useForcedPlan(ctx context.Context, forced *failpoint.ForcedPlan) error {
	a.budgetLevel = initialBudgetLevel
	clear(a.durations)
	if model.Strategy(forced.Strategy) == model.StrategyDirect {
		a.plan = a.newPlanner(nil).buildPlan()
		return nil
	}
	for index := range a.durations {
		if uint64(index) == forced.Seed%uint64(len(a.durations)) || forced.DrawBoolean("slow step", index) {
			a.durations[index] = 2 * a.lander.Fences.Limits.GetStepBudget()
		}
	}
	if forced.DrawBoolean("earlier conflict") {
		a.groupRepair.isAllowed = true
		a.partitions.lostAttemptCount = max(a.partitions.lostAttemptCount, 1)
	}
	a.plan = a.newPlanner(nil).buildPlan()
	return a.planWithRewrites(ctx)
}

// getKeyWriteRate returns the writes per second of the row whose columns have values.
func (l *Landing) getKeyWriteRate(tableOID uint32, columns, values []string) float64 {
	forced := failpoint.GetForcedPlan()
	if forced != nil && forced.DrawBoolean("busy row", values) {
		return 10 * busyRowRate
	}
	return l.lander.Index.GetKeyWriteRate(tableOID, columns, values)
}
