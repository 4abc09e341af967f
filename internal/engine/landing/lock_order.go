package landing

// An application can serialize its writers by a lock, so that the identifiers and clock readings which
// they generate under it follow the order of their commits. Every schedule keeps that order:
//
//  1. No statement starts before an explicit lock that precedes it in the file. LOCK is taken in the fence.
//  2. The values of footprint.Footprint.RangedSequences exceed all that customers have drawn before the landing's last lock.
//  3. A statement that generates any other ordered value follows each earlier statement that locks rows.

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

const (
	// minRangeDuration covers the tries of one transaction.
	minRangeDuration = 2 * time.Second
	// maxRangeGrowthCount limits how often the distance of a range is quadrupled.
	maxRangeGrowthCount = 5
)

// mustFollowLocksOf reports whether rule 1 or 3 orders the step after earlier.
func (s *step) mustFollowLocksOf(earlier *step) bool {
	return !s.IsQuery && (earlier.uses.TakesOwnLock || s.generatesUnrangedValues && earlier.takesLock())
}

func (s *step) takesLock() bool { return s.LocksRows || s.uses.TakesExplicitLock }

// mustFollowOwnLocks reports whether rule 3 forbids dividing the step, because a trigger can insert rows after all its locks.
func (s *step) mustFollowOwnLocks() bool {
	return s.generatesUnrangedValues && s.LocksRows &&
		slices.ContainsFunc(s.uses.Tables, func(use footprint.TableUse) bool { return use.Kind == footprint.UseInsert && !use.IsOwn })
}

// mayGenerateBeforeLock reports whether the plan can advance a sequence without a lock that the file would hold.
func (p *planner) mayGenerateBeforeLock() bool {
	for index, current := range p.steps {
		placement := p.plan.Steps[index]
		if len(current.uses.Sequences) == 0 {
			continue
		}
		if p.program.Queue != nil || current.takesLock() && placement.IsDivided() {
			return true
		}
		for earlierIndex, earlier := range p.steps[:index] {
			if earlier.takesLock() && !p.plan.FinishesBefore(earlierIndex, index) {
				return true
			}
		}
	}
	return false
}

// findRangedSequences sets the RangedSequences of the rehearsal's footprint.
func (a *assessor) findRangedSequences(ctx context.Context) error {
	names := a.evidence.Footprint.ListRangeCandidates()
	if len(names) == 0 || a.program.Queue != nil || a.program.SetvalMode != analyzer.SetvalForbidden {
		return nil
	}
	var canRedirect bool
	err := a.Session.GetConnection().QueryRow(ctx, `SELECT pgland.find_redirectable_sequences($1) IS NOT NULL`, names).Scan(&canRedirect)
	if canRedirect {
		a.evidence.Footprint.RangedSequences = names
	}
	return err
}

// redirectSequences applies rule 2. The verdict claims the ranges.
func (a *attempt) redirectSequences(ctx context.Context) error {
	names := a.request.Evidence.Footprint.RangedSequences
	if len(names) == 0 || !a.mayGenerateBeforeLock() && !a.sequenceBudget.needsRanges {
		return nil
	}
	// A conflict can also appear as a unique violation.
	growthCount := min(a.rangeConflictCount+a.unfencedErrorCount, maxRangeGrowthCount)
	duration := (minRangeDuration + 2*a.plan.TransactionDuration) << (2 * growthCount)
	var valueCounts []int64
	for _, counts := range a.request.AuthorResult.Tables {
		if counts.Inserted > 0 {
			valueCounts = append(valueCounts, counts.Inserted)
		}
	}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT pgland.redirect_sequences($1, $2, $3, $4, $5, $6)`,
		a.transaction.Secret, names, duration, a.firstRangePositions, a.plan.TransactionDuration, valueCounts).QueryRow(func(row pgx.Row) error {
		if a.firstRangePositions != nil {
			return row.Scan(nil)
		}
		return row.Scan(&a.firstRangePositions)
	})
	return a.transaction.Send(ctx, batch)
}

// reviewRangeConflict turns the failure of a claim into a *ContentionError.
func (p *planner) reviewRangeConflict(err error) error {
	if sqlstate.GetCode(err) != sqlstate.RangeConflict {
		return err
	}
	p.rangeConflictCount++
	return &ContentionError{Kind: ContentionLock, Detail: err.Error()}
}

// listLockOrderRestrictions is listRestrictions for the rules of this file.
func (p *planner) listLockOrderRestrictions(risk plan.Risk) []model.Refusal {
	current := p.steps[risk.StepIndex]
	switch {
	case risk.Kind == plan.RiskFence && current.NeedsFence:
		return []model.Refusal{{Message: "every statement after LOCK runs in the fence", Hint: "If the order of identifiers does not matter, move LOCK to the end of the change."}}
	case risk.Kind == plan.RiskWaiter && slices.ContainsFunc(p.steps[risk.StepIndex+1:], func(later *step) bool { return later.mustFollowLocksOf(current) }):
		return []model.Refusal{{
			Message: "no later statement may run before an explicit lock, or read the clock before an update",
			Hint:    "Move this statement to the end of the change, or write now() for clock_timestamp() in the later ones.",
		}}
	}
	return nil
}
