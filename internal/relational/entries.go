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
	scan := &transition{states: [2]*State{nil, state}, reader: read}
	for _, part := range t.keepers {
		state.kept[part] = part.computeRows(scan)
	}
	entries := scan.readAfter(t.newEntryQuery(state, nil))[0]
	maxReadRowCount := int(time.Since(startedAt) / minRowScanDuration)
	for _, source := range listOperators(t.rows) {
		candidate, isFilter := source.(*filter)
		if isFilter {
			candidate.indexClockRange(scan, maxReadRowCount)
		}
	}
	return entries, scan.err
}

// Advance computes what after keeps, from what before keeps and from tables, which
// has by OID every row that differs between the states. listKeys returns the keys
// that have entries in the earlier state.
func (t *Tree) Advance(before, after *State, tables map[uint32]TableChanges, listKeys func() []Row, read ReadFunction) (Update, error) {
	after.kept = map[keeper][]Row{}
	step := &transition{states: [2]*State{before, after}, reader: read, tables: tables, inputs: map[*Input]inputVersions{}, changes: map[operator]change{}}
	after.indexes = map[string]*valueIndex{}
	for _, state := range step.states {
		state.transition = step
		defer func() { state.transition = nil }()
	}
	step.readClock(t.rows)
	step.readInputs(t.inputs)
	for _, part := range t.keepers {
		after.kept[part] = part.advanceRows(step, before.kept[part])
	}
	keys, isTotal := t.listAffectedKeys(step, listKeys)
	if isTotal {
		entries := step.readAfter(t.newEntryQuery(after, nil))[0]
		return Update{IsReplacement: true, Entries: entries}, step.err
	}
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

// listAffectedKeys returns a superset of the keys whose entries differ between the states of step.
func (t *Tree) listAffectedKeys(step *transition, listKeys func() []Row) (keys []Row, isTotal bool) {
	// Each query contains the local inputs whole, so without tables one query is the cheapest.
	if len(step.inputs) > 0 && !slices.ContainsFunc(t.inputs, func(input *Input) bool { return input.Kind == InputTable }) {
		return nil, true
	}
	source := t.plan.source
	subqueries := listUsedValues(t.plan.subqueries.definitions)
	affected := step.getChange(source).add(step.listRowsWithAffectedSubqueries(source, subqueries...))
	keys = step.readDistinctValues(affected, t.key)
	// A parameter of the output values cannot give entries to a further key.
	if step.hasChangedParameter(subqueries...) {
		keys = removeDuplicateRows(append(keys, listKeys()...))
	}
	return keys, affected.isTotal
}
