package landing

// No rollback returns the values that an attempt has drawn from a sequence. Once failed attempts have used
// maxWastedShare of those that remain, later ones take theirs from a range. Without one, the proposal is refused.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

const (
	maxWastedShare = 0.01
	// maxUnusedWastedShare applies to a sequence that the rehearsal did not use. Its count most probably has only customers'
	// values, but the landing can take another branch of the code. Failed attempts then leave half of the values.
	maxUnusedWastedShare = 1
)

// sequenceBudget has the state of a landing's sequences, by name.
type sequenceBudget struct {
	// remainingCounts is the last reading during the current attempt, and nil between attempts.
	remainingCounts map[string]int64
	// wastedCounts includes the values that customers have drawn during failed attempts.
	wastedCounts map[string]int64
	// needsRanges is true once the budget has been exceeded. wastedCounts then starts again.
	needsRanges bool
}

// measureSequences adds the values that were drawn since its previous call in the same attempt to the wasted ones.
func (l *Landing) measureSequences(ctx context.Context) error {
	evidence := l.request.Evidence
	var names []string
	for _, group := range evidence.Footprint.Uses {
		names = sliceset.Add(names, group.Sequences...)
	}
	includesColumns := evidence.Footprint.IsOpaque || slices.Contains(names, footprint.AnyName)
	if len(names) == 0 && !includesColumns {
		return nil
	}
	budget := &l.sequenceBudget
	if budget.wastedCounts == nil {
		budget.wastedCounts = map[string]int64{}
	}
	remainingCounts := map[string]int64{}
	var name string
	var remainingCount int64
	rows, err := l.lander.Pool.Query(ctx, `SELECT sequence_name, least(remaining_count, 9e18)::int8 FROM pgland.count_remaining_values($1, $2, $3)`,
		names, evidence.AccessedTables, includesColumns)
	if err == nil {
		_, err = pgx.ForEachRow(rows, []any{&name, &remainingCount}, func() error {
			remainingCounts[name] = remainingCount
			return nil
		})
	}
	if sqlstate.GetCode(err) == pgerrcode.LockNotAvailable {
		return &ContentionError{Kind: ContentionLock, Detail: "an open transaction has altered a sequence that the proposal uses"}
	} else if err != nil {
		return err
	}
	for name, remainingCount := range remainingCounts {
		previousCount, isKnown := budget.remainingCounts[name]
		if isKnown && previousCount > remainingCount {
			budget.wastedCounts[name] += previousCount - remainingCount
		}
	}
	budget.remainingCounts = remainingCounts
	return nil
}

// findExceededSequence returns a sequence whose budget is exceeded, or "". usedNames is Evidence.UsedSequences.
func (b *sequenceBudget) findExceededSequence(usedNames []string) string {
	for _, name := range slices.Sorted(maps.Keys(b.remainingCounts)) {
		share := maxWastedShare
		if usedNames != nil && !slices.Contains(usedNames, name) {
			share = maxUnusedWastedShare
		}
		if b.wastedCounts[name] > 0 && float64(b.wastedCounts[name]) > share*float64(b.remainingCounts[name]) {
			return name
		}
	}
	return ""
}

// checkSequenceBudget precedes an attempt. It returns a *model.Refusal if that could use up a sequence.
func (l *Landing) checkSequenceBudget(ctx context.Context) error {
	err := l.measureSequences(ctx)
	budget := &l.sequenceBudget
	name := budget.findExceededSequence(l.request.Evidence.UsedSequences)
	if err != nil || name == "" {
		return err
	}
	if !budget.needsRanges && !l.keepsOrder && len(l.request.Evidence.Footprint.RangedSequences) > 0 {
		budget.needsRanges = true
		clear(budget.wastedCounts)
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonContention,
		Message: fmt.Sprintf("failed attempts, and customers meanwhile, have used %d values of sequence %s, and only %d remain, so further attempts could exhaust it",
			budget.wastedCounts[name], name, max(budget.remainingCounts[name], 0)),
		Hint: "Raise the sequence's MAXVALUE or widen its type. Or submit the proposal again when its rows are less busy: its attempts show what they waited for.",
	}
}

// hasSequenceBudget follows a failed try, and reports whether the transaction may start another.
// With ranges it may not, because its claim would include the values of the failed one.
func (l *Landing) hasSequenceBudget(ctx context.Context) bool {
	return !l.sequenceBudget.needsRanges && l.measureSequences(ctx) == nil && l.sequenceBudget.findExceededSequence(l.request.Evidence.UsedSequences) == ""
}

// endSequenceUse follows an attempt that ended with err.
func (l *Landing) endSequenceUse(ctx context.Context, err error) {
	// After a failure of this reading, the next attempt's takes its place.
	if err != nil && l.sequenceBudget.remainingCounts != nil && l.measureSequences(ctx) == nil {
		l.sequenceBudget.remainingCounts = nil
	}
}
