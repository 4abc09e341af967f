package landing

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

const (
	// passingCheck stands for a check whose view has no key.
	passingCheck    = "SELECT WHERE false"
	maxReportedKeys = 10
)

// fork is one try's copy of a view. That of an early statement stays in committed states,
// which are what the statement would see in the file's order. That of a fenced step moves
// into the landing's transaction, where the landing's writes are further changes.
type fork struct {
	view     *incremental.View
	position position
	// executed has the first comparedCount of the statement's entries.
	executed      incremental.Result
	comparedCount int
	// duration is the time of the last advance.
	duration time.Duration
}

// forkViews copies the tracker's views, and compares the early statements with them. The
// caller holds the tracker's mutex until the try ends, because the forks read its position.
func (e *executor) forkViews() error {
	if e.tracker.err != nil {
		return e.tracker.err
	}
	e.forks = map[int]*fork{}
	for _, index := range e.listStepIndexes(usesView) {
		current := &fork{view: e.tracker.views[index].Clone(), position: e.tracker.position, comparedCount: len(e.entries[index])}
		e.forks[index] = current
		if e.schedule.Steps[index].First == plan.PhaseFence {
			continue
		}
		current.executed.Add(e.entries[index])
		missing, stale := current.view.Compare(current.executed)
		err := e.checkComparison(index, missing, stale, true)
		if err != nil {
			return err
		}
	}
	return nil
}

// compareWithView returns the keys that the early statement at index has yet to run. Any
// is a conflict unless mayContinue is true and the statement has a part in the fence.
func (e *executor) compareWithView(index int, mayContinue bool) ([]relational.Row, error) {
	current := e.forks[index]
	current.executed.Add(e.entries[index][current.comparedCount:])
	current.comparedCount = len(e.entries[index])
	missing, stale := current.view.CompareChanges(current.executed)
	return missing, e.checkComparison(index, missing, stale, mayContinue)
}

func (e *executor) checkComparison(index int, missing, stale []relational.Row, mayContinue bool) error {
	if len(stale) > 0 && e.steps[index].countStaleView(e.forks[index].view, stale) >= maxEqualStaleViews {
		return &viewError{index, errSkippedRow}
	}
	if len(stale) > 0 {
		return e.newKeyConflict(index, stale, "values changed that the statement had already used")
	}
	if len(missing) > 0 && (!mayContinue || e.schedule.Steps[index].Last != plan.PhaseFence) {
		return e.newKeyConflict(index, missing, "further rows began to match the statement")
	}
	return nil
}

// maxEqualStaleViews is the number of consecutive tries with stale keys and an equal viewState after which a statement loses its view.
// A commit that made it skip a row would have changed the view. A BEFORE trigger that returns NULL does not.
const maxEqualStaleViews = 4

var errSkippedRow = errors.New("it does not write every row that it selects, as when a trigger skips one")

// viewState differs after a commit has removed a key of a view, or changed the entries of one of some keys.
type viewState struct {
	keyCount        int
	changeTimeNanos int64
}

// countStaleView returns the new value of s.equalStaleCount.
func (s *step) countStaleView(view *incremental.View, stale []relational.Row) int {
	state := viewState{keyCount: view.CountKeys()}
	for _, key := range stale {
		if !view.HasKey(key) {
			s.equalStaleCount = 0
			return 0
		}
		if changedAt := view.GetChangeTime(key); !changedAt.IsZero() {
			state.changeTimeNanos = max(state.changeTimeNanos, changedAt.UnixNano())
		}
	}
	if state != s.staleView {
		s.staleView = state
		s.equalStaleCount = 0
	}
	s.equalStaleCount++
	return s.equalStaleCount
}

func (e *executor) newKeyConflict(index int, keys []relational.Row, cause string) error {
	conflict := model.Conflict{Cause: cause, ChangeCount: int64(len(keys))}
	target := e.steps[index].tree.GetTarget()
	if target != nil && target.Kind == relational.InputTable {
		conflict.Table = target.Name
		for _, key := range keys[:min(len(keys), maxReportedKeys)] {
			conflict.Keys = append(conflict.Keys, formatKey(target.KeyColumns, key))
		}
	}
	return &ContentionError{
		Kind: ContentionConflict, Detail: "data that a slow step read changed before the fence",
		Conflicts: []model.Conflict{conflict}, stepConflicts: map[int]stepConflict{index: {keys: keys}},
	}
}

func formatKey(columns []string, key relational.Row) string {
	var parts []string
	for index, value := range key {
		if value != nil {
			parts = append(parts, columns[index]+"="+*value)
		}
	}
	return strings.Join(parts, ", ")
}

func (e *executor) formatImage(input *relational.Input) string {
	return e.program.FormatImage(e.program.Catalog.GetTable(input.OID), input.Kind == relational.InputOldImage, 0)
}

// listStableParts returns the fenced part of a divided statement unless the values of
// one of its keys have been changing. It then runs while the change feed catches up.
func (e *executor) listStableParts(index int) ([]execution.Part, error) {
	if !e.schedule.Steps[index].IsDivided() {
		return nil, nil
	}
	view := e.forks[index].view
	keys, err := e.compareWithView(index, true)
	if err != nil || slices.ContainsFunc(keys, func(key relational.Row) bool { return getChangeLevel(view, key) < plan.LevelCold }) {
		return nil, err
	}
	return e.listViewParts(index, plan.PhaseFence, view, keys)
}

// finishEarlyView returns the part of an early statement for the keys that it has not run.
func (e *executor) finishEarlyView(ctx context.Context, index int, getPresent func() (position, error)) ([]execution.Part, error) {
	current := e.forks[index]
	tables, err := e.tracker.listChanges(index, current.position.since)
	if err != nil {
		return nil, err
	}
	if len(tables) > 0 {
		present, err := getPresent()
		if err == nil {
			err = current.advanceTo(ctx, index, present, incremental.Changes{Tables: tables})
		}
		if err != nil {
			return nil, err
		}
	}
	missing, err := e.compareWithView(index, true)
	if err != nil {
		return nil, err
	}
	return e.listViewParts(index, plan.PhaseFence, current.view, missing)
}

func (f *fork) advanceTo(ctx context.Context, stepIndex int, next position, changes incremental.Changes) error {
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	startedAt := time.Now()
	err := f.view.Finish(ctx, f.position.reader, next.reader, changes)
	f.duration = time.Since(startedAt)
	if err != nil {
		return &viewError{stepIndex, err}
	}
	f.position = next
	return nil
}

// advanceFencedView brings the view of the fenced step at index to next, a state of the
// landing's transaction with all of its writes so far.
func (e *executor) advanceFencedView(ctx context.Context, index int, next position) error {
	current := e.forks[index]
	startedAt := time.Now()
	defer func() { current.duration = time.Since(startedAt) }()
	tables, err := e.tracker.listChanges(index, current.position.since)
	if err != nil {
		return err
	}
	for source, own := range e.ownWrites {
		if source.stepIndex == index {
			committed := tables[source.oid]
			tables[source.oid] = relational.TableChanges{
				Keys: slices.Concat(committed.Keys, own.Keys), IsUnknown: committed.IsUnknown || own.IsUnknown || len(committed.LaterBatches) > 0,
			}
			delete(e.ownWrites, source)
		}
	}
	locals, err := current.view.ReadLocals(ctx, next.reader, e.formatImage)
	if err != nil {
		return &viewError{index, err}
	}
	return current.advanceTo(ctx, index, next, incremental.Changes{Tables: tables, Locals: locals})
}

// advanceFencedViews processes the early writes outside the fence. waitForFeed must
// return once the tracker's watches have every commit so far.
func (e *executor) advanceFencedViews(ctx context.Context, waitForFeed func() error) error {
	cursor, err := incremental.OpenCursor(ctx, e.connection)
	if err == nil {
		err = waitForFeed()
	}
	hasLateLocals := e.hasStep(func(current *step, placement plan.Placement) bool {
		return placement.Last == plan.PhaseFence && len(current.uses.TemporaryWrites) > 0
	})
	for index, current := range e.forks {
		if hasLateLocals && len(e.steps[index].uses.TemporaryReads) > 0 {
			continue // The tables may not exist yet.
		}
		if err == nil && e.schedule.Steps[index].First == plan.PhaseFence {
			next := position{reader: cursor, since: current.position.since}
			next.since.Snapshot = cursor.Snapshot
			err = e.advanceFencedView(ctx, index, next)
		}
	}
	return err
}

// finishFencedView returns the fenced step at index for the keys that have output now.
func (e *executor) finishFencedView(ctx context.Context, index int) ([]execution.Part, error) {
	err := e.advanceFencedView(ctx, index, position{reader: incremental.NewSessionReader(e.connection)})
	if err != nil {
		return nil, err
	}
	hasFailed, err := e.runCheckSample(ctx, index)
	if err != nil || hasFailed {
		return nil, err
	}
	return e.steps[index].listRestrictedParts(e.forks[index].view), nil
}

// runCheckSample runs a check whose view has too many keys for a fence on a few of them. One
// returned row fails the check. Otherwise the sample decides nothing, and all keys must run.
func (e *executor) runCheckSample(ctx context.Context, index int) (hasFailed bool, err error) {
	current, view := e.steps[index], e.forks[index].view
	if current.id.Kind != execution.StepCheck || view.CountKeys() < maxSmallPartKeys || current.tree.GetPreparation() != "" {
		return false, nil
	}
	part := execution.Part{Step: current.id, SQL: execution.WrapCheck(view.Restrict(view.SampleKeys(maxReportedKeys))), IsSmall: true}
	err = e.sendParts(ctx, &pgx.Batch{}, []execution.Part{part}, plan.PhaseFence, false)
	return err == nil && e.transaction.HasCheckFailed(current.id), err
}

// listRestrictedParts returns the whole step, without its search, in the state of view.
func (s *step) listRestrictedParts(view *incremental.View) []execution.Part {
	keys := view.ListKeys()
	part := execution.Part{Step: s.id, SQL: passingCheck, IsSmall: len(keys) < maxSmallPartKeys}
	switch {
	case s.id.Kind == execution.StepEffect:
		part.SQL = execution.WrapEffect(view.Restrict(keys))
	case s.id.Kind == execution.StepStatement:
		part.SQL = view.Restrict(keys)
	case len(keys) > 0:
		part.SQL = execution.WrapCheck(view.Restrict(keys))
	}
	if s.tree.GetPreparation() == "" {
		return []execution.Part{part}
	}
	return []execution.Part{{Step: s.id, SQL: s.tree.GetPreparation(), IsSmall: true}, part}
}

// listFencedKeys returns the keys that the statement at index is expected to run in the
// fence, unless it runs as written.
func (e *executor) listFencedKeys(index int) (keys []relational.Row) {
	placement := e.schedule.Steps[index]
	switch {
	case placement.UsesView && placement.IsDivided():
		keys, _ = e.compareWithView(index, true) // The fence repeats the comparison.
	case placement.UsesView:
		keys = e.forks[index].view.ListKeys()
	case placement.IsDivided():
		keys = e.listAnchorKeys(index, plan.PhaseFence, plan.PhaseFence)
	}
	return slices.DeleteFunc(keys, func(key relational.Row) bool { return slices.Contains(key, nil) })
}

// queueOwnWrites records the writes after capture number afterNumber for the views of
// fenced steps and for divided queries.
func (e *executor) queueOwnWrites(batch *pgx.Batch, afterNumber int64, phase plan.Phase) {
	var visitors []func(execution.ParsedWrite) error
	for _, index := range e.listStepIndexes(func(current *step, placement plan.Placement) bool {
		return placement.UsesView && !isEarly(current, placement)
	}) {
		for _, input := range e.steps[index].tree.ListInputs() {
			if input.Kind == relational.InputTable {
				visitors = append(visitors, func(write execution.ParsedWrite) error {
					e.recordViewWrite(index, input, write)
					return nil
				})
			}
		}
	}
	for _, index := range e.listStepIndexes(isDividedQuery) {
		visitors = append(visitors, func(write execution.ParsedWrite) error { return e.recordImageWrite(index, write, phase) })
	}
	if len(visitors) == 0 {
		return
	}
	e.transaction.QueueWrites(batch, afterNumber, func(write execution.ParsedWrite) (err error) {
		for index := 0; index < len(visitors) && err == nil; index++ {
			err = visitors[index](write)
		}
		return err
	})
}

// listWrittenKeys returns the distinct values of columns in the old and the new row of write.
func listWrittenKeys(write execution.ParsedWrite, columns []string) (keys []relational.Row) {
	for _, row := range []model.Row{write.Before, write.After} {
		if row == nil {
			continue
		}
		key := make(relational.Row, len(columns))
		for index, column := range columns {
			key[index] = row[column]
		}
		if len(keys) == 0 || keys[0].Encode() != key.Encode() {
			keys = append(keys, key)
		}
	}
	return keys
}

func (e *executor) recordViewWrite(index int, input *relational.Input, write execution.ParsedWrite) {
	if !slices.Contains(input.LeafOIDs, write.Table.OID) {
		return
	}
	source := stepInput{index, input.OID}
	changes := e.ownWrites[source]
	isKeyless := write.Table.Coverage != catalog.CoverageKeyed
	changes.IsUnknown = changes.IsUnknown || write.IsEscaped || (isKeyless && write.Before != nil)
	changes.Keys = append(changes.Keys, listWrittenKeys(write, input.KeyColumns)...)
	e.ownWrites[source] = changes
}

// recordImageWrite fails if the divided query at index would see one row as two.
func (e *executor) recordImageWrite(index int, write execution.ParsedWrite, phase plan.Phase) error {
	anchor := e.steps[index].anchor
	if write.Table.RootOID != anchor.OID {
		return nil
	}
	for _, key := range listWrittenKeys(write, anchor.Key) {
		written := tableKey{anchor, key.Encode()}
		if phase != plan.PhaseFence {
			e.earlyWrites[written] = true
		} else if e.earlyWrites[written] {
			return &planError{index, "a row of " + anchor.QualifiedName + " was written both before and inside the fence"}
		}
	}
	return nil
}
