package analyzer

// This file proves that a scan is the source of an insert, and no search: fewer rows in it give no further insert.

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// sourceFinder lists the sources of one statement.
type sourceFinder struct {
	*analyzer
	statement any
	// commonTables has the WITH queries of the statement and of its own query.
	commonTables []*pg.Node
}

// markInsertSource takes an insert into target, the output of its query, and the accesses of that query and its WITH clause.
// It sets decidesNoInsert for each scan of target that is a source, isSource for each source, and isMaximum. ON CONFLICT makes an insert depend on its values.
func (a *analyzer) markInsertSource(insert *pg.InsertStmt, output *relation, accesses []*access, target *tableDefinition) {
	query := insert.SelectStmt.GetSelectStmt()
	finder := sourceFinder{a, insert, slices.Concat(insert.WithClause.GetCtes(), query.GetWithClause().GetCtes())}
	names := finder.listSources(query)
	queries := []*pg.SelectStmt{query}
	syntax.Walk(slices.Concat(query.GetTargetList(), query.GetValuesLists()), func(node any) bool {
		link, isLink := node.(*pg.SubLink)
		if link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
			queries = append(queries, link.Subselect.GetSelectStmt())
		}
		return !isLink && !isNodeOf[*pg.FuncCall](node) && !isNodeOf[*pg.CaseExpr](node) // A function can return a set.
	})
	var maximumNames []*pg.RangeVar
	for _, candidate := range queries {
		if insert.OnConflictClause == nil && isMaximumQuery(candidate) {
			maximumNames = append(maximumNames, candidate.FromClause[0].GetRangeVar())
		}
	}
	for _, current := range accesses {
		current.isMaximum = current.isMaximum || slices.Contains(maximumNames, current.location.Name)
		current.isSource = current.isSource || slices.Contains(names, current.location.Name)
		current.decidesNoInsert = current.decidesNoInsert || current.table.RootOID == target.RootOID && slices.Contains(names, current.location.Name)
	}
	for _, value := range output.columns {
		if value.access != nil && slices.Contains(listOwnTables(query), value.access.location.Name) {
			value.access.isSource = true
		}
		// HAVING can select a group that has lost a row. The insert then has the values of that row.
		if len(query.GetGroupClause()) > 0 && value.access != nil && !value.isStored && slices.Contains(listOwnTables(query), value.access.location.Name) {
			value.addNullEquality(a.identifyColumn(value))
		}
	}
}

// isMaximumQuery reports whether query selects max() of one table, outside any call or CASE, and has no HAVING clause.
func isMaximumQuery(query *pg.SelectStmt) (hasMaximum bool) {
	if len(query.GetFromClause()) != 1 || query.FromClause[0].GetRangeVar() == nil || query.HavingClause != nil {
		return false
	}
	syntax.Walk(query.TargetList, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		hasMaximum = hasMaximum || name == "max"
		return !isCall && !isNodeOf[*pg.SubLink](node) && !isNodeOf[*pg.CaseExpr](node)
	})
	return hasMaximum
}

// listOwnTables returns the tables that are inner items of the FROM clause of query.
func listOwnTables(query *pg.SelectStmt) (names []*pg.RangeVar) {
	for _, item := range listInnerItems(query.GetFromClause()) {
		if item.GetRangeVar() != nil {
			names = append(names, item.GetRangeVar())
		}
	}
	return names
}

// listInnerItems replaces each join among items by its sides that are never null-extended.
func listInnerItems(items []*pg.Node) (inner []*pg.Node) {
	for _, item := range items {
		join := item.GetJoinExpr()
		switch {
		case join == nil:
			inner = append(inner, item)
		case join.Jointype == pg.JoinType_JOIN_INNER:
			inner = append(inner, listInnerItems([]*pg.Node{join.Larg, join.Rarg})...)
		case join.Jointype == pg.JoinType_JOIN_LEFT:
			inner = append(inner, listInnerItems([]*pg.Node{join.Larg})...)
		}
	}
	return inner
}

// listSources returns the tables from which query takes its rows, if no output row depends on the absence of another row of them.
func (f sourceFinder) listSources(query *pg.SelectStmt) (names []*pg.RangeVar) {
	if query == nil || query.HavingClause != nil || query.LimitCount != nil || query.LimitOffset != nil || syntax.Contains(query.TargetList, f.isAggregateCall) ||
		slices.ContainsFunc(query.DistinctClause, func(key *pg.Node) bool { return key.GetNode() != nil }) {
		return nil
	}
	if query.Op == pg.SetOperation_SETOP_UNION {
		return append(f.listSources(query.Larg), f.listSources(query.Rarg)...)
	}
	for _, item := range listInnerItems(query.FromClause) {
		names = append(names, f.listSources(item.GetRangeSubselect().GetSubquery().GetSelectStmt())...)
		name := item.GetRangeVar()
		if name == nil {
			continue
		}
		common := f.findCommonTable(name)
		names = append(names, cmp.Or(common.GetUpdateStmt().GetRelation(), common.GetDeleteStmt().GetRelation(), name))
		names = append(names, f.listSources(common.GetSelectStmt())...)
	}
	return names
}

// isAggregateCall is also true for a window function.
func (a *analyzer) isAggregateCall(node any) bool {
	call, isCall := node.(*pg.FuncCall)
	return isCall && (call.Over != nil || a.canCall(call, func(function *functionDefinition) bool { return function.IsAggregate }))
}

// findCommonTable returns the WITH query that name denotes, if nothing else in the statement has or uses that name. Otherwise it returns nil.
func (f sourceFinder) findCommonTable(name *pg.RangeVar) *pg.Node {
	index := slices.IndexFunc(f.commonTables, func(node *pg.Node) bool { return node.GetCommonTableExpr().Ctename == name.Relname })
	if index < 0 || name.Schemaname != "" {
		return nil
	}
	definition := f.commonTables[index].GetCommonTableExpr()
	hasOtherUse := syntax.Contains(f.statement, func(node any) bool {
		reference, isReference := node.(*pg.RangeVar)
		other, isDefinition := node.(*pg.CommonTableExpr)
		return isReference && reference != name && reference.Relname == name.Relname || isDefinition && other != definition && other.Ctename == name.Relname
	})
	if hasOtherUse {
		return nil
	}
	return definition.Ctequery
}

// isSourceOfLoop reports whether scan is a source of the query of a FOR loop, and each of inserts adds a list of values in every iteration of that loop.
func (a *analyzer) isSourceOfLoop(scan *access, inserts []*write) bool {
	body := scan.location.Body
	loop := scan.location.Fragment
	if body == nil || len(loop.IntoTargets) == 0 || !slices.Contains(sourceFinder{analyzer: a}.listSources(loop.Node.GetSelectStmt()), scan.location.Name) {
		return false
	}
	following := body.Fragments[slices.IndexFunc(body.Fragments, func(fragment syntax.Fragment) bool { return fragment.Node == loop.Node })+1:]
	if len(following) == 0 || strings.Count(following[0].Branch, "/") != strings.Count(loop.Branch, "/")+1 || !strings.HasPrefix(following[0].Branch, loop.Branch) {
		return false
	}
	branch := following[0].Branch
	if end := slices.IndexFunc(following, func(fragment syntax.Fragment) bool { return fragment.Branch != branch || fragment.IsCondition }); end >= 0 {
		following = following[:end]
	}
	return !slices.ContainsFunc(inserts, func(insert *write) bool {
		node := insert.target.location.Fragment.Node
		statement := node.GetInsertStmt()
		isList := len(statement.GetSelectStmt().GetSelectStmt().GetValuesLists()) > 0 && statement.OnConflictClause == nil && statement.WithClause == nil
		return !isList || !slices.ContainsFunc(following, func(fragment syntax.Fragment) bool { return fragment.Node == node })
	})
}
