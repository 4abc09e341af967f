package relational

import "slices"

// A full join repeats both its inputs, and a hint repeats the other side of its join, so generated SQL can double
// with each level. Its limit, without keys and copied rows, is baseSQLBytes plus maxSQLGrowth times the original's length.
const (
	baseSQLBytes = 1 << 20
	maxSQLGrowth = 32
)

func (a *Analysis) computeMaxSQLBytes() int {
	length := len(a.SQL)
	for _, described := range a.Relations {
		length += len(described.Definition)
	}
	return baseSQLBytes + maxSQLGrowth*length
}

func (s selection) countBytes() int {
	length := len(s.from)
	for _, condition := range s.conditions {
		length += len(condition)
	}
	return length
}

// checkSQLSize rejects the statement if rows exceeds s.maxSQLBytes.
func (s *State) checkSQLSize(rows selection) {
	if s != nil && s.maxSQLBytes > 0 && rows.countBytes() > s.maxSQLBytes {
		reject("a query whose generated SQL would exceed %d bytes", s.maxSQLBytes)
	}
}

// checkSQLSize formats, without data, the queries of [Tree.Scan], [Tree.Restrict] and [Tree.Advance].
func (t *Tree) checkSQLSize() {
	state := &State{maxSQLBytes: t.analysis.computeMaxSQLBytes(), simulatesTransition: true}
	state.checkSQLSize(t.rows.restrict(state, nil))
	state.checkSQLSize(t.rows.restrict(state, restrictToKeys(t.key, nil)))
	simulateChange(state, t.rows)
}

// simulateChange approximates the longest selection of source.listAffectedRows, and checks its size.
func simulateChange(state *State, source operator) selection {
	changes := mapSlice(listOperands(source), func(operand operator) selection { return simulateChange(state, operand) })
	candidates := []selection{formatRows(listUsed(source.listColumns()), nil)}
	switch source := source.(type) {
	case *join:
		if source.isLateral() {
			changes = []selection{selectLongest(changes[0], restrictToOuterColumns(state, source.left, source.right))}
		}
		for index, rows := range changes[:min(len(changes), len(source.children))] {
			candidates = append(candidates, source.combine(state, innerJoin, source.children[index], rows, nil))
		}
	case *filter:
		candidates = append(candidates, source.apply(state, simulateInputChange(state, source, changes[0])))
	case *project:
		candidates = append(candidates, source.apply(state, outerRows{selection: simulateInputChange(state, source, changes[0]), source: source.child}))
	default:
		state.checkSQLSize(source.restrict(state, restrictToKeys(source.chooseKey().columns, nil)))
	}
	longest := selectLongest(candidates...)
	state.checkSQLSize(longest)
	return longest
}

// simulateInputChange returns the longest of rows and the selections of the input rows that a subquery of parent affects.
func simulateInputChange(state *State, parent operator, rows selection) selection {
	for _, plan := range listPlans(parent.listExpressions()...) {
		rows = selectLongest(rows, restrictToOuterColumns(state, parent.getNode().children[0], plan))
	}
	return rows
}

func restrictToOuterColumns(state *State, outer, inner operator) selection {
	columns := filterSlice(outer.listColumns(), func(column *column) bool { return slices.Contains(inner.getNode().outerColumns, column) })
	return outer.restrict(state, restrictToKeys(columns, nil))
}

func selectLongest(candidates ...selection) selection {
	return slices.MaxFunc(candidates, func(left, right selection) int { return left.countBytes() - right.countBytes() })
}

// CheckSQLSize returns an [*UnsupportedError] if [Division.FormatSource] would be
// too large. Call it after [Division.SetAnchor] or [Division.ChooseKey].
func (d *Division) CheckSQLSize() (err error) {
	defer catchRejection(&err)
	state := &State{maxSQLBytes: d.maxSQLBytes}
	state.checkSQLSize(selection{from: d.formatSource(state, "SELECT")})
	return nil
}
