package shadow

// This file recognizes the batches of a loop that repeats a write with LIMIT until no row is left. batch_loop.go has the rules.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// removeLimit makes write cover all batches. It returns false unless the loop ends only when no row is left.
func (b *batchBlock) removeLimit(write *unbatchedWrite, kind string, fields blockFields, result iteration) bool {
	exit := result.exit
	if kind == "while" {
		condition := syntax.ParseExpression(fields.Condition.getSQL())
		first, isFirstKnown := b.scope.evaluateCondition(condition)
		later, isLaterKnown := result.scope.evaluateCondition(condition)
		if !isFirstKnown || !isLaterKnown || !first.hasOnlyTerms() || first[termConstant] < 0 {
			return false
		}
		exit = negateCondition(later)
	}
	target := b.findPlainTarget(write, 2)
	if kind == "fori" || len(b.extremes) > 0 || target == nil || !exit.hasOnlyTerms(termRowCount) || exit[termRowCount] != -1 {
		return false
	}
	query, keyReferences := findLimitedQuery(write.node)
	if query == nil || !b.isBatchOfKeys(query, keyReferences, write.node, target) {
		return false
	}
	limit, isKnown := write.scope.evaluate(query.LimitCount)
	maxFinalRowCount := exit[termConstant]
	if !isKnown || !limit.hasOnlyTerms() || maxFinalRowCount < 0 || maxFinalRowCount >= limit[termConstant] {
		return false
	}
	// An expression in ORDER BY could fail.
	if slices.ContainsFunc(query.SortClause, func(item *pg.Node) bool { return item.GetSortBy().Node.GetColumnRef() == nil }) {
		return false
	}
	write.limitedQuery = query
	write.isOrdered = len(query.SortClause) > 0
	*query = pg.SelectStmt{TargetList: query.TargetList, FromClause: query.FromClause, WhereClause: query.WhereClause}
	b.selectByKey(write, target)
	return true
}

// findLimitedQuery returns the query with LIMIT and the references that a write equates with its columns, for these conditions:
//
//	key IN (SELECT key ... LIMIT n)
//	key = ANY (ARRAY(SELECT key ... LIMIT n))
//	key IN (SELECT key FROM batch), or key = batch.key, where batch is the only WITH query or FROM item
func findLimitedQuery(write *pg.Node) (query *pg.SelectStmt, keyReferences []*pg.Node) {
	condition := *getWriteCondition(write)
	sources := slices.Concat(write.GetUpdateStmt().GetFromClause(), write.GetDeleteStmt().GetUsingClause())
	commonTables := (*getClauses(write).with).GetCtes()
	if len(sources) > 1 || len(commonTables) > 1 || (*getClauses(write).with).GetRecursive() {
		return nil, nil
	}
	resolveSource := func(source *pg.Node) (*pg.SelectStmt, string) {
		if len(commonTables) == 0 && len(source.GetRangeSubselect().GetAlias().GetColnames()) == 0 {
			return source.GetRangeSubselect().GetSubquery().GetSelectStmt(), source.GetRangeSubselect().GetAlias().GetAliasname()
		}
		relation := source.GetRangeVar()
		if len(commonTables) == 0 || relation == nil || relation.Schemaname != "" || relation.Relname != commonTables[0].GetCommonTableExpr().Ctename ||
			len(relation.Alias.GetColnames())+len(commonTables[0].GetCommonTableExpr().Aliascolnames) > 0 {
			return nil, ""
		}
		return commonTables[0].GetCommonTableExpr().Ctequery.GetSelectStmt(), getAlias(relation)
	}
	if len(sources) == 1 {
		query, alias := resolveSource(sources[0])
		return query, findJoinedKey(condition, alias, getWriteTarget(write))
	}
	link := condition.GetSubLink()
	tested := link.GetTestexpr()
	operation := condition.GetAExpr()
	isArray := operation.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY && slices.Equal(syntax.GetNames(operation.Name), []string{"="})
	switch {
	case isArray && operation.Rexpr.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK:
		link = operation.Rexpr.GetSubLink()
		tested = operation.Lexpr
	case link.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || len(link.OperName) > 0:
		return nil, nil
	}
	keyReferences = []*pg.Node{tested}
	if tested.GetRowExpr() != nil {
		keyReferences = tested.GetRowExpr().Args
	}
	query = link.Subselect.GetSelectStmt()
	if len(commonTables) == 0 {
		return query, keyReferences
	}
	var parts printer
	if len(query.FromClause) != 1 || len(query.TargetList) != 1 || len(keyReferences) != 1 || query.FromClause[0].GetRangeVar() == nil ||
		findColumnName(query.TargetList[0].GetResTarget().Val, query.FromClause[0].GetRangeVar()) != findColumnName(tested, getWriteTarget(write)) ||
		parts.formatQuery(query) != parts.formatQuery(&pg.SelectStmt{TargetList: query.TargetList, FromClause: query.FromClause}) {
		return nil, nil
	}
	query, _ = resolveSource(query.FromClause[0])
	return query, keyReferences
}

// findJoinedKey returns the reference to the column of target that condition equates with the column of alias that has the same name, or nil.
func findJoinedKey(condition *pg.Node, alias string, target *pg.RangeVar) []*pg.Node {
	if getOperator(condition) != "=" {
		return nil
	}
	operands := []*pg.Node{condition.GetAExpr().Lexpr, condition.GetAExpr().Rexpr}
	for index, operand := range operands {
		if slices.Equal(syntax.GetNames(operands[1-index].GetColumnRef().GetFields()), []string{alias, findColumnName(operand, target)}) {
			return []*pg.Node{operand}
		}
	}
	return nil
}

// isBatchOfKeys reports whether query only filters, sorts and limits target, and returns the key or the ctid that keyReferences name in write.
func (b *batchBlock) isBatchOfKeys(query *pg.SelectStmt, keyReferences []*pg.Node, write *pg.Node, target *catalog.Table) bool {
	var parts printer
	plain := &pg.SelectStmt{
		TargetList: query.TargetList, FromClause: query.FromClause, WhereClause: query.WhereClause, SortClause: query.SortClause,
		LimitCount: query.LimitCount, LimitOption: pg.LimitOption_LIMIT_OPTION_COUNT, LockingClause: query.LockingClause,
	}
	if query.LimitCount == nil || len(query.FromClause) != 1 || len(query.TargetList) != len(keyReferences) || parts.formatQuery(query) != parts.formatQuery(plain) {
		return false
	}
	relation := query.FromClause[0].GetRangeVar()
	if relation == nil || !relation.Inh || len(relation.Alias.GetColnames()) > 0 || b.findTarget(relation) != target {
		return false
	}
	var names []string
	for index, reference := range keyReferences {
		selected := query.TargetList[index].GetResTarget()
		name := findColumnName(reference, getWriteTarget(write))
		if selected.Name != "" || findColumnName(selected.Val, relation) != name {
			return false
		}
		names = append(names, name)
	}
	// Two partitions can have the same ctid.
	isRowAddress := slices.Equal(names, []string{"ctid"}) && len(target.ChildOIDs) == 0 && write.GetUpdateStmt().GetFromClause() == nil && write.GetDeleteStmt().GetUsingClause() == nil
	return isRowAddress || slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(target.Key)))
}

// selectByKey gives write the condition key IN (limitedQuery), unless it joins that query. Staged rows have no ctid.
func (b *batchBlock) selectByKey(write *unbatchedWrite, target *catalog.Table) {
	if write.node.GetUpdateStmt().GetFromClause() != nil || write.node.GetDeleteStmt().GetUsingClause() != nil {
		return
	}
	query := write.limitedQuery
	condition := syntax.ParseExpression("(" + joinColumns("", target.Key) + ") IN (SELECT " + joinColumns("", target.Key) + ")")
	query.TargetList = condition.GetSubLink().Subselect.GetSelectStmt().TargetList
	condition.GetSubLink().Subselect = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
	*getWriteCondition(write.node) = condition
	*getClauses(write.node).with = nil
}
