package relational

import (
	"time"
)

// State is what a tree's result depends on besides permanent tables, and what is
// kept of that result. The zero value describes a session that has everything itself.
type State struct {
	// Now is the value of now().
	Now time.Time
	// Locals has copies of local inputs, as [Input.FormatContents] returns them, so that
	// any session can evaluate the tree. A local input without an entry is read by its name.
	Locals map[*Input][]Row
	// RecomputedKeys lists further keys that [Tree.Advance] evaluates in this state.
	RecomputedKeys []Row
	// Sources has FROM items, without aliases, to read in place of inputs.
	Sources map[*Input]string
	Thresholds
	// OnAdvance, if set, receives the operators that the changes of [Tree.Advance] have reached. It is for tests.
	OnAdvance func(operatorNames []string)
	// IsUrgent prevents work that only speeds up later calls of [Tree.Advance].
	IsUrgent bool

	// kept is never modified after a transition, so copies of a State share it.
	kept map[keeper][]Row
	// indexes is by the text of the indexed values. It has nil for one that was needed once.
	indexes map[string]*valueIndex
	// transition is set during [Tree.Advance], and side is the state's index in it.
	transition *transition
	side       int
	// outer has the rows for which a correlated operator is being formatted.
	outer outerRows
	// isExecuting is true for SQL that the proposal's own transaction runs.
	isExecuting bool
	// maxSQLBytes, unless it is 0, makes formatting call reject as soon as a selection is longer.
	maxSQLBytes int
	// simulatesTransition gives joins the hints that they have during [Tree.Advance].
	simulatesTransition bool
}

// Thresholds says how much a State keeps.
type Thresholds struct {
	// MinTotalledRows is the size from which a group's sums and counts are kept and corrected.
	MinTotalledRows int
	// MaxUnindexedTotals is the number of kept rows up to which smaller groups are kept too, if no index finds them.
	MaxUnindexedTotals int
	// SpareCandidateCount is the number of rows that a top-N keeps beyond its limit.
	SpareCandidateCount int
	// MinIndexedRows is the size from which a table that lacks an index gets one in memory.
	MinIndexedRows int
}

// keeper is a part of a tree whose rows a State keeps.
type keeper interface {
	// computeRows returns the rows for the later state of t, from that state alone.
	computeRows(t *transition) []Row
	// advanceRows returns the rows for the later state of t, given those for the earlier one.
	advanceRows(t *transition, rows []Row) []Row
}

func (s *State) getCopy(input *Input) (rows []Row, isCopied bool) {
	rows, isCopied = s.Locals[input]
	return rows, isCopied && (!s.isExecuting || input.Kind != InputTemporary && s.Sources[input] == "")
}

// listOutputNames returns the columns that a subquery on source must return.
func (s *State) listOutputNames(source operator) []string {
	return listNames(s.listOutputColumns(source))
}

func (s *State) listOutputColumns(source operator) []*column {
	return filterSlice(source.listColumns(), func(column *column) bool { return column.isUsed || s.isExecuting && column.locatesTarget })
}

// Query is a query whose columns have the type text.
type Query struct {
	SQL         string
	ColumnCount int
}

func newQuery(rows selection, columns []*column) Query {
	// OFFSET keeps PostgreSQL from evaluating a column once for each reference.
	return Query{SQL: rows.nest(listNames(unite(columns)), " OFFSET 0").formatQuery(listTextValues(columns)), ColumnCount: len(columns)}
}
