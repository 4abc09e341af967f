package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// tieBreaker is a last sort key that makes an operator deterministic. Without it, a
// scan could find that one of two tied rows is the duplicate, and the statement that
// is restricted to that row could then find that the other one is.
type tieBreaker struct{ columns []*column }

func (b *tieBreaker) format() string {
	if len(b.columns) == 1 {
		return b.columns[0].name
	}
	return "ROW(" + joinList(listNames(b.columns)) + ")"
}

// chooseColumns selects columns of source that tell apart any rows whose difference matters.
func (b *tieBreaker) chooseColumns(source operator) {
	chosen := source.chooseKey()
	b.columns = chosen.columns
	if !chosen.isUnique {
		b.columns = unite(b.columns, listComparable(listUsed(source.listColumns())))
	}
	markUsed(b.columns...)
}

// breakTies returns order, an ORDER BY clause or nil, with a tie-breaker. Without a
// clause, the order that source already has is kept.
func breakTies(order expression, source operator) expression {
	switch {
	case len(order) > 0:
		return append(slices.Clip(order), ", ", &tieBreaker{})
	case keepsOwnOrder(source):
		return nil
	default:
		return expression{" ORDER BY ", &tieBreaker{}}
	}
}

// findOrderSource returns the operator below the filters and plain projections of source, which keep its order.
func findOrderSource(source operator) operator {
	switch source := source.(type) {
	case *filter:
		return findOrderSource(source.child)
	case *project:
		if !slices.ContainsFunc(source.definitions, func(definition definition) bool { return definition.value.returnsSet() }) {
			return findOrderSource(source.child)
		}
	}
	return source
}

// hasImplicitOrder reports whether PostgreSQL gives the rows of source an order on which queries rely without an
// ORDER BY: that of the branches of UNION ALL, of VALUES, of a function's result or of a recursive query.
func hasImplicitOrder(source operator) bool {
	switch source := findOrderSource(source).(type) {
	case *setOperation:
		return source.keyword == unionAll
	case *opaque:
		return len(source.columns) > 0
	case *project:
		return isSequence(source)
	case *stored:
		return hasImplicitOrder(source.child)
	case *sort:
		return hasImplicitOrder(source.child)
	}
	return false
}

// isSequence reports whether source has the same order in every evaluation, because it scans no table.
func isSequence(source operator) bool {
	switch source := findOrderSource(source).(type) {
	case *opaque:
		return len(source.children) == 0
	case *project:
		return isSequence(source.child)
	}
	return false
}

// rejectReorderingFilter rejects a filter with a subquery above the operator that orders source.
// Its rewritten form can be planned as a join, which keeps no order, where the original is not.
func rejectReorderingFilter(source operator) {
	origin := findOrderSource(source)
	for ; source != origin; source = source.getNode().children[0] {
		current, isFilter := source.(*filter)
		if isFilter && len(listParts[*subquery](current.predicate.value)) > 0 && (isOrdered(origin) || hasImplicitOrder(origin)) {
			reject("a result that depends on the order of rows that a subquery filters, without an ORDER BY")
		}
	}
}

// markOrderUse sets [Input.IsOrderUsed] for each temporary table whose order source can have.
func markOrderUse(source operator) {
	for _, input := range listOrderingTables(source) {
		input.IsOrderUsed = true
	}
}

// listOrderingTables returns the temporary tables whose order source can have. A join often keeps that of one side.
func listOrderingTables(source operator) []*Input {
	switch source := source.(type) {
	case *scan:
		if source.input.Kind == InputTemporary {
			return []*Input{source.input}
		}
	case *aggregate:
		return nil
	case *sort:
		if len(source.order) > 0 {
			return nil
		}
	}
	return slices.Concat(mapSlice(source.getNode().children, listOrderingTables)...)
}

// GetInsertedTemporaryTable returns the temporary table in whose order an INSERT or a CREATE TABLE AS writes its rows, or nil.
func (t *Tree) GetInsertedTemporaryTable() *Input {
	table, isScan := findOrderSource(t.plan.source).(*scan)
	if isScan && t.isInsert() && table.input.Kind == InputTemporary {
		return table.input
	}
	return nil
}

// ListJoinedTemporaryTables returns the temporary tables below the joins of an INSERT or a CREATE TABLE AS without an order of its own.
func (t *Tree) ListJoinedTemporaryTables() []*Input {
	if !t.isInsert() || !t.plan.isDivisible || t.GetInsertedTemporaryTable() != nil {
		return nil
	}
	return listOrderingTables(t.plan.source)
}

// IsRestrictedSequentially reports whether [Tree.Restrict] reads [Tree.GetInsertedTemporaryTable] in its physical
// order: the table has no index, and no filter has a subquery that can become a join.
func (t *Tree) IsRestrictedSequentially() bool {
	table := t.GetInsertedTemporaryTable().relation
	for source := t.plan.source; source != findOrderSource(source); source = source.getNode().children[0] {
		if slices.ContainsFunc(listParts[*subquery](source.listExpressions()...), func(nested *subquery) bool { return nested.keyword != scalarKeyword }) {
			return false
		}
	}
	return len(table.Key)+len(table.IndexedColumns) == 0
}

// insertsInImplicitOrder reports whether an INSERT or a CREATE TABLE AS writes its rows in an order that no ORDER BY of its own gives.
func (t *Tree) insertsInImplicitOrder() bool {
	return t.isInsert() && (hasImplicitOrder(t.plan.source) || t.GetInsertedTemporaryTable() != nil)
}

func (t *Tree) isInsert() bool { return t.plan.isWrite && t.plan.target == nil }

// keepsOwnOrder reports whether a consumer without an ORDER BY takes the order of source instead of a
// tie-breaker. It rejects a source whose order matters, but can differ between two evaluations.
func keepsOwnOrder(source operator) bool {
	markOrderUse(source)
	rejectReorderingFilter(source)
	if isOrdered(source) {
		return true
	}
	if hasImplicitOrder(source) && !isSequence(source) {
		reject("a result that depends on the order of UNION ALL, VALUES or a function's rows, without an ORDER BY")
	}
	return hasImplicitOrder(source)
}

// breakTiesInClause is breakTies for the ORDER BY clause of a call.
func (t *template) breakTiesInClause(clause []*pg.Node, source operator) []*pg.Node {
	if len(clause) == 0 && keepsOwnOrder(source) {
		return nil
	}
	return append(clause, &pg.Node{Node: &pg.Node_SortBy{SortBy: &pg.SortBy{Node: t.newParameter(expression{&tieBreaker{}})}}})
}

// dependsOnOrder reports whether the result of an aggregate or a window function can depend on the order of peers.
func dependsOnOrder(call *pg.FuncCall) bool {
	_, name := syntax.SplitName(call.Funcname)
	return !call.AggDistinct && slices.Contains([]string{
		"any_value", "array_agg", "first_value", "json_agg", "json_agg_strict", "json_object_agg", "json_object_agg_strict", "jsonb_agg",
		"jsonb_agg_strict", "jsonb_object_agg", "jsonb_object_agg_strict", "last_value", "nth_value", "string_agg", "xmlagg",
	}, name)
}

// The bits of WindowDef.FrameOptions, from PostgreSQL's parsenodes.h.
const (
	frameRows           = 0x4
	frameUnboundedStart = 0x20
	frameUnboundedEnd   = 0x100
	frameExcludesPeers  = 0x10000 | 0x20000
)

// needsTieBreaker reports whether a window call depends on the order of peers. It
// rejects one that also depends on which rows are peers.
func needsTieBreaker(call *pg.FuncCall) bool {
	_, name := syntax.SplitName(call.Funcname)
	if slices.Contains([]string{"cume_dist", "dense_rank", "percent_rank", "rank"}, name) {
		return false
	}
	if slices.Contains([]string{"lag", "lead", "ntile", "row_number"}, name) {
		return true
	}
	hasOption := func(bits int32) bool { return call.Over.FrameOptions&bits != 0 }
	if !hasOption(frameRows) && !dependsOnOrder(call) {
		return false
	}
	isUnbounded := hasOption(frameUnboundedStart) && (hasOption(frameUnboundedEnd) || name == "first_value" && call.Over.EndOffset == nil)
	if hasOption(frameExcludesPeers) || !hasOption(frameRows) && !isUnbounded {
		reject("the window function %s with a frame that depends on peers", name)
	}
	return true
}
