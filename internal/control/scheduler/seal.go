package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/model"
)

const (
	// maxRehearsalCount is the author's rehearsal and two automatic ones.
	maxRehearsalCount = 3
	// maxExpectedConflicts is the number of conflicts expected during another
	// rehearsal above which its seal is unlikely to pass.
	maxExpectedConflicts = 0.1
	// sealTimeout bounds the wait for a lagging feed. The fence does not need the seal.
	sealTimeout = 50 * time.Millisecond
)

// sealDecision is what follows from a seal.
type sealDecision struct {
	attempt        model.Attempt
	result         seal.Result
	rehearsesAgain bool
	// hasSchemaChanged is true if DDL may have affected the rehearsal's objects.
	hasSchemaChanged bool
}

// sealRehearsal compares the newest rehearsal with the commits since its branch
// point. A conflict leads to another rehearsal if that could help, and otherwise
// to a landing that relies on its own checks and the drift limit.
func (t *term) sealRehearsal(ctx context.Context, newest *watchedRehearsal, job store.Job) sealDecision {
	startedAt := time.Now()
	// One conflict gives no measured rate, but it is one in the rehearsal's age.
	minRate := 1 / time.Since(newest.report.BranchPoint.Time).Seconds()
	result := newest.watch.GetDeliveredResult()
	// The feed may not have delivered a schema change yet. The landing itself detects
	// one that follows the claim.
	hasSchemaChanged := job.SchemaVersion != newest.evidence.SchemaVersion
	if hasSchemaChanged {
		isAffected, err := newest.evidence.Dependencies.HasSchemaChanged(ctx, t.Pool)
		hasSchemaChanged = isAffected || err != nil
	}
	// Only a seal that can lead to another rehearsal is worth a wait for the feed.
	if hasSchemaChanged || couldPassAgain(newest, result, minRate) {
		result = waitForSeal(ctx, newest.watch)
	}
	decision := sealDecision{result: result, hasSchemaChanged: hasSchemaChanged, attempt: model.Attempt{Stage: model.StageSeal, StartedAt: startedAt, Outcome: "passed"}}
	if len(result.Conflicts) > 0 {
		decision.rehearsesAgain = job.RehearsalCount < maxRehearsalCount && !isLikelyOverwrite(result.Conflicts, newest.evidence.Baseline) &&
			(couldPassAgain(newest, result, minRate) || hasSchemaChanged)
		decision.attempt.Outcome, decision.attempt.Conflicts = "conflict", redactUnreadableKeys(result.Conflicts, &newest.evidence)
		decision.attempt.Detail = "landing under the checks and the drift limit"
		if decision.rehearsesAgain {
			decision.attempt.Detail = "rehearsing again"
		}
	}
	decision.attempt.DurationMilliseconds = model.ToMilliseconds(time.Since(startedAt))
	t.metrics.seals.WithLabelValues(decision.attempt.Outcome).Inc()
	return decision
}

// couldPassAgain reports whether the seal of another rehearsal would probably
// pass, at the measured number of conflicts per second or at minRate.
func couldPassAgain(newest *watchedRehearsal, result seal.Result, minRate float64) bool {
	return !result.IsGap && max(result.ConflictRate, minRate)*newest.evidence.Elapsed.Seconds() < maxExpectedConflicts
}

func waitForSeal(ctx context.Context, watch *seal.Watch) seal.Result {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	result, err := watch.Seal(ctx)
	if err != nil {
		return seal.Result{IsGap: true, Conflicts: []model.Conflict{{Cause: "the change feed is not current: " + err.Error()}}}
	}
	return result
}

// isLikelyOverwrite reports whether a conflict is on a column that the change
// sets without an exemption. Another rehearsal would only delay the comparison under lock.
func isLikelyOverwrite(conflicts []model.Conflict, baseline overwrite.Baseline) bool {
	for _, conflict := range conflicts {
		if slices.ContainsFunc(conflict.Columns, func(column string) bool { return baseline.IsAtRisk(conflict.Table, column) }) {
			return true
		}
	}
	return false
}

// requireNoConflict implements `drift none`. It returns a *model.Refusal if the
// seal of the author's rehearsal finds any conflict.
func requireNoConflict(ctx context.Context, first *watchedRehearsal) error {
	result, err := first.watch.Seal(ctx)
	if err != nil || len(result.Conflicts) == 0 {
		return errors.Join(err, context.Cause(ctx))
	}
	conflict := redactUnreadableKeys(result.Conflicts, &first.evidence)[0]
	return &model.Refusal{
		Reason: model.ReasonDrift, Table: conflict.Table, Keys: conflict.Keys,
		Message: "the proposal has `drift none`, and its rehearsal is no longer current: " + describeConflict(conflict),
		Hint:    "Submit it again to review the current result, or allow some drift.",
	}
}

func describeConflict(conflict model.Conflict) string {
	subject := strings.TrimSpace(conflict.Table + " " + strings.Join(conflict.Keys, "; "))
	if subject == "" {
		return conflict.Cause
	}
	return fmt.Sprintf("%s (%s)", conflict.Cause, subject)
}

// redactUnreadableKeys removes the keys of tables that the proposal's role cannot read.
func redactUnreadableKeys(conflicts []model.Conflict, evidence *rehearsal.Evidence) []model.Conflict {
	conflicts = slices.Clone(conflicts)
	for index, conflict := range conflicts {
		if !slices.Contains(evidence.ReadableTables, conflict.Table) {
			conflicts[index].Keys = nil
		}
	}
	return conflicts
}
