package decompose

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Grouping is a query that joins tables, groups the joined rows, and judges each
// group on its own. Without aggregates, a group is one row of the first table.
// The query can be inside a view or a subquery that another one filters.
//
// A change of some keys alters only the groups that contain a joined row with
// one of those keys, before or after the change.
type Grouping struct {
	// Tables has the table of each FROM item, in order. Each has a key.
	Tables []*catalog.Table
	// GroupCount is the number of expressions that identify a group.
	GroupCount int
	// Aggregates has the function of each aggregate call, if every call is a sum,
	// a count or an average that [Grouping.FormatCheckOnTotals] can replace.
	Aggregates []string
	// HasTotals is true if the result follows from each group's sums and counts.
	HasTotals bool

	schema *Schema
	sql    string
}

// groupedTree is a Grouping's parse tree, which its user may change.
type groupedTree struct {
	*tree
	// outer is nil unless it filters the rows of core.
	outer, core *pg.SelectStmt
	groups      []*pg.Node
	calls       []*pg.FuncCall
}

type view struct {
	Schema     string `json:"schema"`
	Name       string `json:"name"`
	IsVisible  bool   `json:"is_visible"`
	Definition string `json:"definition"`
}

var errNotGrouping = NewObstacle("Join plain tables, and group them by columns.", "it does not judge each group of joined rows on its own")

// AnalyzeGrouping proves that a check is a Grouping. Every error is an *Obstacle.
func (s *Schema) AnalyzeGrouping(sql string) (*Grouping, error) {
	sql, err := s.expandView(sql)
	if err != nil {
		return nil, err
	}
	grouping := &Grouping{schema: s, sql: sql}
	parsed, err := grouping.parse()
	if err != nil {
		return nil, err
	}
	traits, err := s.newPurityChecker().checkTree(parsed.root)
	if err = cmp.Or(err, checkDeparsing(parsed.root)); err != nil {
		return nil, err
	}
	for _, joined := range parsed.references {
		if joined.table == nil || joined.image != ImageCurrent || len(joined.table.Key) == 0 || parsed.aliasCounts[joined.alias] > 1 {
			return nil, errNotGrouping
		}
		grouping.Tables = append(grouping.Tables, joined.table)
	}
	grouping.GroupCount = len(parsed.groups)
	if grouping.HasTotals = parsed.hasTotals(); grouping.HasTotals {
		for _, call := range parsed.calls {
			grouping.Aggregates = append(grouping.Aggregates, getFunctionName(call))
		}
	}
	if traits.GeneratesValues || (grouping.GroupCount == 0 && !grouping.HasTotals) {
		return nil, errNotGrouping
	}
	return grouping, nil
}

// expandView replaces a query's only FROM item by its definition, if it is a view.
func (s *Schema) expandView(sql string) (string, error) {
	statements, err := syntax.Parse(sql)
	if err != nil || len(statements) != 1 {
		return "", errNotGrouping
	}
	items := statements[0].Node.GetSelectStmt().GetFromClause()
	if len(items) != 1 {
		return sql, nil
	}
	relation := items[0].GetRangeVar()
	index := slices.IndexFunc(s.Views, func(candidate view) bool {
		return candidate.Name == relation.GetRelname() && (candidate.Schema == relation.Schemaname || (relation.Schemaname == "" && candidate.IsVisible))
	})
	if index < 0 {
		return sql, nil
	}
	definition, err := syntax.Parse(s.Views[index].Definition)
	if err != nil {
		return "", errNotGrouping
	}
	items[0].Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{
		Subquery: definition[0].Node, Alias: cmp.Or(relation.Alias, &pg.Alias{Aliasname: relation.Relname}),
	}}
	if err := checkDeparsing(statements[0].Node); err != nil {
		return "", err
	}
	return syntax.FormatStatement(statements[0].Node)
}

func (g *Grouping) parse() (*groupedTree, error) {
	parsed, err := g.schema.parseTree(g.sql)
	if err != nil {
		return nil, err
	}
	t := &groupedTree{tree: parsed, core: parsed.root.GetSelectStmt()}
	if items := t.core.GetFromClause(); len(items) == 1 && items[0].GetRangeSubselect() != nil {
		subquery := items[0].GetRangeSubselect()
		t.outer, t.core = t.core, subquery.Subquery.GetSelectStmt()
		// The rewrites add columns to the subquery's rows.
		if len(t.outer.GroupClause) > 0 || t.outer.HavingClause != nil || t.hasAggregate(t.outer) ||
			containsColumn(t.outer.WhereClause, func(_, name string) bool { return name == "*" || name == subquery.Alias.GetAliasname() }) {
			return nil, errNotGrouping
		}
	}
	if len(t.core.GetFromClause()) == 0 {
		return nil, errNotGrouping
	}
	for _, step := range []func() error{t.checkClauses, t.findGroups, t.checkOuterJoins} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// hasAggregate reports whether query's own select list or order combines rows.
func (t *groupedTree) hasAggregate(query *pg.SelectStmt) bool {
	return len(t.listAggregates(&pg.SelectStmt{TargetList: query.TargetList, SortClause: query.SortClause})) > 0
}

// checkClauses rejects whatever relates one group to another. A check's result
// matters only in whether it is empty, so it also drops the order of the rows.
func (t *groupedTree) checkClauses() error {
	for _, candidate := range t.listAggregates(t.core) {
		call, _ := candidate.(*pg.FuncCall)
		if call == nil || call.Over != nil {
			return errNotGrouping
		}
		t.calls = append(t.calls, call)
	}
	return walkUntilError(t.root, func(node any) error {
		switch node := node.(type) {
		case *pg.SelectStmt:
			isLimitHarmless := node == t.root.GetSelectStmt() && node.LimitCount.GetAConst().GetIval().GetIval() > 0
			if (node != t.core && node != t.outer) || node.Op != pg.SetOperation_SETOP_NONE || node.WithClause != nil || node.LimitOffset != nil ||
				(node.LimitCount != nil && !isLimitHarmless) || slices.ContainsFunc(node.DistinctClause, func(on *pg.Node) bool { return on.GetNode() != nil }) {
				return errNotGrouping
			}
			node.SortClause, node.LimitCount, node.LimitOption, node.DistinctClause = nil, nil, pg.LimitOption_LIMIT_OPTION_DEFAULT, nil
		case *pg.RangeFunction, *pg.RangeTableFunc, *pg.JsonTable, *pg.GroupingSet, *pg.CollateClause:
			return errNotGrouping
		}
		return nil
	})
}

func (t *groupedTree) findGroups() error {
	if first := t.references[0]; len(t.calls)+len(t.core.GroupClause) == 0 && t.core.HavingClause == nil && first.table != nil {
		for _, column := range first.table.Key {
			t.groups = append(t.groups, makeColumn(first.alias, column))
		}
		return nil
	}
	for _, item := range t.core.GroupClause {
		// GROUP BY can name an output column, unless an input column has that name.
		qualifier, name := syntax.SplitName(item.GetColumnRef().GetFields())
		index := int(item.GetAConst().GetIval().GetIval()) - 1
		if qualifier == "" && name != "" && !slices.ContainsFunc(t.references, func(joined *reference) bool { return joined.hasColumn("", name) }) {
			index = slices.IndexFunc(t.core.TargetList, func(target *pg.Node) bool { return target.GetResTarget().GetName() == name })
		}
		if index >= len(t.core.TargetList) || item.GetRowExpr() != nil || (index >= 0 && slices.ContainsFunc(t.core.TargetList, isStarTarget)) {
			return errNotGrouping
		} else if index >= 0 {
			item = t.core.TargetList[index].GetResTarget().Val
		}
		t.groups = append(t.groups, item)
	}
	t.core.GroupClause = t.groups
	return nil
}

// checkOuterJoins requires that a row of NULLs, which no key identifies, is in
// the same group as the matches that replace it.
func (t *groupedTree) checkOuterJoins() error {
	if slices.ContainsFunc(t.groups, t.readsNullableTable) {
		return errNotGrouping
	}
	return walkUntilError(t.core.FromClause, func(node any) error {
		if join, ok := node.(*pg.JoinExpr); ok {
			isAfterOuterJoin := join.Jointype == pg.JoinType_JOIN_INNER && join.Larg.GetJoinExpr().GetJointype() == pg.JoinType_JOIN_LEFT
			if isAfterOuterJoin || join.Rarg.GetJoinExpr() != nil {
				return errNotGrouping
			}
		}
		return nil
	})
}

// readsNullableTable reports whether expression may read the right side of a LEFT JOIN.
func (t *groupedTree) readsNullableTable(expression *pg.Node) bool {
	return containsColumn(expression, func(qualifier, name string) bool {
		// A bare name that two tables have is a USING column, and so the left one's.
		isLeft := slices.ContainsFunc(t.references, func(joined *reference) bool { return !joined.isNullable && joined.hasColumn(qualifier, name) })
		return !isLeft && slices.ContainsFunc(t.references, func(joined *reference) bool { return joined.isNullable })
	})
}

func (t *groupedTree) hasTotals() bool {
	isInexact := func(joined *reference) bool {
		return joined.isNullable || slices.ContainsFunc(joined.table.Columns, func(column catalog.Column) bool { return !column.IsDeterministic })
	}
	if len(t.calls) == 0 || slices.ContainsFunc(t.references, isInexact) || slices.ContainsFunc(t.calls, func(call *pg.FuncCall) bool {
		return call.AggDistinct || !slices.Contains([]string{"sum", "count", "avg"}, getFunctionName(call))
	}) {
		return false
	}
	// A column that merely depends on the group's key has no value in the totals.
	replaced, err := (&Grouping{schema: t.schema, sql: t.getSQL()}).parse()
	if err != nil {
		return false
	}
	replaced.replaceTotals(func(int) *pg.Node { return pg.MakeAConstIntNode(0, 0) }, func(int) *pg.Node { return pg.MakeAConstIntNode(0, 0) })
	return !containsColumn(append(slices.Clone(replaced.core.TargetList), replaced.core.HavingClause), func(string, string) bool { return true })
}

// getSQL returns the text of the tree as it is now, or "".
func (t *groupedTree) getSQL() string {
	sql, _ := syntax.FormatStatement(t.root) // No caller accepts an empty text.
	return sql
}

func (r *reference) hasColumn(qualifier, name string) bool {
	return r.table != nil && r.table.FindColumn(name) >= 0 && (qualifier == "" || qualifier == r.alias)
}

func containsColumn(root any, matches func(qualifier, name string) bool) (found bool) {
	syntax.Walk(root, func(node any) bool {
		if column, ok := node.(*pg.ColumnRef); ok {
			found = found || matches(syntax.SplitName(column.Fields))
		}
		return !found
	})
	return found
}

func isStarTarget(target *pg.Node) bool {
	return containsColumn(target, func(_, name string) bool { return name == "*" }) || target.GetResTarget().GetVal().GetAIndirection() != nil
}

func getFunctionName(call *pg.FuncCall) string {
	_, name := syntax.SplitName(call.GetFuncname())
	return name
}

func makeColumn(names ...string) *pg.Node {
	var fields []*pg.Node
	for _, name := range names {
		fields = append(fields, pg.MakeStrNode(name))
	}
	return pg.MakeColumnRefNode(fields, 0)
}
