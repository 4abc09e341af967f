package relational

import (
	"slices"
	"time"
)

// minRowScanDuration is less than the time in which a parallel sequential scan reads a row.
const minRowScanDuration = 10 * time.Nanosecond

// An entry describes one row of a statement's source. It has the row's key, and then
// a digest: the text of the values from which the statement computes its output.

// Update turns the entries of one state into those of another.
type Update struct {
	// IsReplacement is true if Entries has all entries of the later state.
	IsReplacement bool
	// RemovedKeys lists the keys whose earlier entries no longer hold.
	RemovedKeys []Row
	Entries     []Row
}

func (t *Tree) newEntryQuery(state *State, restrictions []restriction) Query {
	rows := t.rows.restrict(state, restrictions).nest(listNames(unite(t.key, t.plan.inputs)), formatRowLimit())
	return Query{SQL: rows.formatQuery(append(listTextValues(t.key), t.formatDigest())), ColumnCount: len(t.key) + 1}
}

// Scan computes what state keeps, and returns all entries. It gives read no queries for an earlier state.
func (t *Tree) Scan(state *State, read ReadFunction) ([]Row, error) {
	state.kept = map[keeper][]Row{}
	state.indexes = map[string]*valueIndex{}
	startedAt := time.Now()
	scan := newTransition(nil, state, nil, read)
	for _, part := range t.listKeepers() {
		state.kept[part] = part.computeRows(scan)
	}
	entries := scan.readAfter(t.newEntryQuery(state, nil))[0]
	maxReadRowCount := int(time.Since(startedAt) / minRowScanDuration)
	for _, candidate := range listOperatorsOfType[*filter](t.rows) {
		if candidate.needsClockRange(state, maxReadRowCount) {
			candidate.indexClockRange(scan)
		}
	}
	return entries, scan.err
}

// Advance computes what after keeps, from what before keeps and from tables, which
// has by OID every row that differs between the states. listKeys returns the keys
// that have entries in the earlier state.
func (t *Tree) Advance(before, after *State, tables map[uint32]TableChanges, listKeys func() []Row, read ReadFunction) (Update, error) {
	after.kept = map[keeper][]Row{}
	step := newTransition(before, after, mergeAmbiguousBatches(tables, t.inputs), read)
	after.indexes = map[string]*valueIndex{}
	for side, state := range step.states {
		state.side = side
		state.transition = step
		defer func() { state.transition = nil }()
	}
	step.readClock(t.rows)
	step.readInputs(t.inputs)
	for _, parts := range t.keepersByLevel {
		step.runInterleaved(mapSlice(parts, func(part keeper) func() {
			return func() { after.kept[part] = part.advanceRows(step, before.kept[part]) }
		}))
	}
	keys, isComplete := t.listAffectedKeys(step, listKeys)
	if after.OnAdvance != nil {
		after.OnAdvance(step.describeAffectedOperators())
	}
	if !isComplete {
		entries := step.readAfter(t.newEntryQuery(after, nil))[0]
		return Update{IsReplacement: true, Entries: entries}, step.err
	}
	keys = append(keys, after.RecomputedKeys...)
	if len(keys) == 0 {
		return Update{}, step.err
	}
	restrictions := restrictToKeys(t.key, keys)
	queries := []Query{t.newEntryQuery(after, restrictions)}
	if !areCanonical(t.key) {
		// Only PostgreSQL knows which earlier keys equal an affected one.
		queries = append(queries, newQuery(formatRows(t.key, listKeys()).addRestrictions(after, restrictions), t.key))
	}
	results := step.readAfter(queries...)
	return Update{RemovedKeys: append(keys, slices.Concat(results[1:]...)...), Entries: results[0]}, step.err
}

// listAffectedKeys returns a superset of the keys whose entries differ between the states
// of step. isComplete is false if that can be any key.
func (t *Tree) listAffectedKeys(step *transition, listKeys func() []Row) (keys []Row, isComplete bool) {
	// Each query contains the local inputs and the kept rows whole, so without tables one query is the cheapest.
	if t.readsOnlyCopies {
		hasChanged := slices.ContainsFunc(t.listKeepers(), step.hasKeptRowsChanged) || slices.ContainsFunc(t.inputs, step.hasLocalChanged)
		return nil, !hasChanged && len(step.changedClockValues) == 0
	}
	subqueries := listUsedValues(t.plan.subqueries.definitions)
	getChange := func(batch *transition, _ operator) change {
		return batch.listCandidateRows(t.plan.source, expression.readsTables).add(batch.listRowsWithAffectedSubqueries(t.plan.source, subqueries...))
	}
	isComplete = step.visitAffectedKeys(t.rows, t.key, getChange, func(batchKeys []Row) bool {
		keys = append(keys, batchKeys...)
		return len(keys) <= MaxKeptRows
	})
	// A parameter of the output values cannot give entries to a further key.
	if step.hasChangedParameter(subqueries...) {
		keys = removeDuplicateRows(append(keys, listKeys()...))
	}
	return keys, isComplete
}
