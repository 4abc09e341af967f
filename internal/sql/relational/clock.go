package relational

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// transactionTime is now(). It occurs only inside a *clockValue.
type transactionTime struct{}

func formatTransactionTime(state *State) string {
	if state.isExecuting {
		return "pg_catalog.now()"
	}
	return syntax.QuoteLiteral(state.Now.UTC().Format("2006-01-02 15:04:05.999999Z07:00")) + "::pg_catalog.timestamptz"
}

// clockValue is a largest expression that depends only on the transaction's time.
// One such as date_trunc('month', now()) is usually the same on a branch and in the landing.
type clockValue struct{ value expression }

func newClockValue(typeName string) expression {
	return expression{&clockValue{expression{transactionTime{}, "::pg_catalog." + typeName}}}
}

// lowerValueFunction returns the value of CURRENT_DATE and its relatives, and nil for others such as CURRENT_USER.
func lowerValueFunction(function *pg.SQLValueFunction) expression {
	typeNames := map[string]string{
		"CURRENT_DATE": "date", "CURRENT_TIME": "timetz", "CURRENT_TIMESTAMP": "timestamptz", "LOCALTIME": "time", "LOCALTIMESTAMP": "timestamp",
	}
	keyword, hasPrecision := strings.CutSuffix(strings.TrimPrefix(function.Op.String(), "SVFOP_"), "_N")
	switch {
	case typeNames[keyword] == "":
		return nil
	case hasPrecision:
		return newClockValue(fmt.Sprintf("%s(%d)", typeNames[keyword], function.Typmod))
	default:
		return newClockValue(typeNames[keyword])
	}
}

// mergeClockValues replaces node by one clock value if it is a call, a cast or an
// operation whose references, those of t from firstValue on, are all clock values.
func (t *template) mergeClockValues(node *pg.Node, firstValue int) {
	references := slices.Concat(t.values[firstValue:]...)
	isOperation := node.GetFuncCall() != nil || node.GetTypeCast() != nil || node.GetAExpr() != nil
	// With t.convert, column references can remain in node.
	if t.convert != nil || !isOperation || len(references) == 0 || len(listParts[*clockValue](references)) < len(references) {
		return
	}
	merged := t.split(DeparseExpression(node))
	if len(listParts[string](merged))+len(listParts[*clockValue](merged)) == len(merged) {
		node.Node = t.newParameter(expression{&clockValue{merged}}).Node
	}
}

// readClock fills t.changedClockValues for the operators below root, in at most one round trip.
func (t *transition) readClock(root operator) {
	if t.states[0].Now.Equal(t.states[1].Now) {
		return
	}
	values := listClockValues(root)
	queries := mapSlice(values, func(clock *clockValue) Query {
		return Query{SQL: fmt.Sprintf(`SELECT WHERE ROW(%s)::pg_catalog.text OPERATOR(pg_catalog.<>) ROW(%s)::pg_catalog.text COLLATE pg_catalog."C"`,
			clock.value.format(t.states[0]), clock.value.format(t.states[1]))}
	})
	for index, rows := range t.readAfter(queries...) {
		if len(rows) > 0 {
			t.changedClockValues = append(t.changedClockValues, values[index])
		}
	}
}

func listClockValues(root operator) []*clockValue {
	return listParts[*clockValue](listAllExpressions(root)...)
}

// A clock range covers the times from clockRangeStart to ClockRangeDuration after a scan's.
const (
	clockRangeStart    = -time.Minute
	ClockRangeDuration = time.Hour
)

// needsClockRange reports whether f compares the clock with a value that no index of the table
// has. A clock range reads the whole table, so it is left out if the statement, which has read
// at most maxReadRowCount rows, does not.
func (f *filter) needsClockRange(state *State, maxReadRowCount int) bool {
	value, bound := f.predicate.splitBound()
	source := findFilteredScan(f)
	isInequality := !f.predicate.isEquality && strings.HasPrefix(f.predicate.operator, `OPERATOR("pg_catalog".`)
	isClock := len(listParts[*clockValue](bound)) > 0 && !bound.readsTables()
	return isInequality && isClock && !isCorrelated(f) && source != nil &&
		source.isIndexable(state) && source.input.relation.RowCount <= maxReadRowCount && !source.hasIndexFor(term{value: value})
}

func listRangeLimits(rangeTime time.Time) (first, last *State) {
	return &State{Now: rangeTime.Add(clockRangeStart)}, &State{Now: rangeTime.Add(ClockRangeDuration)}
}

// addClockRange gives state an empty index for the rows for which f has different results at the times around rangeTime.
func (f *filter) addClockRange(state *State, rangeTime time.Time) *valueIndex {
	first, last := listRangeLimits(rangeTime)
	index := newValueIndex(findFilteredScan(f), nil, []string{"(" + f.predicate.value.format(first) + ") IS DISTINCT FROM (" + f.predicate.value.format(last) + ")"})
	index.rangeTime = rangeTime
	state.indexes[f.getIndexName()] = index
	return index
}

func (f *filter) indexClockRange(t *transition) {
	var pending pendingReads
	t.queueIndexEntries(&pending, f.addClockRange(t.states[1], t.states[1].Now), 1)
	t.readPending(&pending)
}

// RenewClockRanges makes the clock ranges of state start at state.Now. It reads their tables.
func (t *Tree) RenewClockRanges(state *State, read ReadFunction) error {
	state.indexes = maps.Clone(state.indexes)
	scan := newTransition(nil, state, nil, read)
	for _, candidate := range listOperatorsOfType[*filter](t.rows) {
		if state.indexes[candidate.getIndexName()] != nil {
			candidate.indexClockRange(scan)
		}
	}
	return scan.err
}

func (f *filter) getIndexName() string { return "clock range of " + f.predicate.value.format(&State{}) }

// findFilteredScan returns the scan below the filters at the top of source, or nil.
func findFilteredScan(source operator) *scan {
	top, isFilter := source.(*filter)
	if isFilter {
		return findFilteredScan(top.child)
	}
	table, _ := source.(*scan)
	return table
}

// restrictToClockRange returns the keys of the clock range's index, if that covers both states.
func (f *filter) restrictToClockRange(t *transition) []restriction {
	index := t.states[1].indexes[f.getIndexName()]
	if index == nil {
		return nil
	}
	value, bound := f.predicate.splitBound()
	first, last := listRangeLimits(index.rangeTime)
	isCovered := mapSlice(t.states[:], func(state *State) string {
		return fmt.Sprintf("(%s) BETWEEN SYMMETRIC (%s) AND (%s)", bound.format(state), bound.format(first), bound.format(last))
	})
	// A timestamp's conversion to timestamptz is not monotonic where daylight saving time starts.
	if value.getColumn() == nil || value.getColumn().dataType.Name == "pg_catalog.timestamptz" {
		isCovered = append(isCovered, "pg_catalog.pg_typeof("+bound.format(first)+") OPERATOR(pg_catalog.<>) 'timestamp'::pg_catalog.regtype")
	}
	keys, isFound := index.findKeys([]Row{{}})
	if !isFound || len(t.readAfter(Query{SQL: "SELECT WHERE " + formatConjunction(isCovered)})[0]) == 0 {
		return nil
	}
	return restrictToKeys(index.scan.listLocators(), keys)
}
