package decompose

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// The queries in this file have one parameter: a jsonb array of columns, each an
// array of text values. They are for a session in the proposal's transaction.
//
// A row of totals has the values of the group's expressions, its number of joined
// rows, and for each aggregate the sum and the number of its arguments.

// FormatArgumentRows returns a set-returning call with the parameter's column at index.
func FormatArgumentRows(index int) string {
	return fmt.Sprintf("pg_catalog.jsonb_array_elements_text(pg_catalog.jsonb_array_element($1::pg_catalog.jsonb, %d))", index)
}

func formatMembership(expression string, index int, typeName string) string {
	return fmt.Sprintf("(%s) = ANY (ARRAY(SELECT %s::%s))", expression, FormatArgumentRows(index), typeName)
}

// listKeyTests tests each key column against the parameter's columns from first on.
func (r *reference) listKeyTests(first int) (tests []string) {
	for index, name := range r.table.Key {
		tests = append(tests, formatMembership(JoinColumns(r.alias, []string{name}), first+index, r.table.Columns[r.table.FindColumn(name)].TypeName))
	}
	return tests
}

// FormatUsedValues returns a query for each of Tables. For the keys in its
// parameter it returns the key's columns, and then all that g reads of the row.
func (g *Grouping) FormatUsedValues() (queries []string, err error) {
	t, err := g.parse()
	if err != nil {
		return nil, err
	}
	isUsed := map[string]bool{}
	syntax.Walk(t.core, func(node any) bool {
		if join, ok := node.(*pg.JoinExpr); ok {
			for _, name := range syntax.GetNames(join.UsingClause) {
				isUsed[name] = true
			}
		}
		return true
	})
	// A name that is no column is a star, a whole row or a function of one.
	usesWholeRows := containsColumn(t.core, func(qualifier, name string) bool {
		isUsed[name] = true
		return !slices.ContainsFunc(t.references, func(joined *reference) bool { return joined.hasColumn(qualifier, name) })
	})
	for _, joined := range t.references {
		used := slices.DeleteFunc(joined.table.ListColumnNames(), func(name string) bool { return !usesWholeRows && !isUsed[name] })
		queries = append(queries, fmt.Sprintf("SELECT %s, ROW(%s) FROM %s %s WHERE %s", JoinColumns(joined.alias, joined.table.Key),
			JoinColumns(joined.alias, used), joined.table.QualifiedName, syntax.QuoteIdentifier(joined.alias), strings.Join(joined.listKeyTests(0), " AND ")))
	}
	return queries, nil
}

// FormatContents returns a query for the groups, or with hasTotals their totals.
// changedParts has one such query for each of Tables, for the joined rows whose
// first changed key is that table's. Their parameter has the key columns of each
// table in turn.
func (g *Grouping) FormatContents(hasTotals bool) (whole string, changedParts []string, err error) {
	t, err := g.parse()
	if err != nil {
		return "", nil, err
	}
	values := slices.Clone(t.groups)
	if hasTotals {
		values = append(values, makeAggregate("count", &pg.FuncCall{AggStar: true}))
		for _, call := range t.calls {
			sum := pg.MakeAConstIntNode(0, 0)
			if getFunctionName(call) != "count" {
				sum = makeAggregate("sum", call)
			}
			values = append(values, sum, makeAggregate("count", call))
		}
	}
	query := &pg.SelectStmt{TargetList: makeTargets(values), FromClause: t.core.FromClause, GroupClause: makeOrdinals(len(t.groups))}
	// A match that such a condition rejects still removes a row of NULLs.
	conditions := slices.DeleteFunc(listConjuncts(t.core.WhereClause), t.readsNullableTable)
	var earlierTests []string
	columnCount := 0
	for _, joined := range t.references {
		tests := joined.listKeyTests(columnCount)
		columnCount += len(tests)
		part, err := formatQuery(query, conditions, slices.Concat(tests, earlierTests)...)
		if err != nil {
			return "", nil, err
		}
		changedParts, earlierTests = append(changedParts, part), append(earlierTests, "("+strings.Join(tests, " AND ")+") IS NOT TRUE")
	}
	whole, err = formatQuery(query, conditions)
	return whole, changedParts, err
}

// FormatCheckOnGroups returns the check for the groups whose expressions, of these
// types, are each in a column of the parameter or, with includesNulls, are NULL.
// It covers all groups if typeNames is nil. With listsGroups it returns the
// failing groups instead of its own columns.
func (g *Grouping) FormatCheckOnGroups(typeNames []string, includesNulls, listsGroups bool) (string, error) {
	t, err := g.parse()
	if err != nil {
		return "", err
	}
	var tests []string
	for index, typeName := range typeNames {
		expression := syntax.FormatExpression(t.groups[index])
		if tests = append(tests, formatMembership(expression, index, typeName)); includesNulls {
			tests[index] += fmt.Sprintf(" OR (%s) IS NULL", expression)
		}
	}
	if t.core.WhereClause, err = joinConditions(listConjuncts(t.core.WhereClause), tests...); err != nil {
		return "", err
	}
	if groupTargets := makeTargets(t.groups); listsGroups && t.outer == nil {
		t.core.TargetList = groupTargets
	} else if listsGroups {
		t.core.TargetList, t.outer.TargetList = append(t.core.TargetList, groupTargets...), nil
		for _, target := range groupTargets {
			t.outer.TargetList = append(t.outer.TargetList, pg.MakeResTargetNodeWithVal(makeColumn(target.GetResTarget().Name), 0))
		}
	}
	return syntax.FormatStatement(t.root)
}

// FormatMergedTotals returns a query that adds up rows of totals by group. The
// parameter has their columns, which are of these types, and a column of signs.
func (g *Grouping) FormatMergedTotals(typeNames []string) string {
	var arguments, names, values, ordinals []string
	for index, typeName := range typeNames {
		name := formatValueName(index)
		value := fmt.Sprintf("coalesce(pg_catalog.sum(%s::pg_catalog.numeric * sign::pg_catalog.int4), 0)", name)
		if index < g.GroupCount {
			value, ordinals = name+"::"+typeName, append(ordinals, fmt.Sprint(index+1))
		}
		arguments, names, values = append(arguments, FormatArgumentRows(index)), append(names, name), append(values, value+" AS "+name)
	}
	sql := fmt.Sprintf("SELECT %s FROM ROWS FROM (%s, %s) totals (%s, sign)",
		strings.Join(values, ", "), strings.Join(arguments, ", "), FormatArgumentRows(len(typeNames)), strings.Join(names, ", "))
	if g.GroupCount == 0 {
		return sql
	}
	return fmt.Sprintf("SELECT * FROM (%s GROUP BY %s) merged WHERE %s > 0", sql, strings.Join(ordinals, ", "), formatValueName(g.GroupCount))
}

// FormatCheckOnTotals returns the check for the parameter of FormatMergedTotals.
func (g *Grouping) FormatCheckOnTotals(typeNames []string) (string, error) {
	t, err := g.parse()
	if err != nil {
		return "", err
	}
	merged, err := syntax.Parse("SELECT FROM (" + g.FormatMergedTotals(typeNames) + ") pgland_totals")
	if err != nil {
		return "", err
	}
	var aggregates []*pg.Node
	for index, function := range g.Aggregates {
		sumIndex := g.GroupCount + 1 + 2*index
		sql := formatValueName(sumIndex+1) + "::pg_catalog.int8"
		switch function {
		case "sum":
			sql = fmt.Sprintf("(CASE WHEN %s > 0 THEN %s END)::%s", sql, formatValueName(sumIndex), typeNames[sumIndex])
		case "avg":
			sql = fmt.Sprintf("%s / nullif(%s, 0)", formatValueName(sumIndex), sql)
		}
		aggregate, err := parseExpression(sql)
		if err != nil {
			return "", err
		}
		aggregates = append(aggregates, aggregate)
	}
	t.replaceTotals(func(index int) *pg.Node { return makeColumn(formatValueName(index)) }, func(index int) *pg.Node { return aggregates[index] })
	t.core.FromClause, t.core.WhereClause = merged[0].Node.GetSelectStmt().FromClause, t.core.HavingClause
	t.core.GroupClause, t.core.HavingClause = nil, nil
	return syntax.FormatStatement(t.root)
}

// replaceTotals replaces the group's expressions and the aggregates in the select
// list and the HAVING clause, by their indexes.
func (t *groupedTree) replaceTotals(getGroup, getAggregate func(index int) *pg.Node) {
	var groups []proto.Message
	for _, group := range t.groups {
		groups = append(groups, removeLocations(group))
	}
	for _, node := range t.core.TargetList {
		target := node.GetResTarget()
		_, columnName := syntax.SplitName(target.Val.GetColumnRef().GetFields())
		target.Name = cmp.Or(target.Name, columnName, getFunctionName(target.Val.GetFuncCall()))
	}
	replaceNodes(&pg.SelectStmt{TargetList: t.core.TargetList, HavingClause: t.core.HavingClause}, func(node *pg.Node) *pg.Node {
		if index := slices.Index(t.calls, node.GetFuncCall()); index >= 0 {
			return getAggregate(index)
		}
		normalized := removeLocations(node)
		if index := slices.IndexFunc(groups, func(group proto.Message) bool { return proto.Equal(group, normalized) }); index >= 0 {
			return getGroup(index)
		}
		return nil
	})
}

func formatValueName(index int) string { return fmt.Sprintf("pgland_value_%d", index) }

func makeTargets(values []*pg.Node) (targets []*pg.Node) {
	for index, value := range values {
		targets = append(targets, pg.MakeResTargetNodeWithNameAndVal(formatValueName(index), value, 0))
	}
	return targets
}

func makeOrdinals(count int) (ordinals []*pg.Node) {
	for index := range count {
		ordinals = append(ordinals, pg.MakeAConstIntNode(int64(index+1), 0))
	}
	return ordinals
}

// makeAggregate returns a call of function with the arguments and the filter of call.
func makeAggregate(function string, call *pg.FuncCall) *pg.Node {
	return &pg.Node{Node: &pg.Node_FuncCall{FuncCall: &pg.FuncCall{
		Funcname: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode(function)}, Funcformat: pg.CoercionForm_COERCE_EXPLICIT_CALL,
		Args: call.Args, AggStar: call.AggStar, AggFilter: call.AggFilter,
	}}}
}

// joinConditions returns the conjunction of conditions and tests, or nil.
func joinConditions(conditions []*pg.Node, tests ...string) (*pg.Node, error) {
	conditions = slices.Clone(conditions)
	for _, test := range tests {
		condition, err := parseExpression(test)
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, condition)
	}
	if len(conditions) < 2 {
		return cmp.Or(conditions...), nil
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, 0), nil
}

func formatQuery(query *pg.SelectStmt, conditions []*pg.Node, tests ...string) (sql string, err error) {
	query.Op, query.LimitOption = pg.SetOperation_SETOP_NONE, pg.LimitOption_LIMIT_OPTION_DEFAULT
	if query.WhereClause, err = joinConditions(conditions, tests...); err != nil {
		return "", err
	}
	return syntax.FormatStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
}
