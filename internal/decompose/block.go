package decompose

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// block is one SELECT, UPDATE or DELETE, without its subqueries.
type block struct {
	// query is nil for an UPDATE or a DELETE.
	query *pg.SelectStmt
	where **pg.Node
	scope *nameScope
	// owner is the only item that reads the block's rows, or nil.
	owner *item
}

// nameScope has the items that a name can denote, before those of parent.
type nameScope struct {
	items  []*item
	parent *nameScope
}

// item is a table, a subquery or a function in FROM, or the subquery of an IN.
type item struct {
	block *block
	alias string
	// reference is set for a table, and subquery for a block that the item owns.
	reference *reference
	subquery  *block
	// columns has "" for an unknown name. With isIncomplete, further ones can follow.
	columns      []string
	isIncomplete bool
	isNullable   bool
	// A row has no influence unless it satisfies filters and equalities.
	filters    []string
	equalities []equality
}

// term is an expression on the columns of one item. formula is its SQL, with bare names.
type term struct {
	item    *item
	formula string
	// column is the column's name if the expression is no more than that.
	column string
}

type equality struct{ own, other term }

func (i *item) getColumn(name string) term { return term{i, syntax.QuoteIdentifier(name), name} }

// blockTree divides a tree into blocks, and resolves its names.
type blockTree struct {
	*tree
	items      []*item
	cteBlocks  map[string]*block
	usingNames []string
}

// resolveColumn returns the column that reference certainly denotes.
func (t *blockTree) resolveColumn(reference *pg.ColumnRef, scope *nameScope) (found term, ok bool) {
	qualifier, name := syntax.SplitName(reference.Fields)
	for ; scope != nil; scope = scope.parent {
		isUncertain := false
		for _, candidate := range scope.items {
			// A bare name that two items have is an error, or a USING column and so the left one's.
			if (qualifier == "" || qualifier == candidate.alias) && slices.Contains(candidate.columns, name) {
				return candidate.getColumn(name), !isUncertain || !slices.Contains(t.usingNames, name)
			}
			isUncertain = isUncertain || (qualifier != "" && qualifier == candidate.alias) ||
				(qualifier == "" && (candidate.isIncomplete || slices.Contains(candidate.columns, "")))
		}
		if isUncertain {
			break
		}
	}
	return term{}, false
}

// resolveTerm accepts any column, and any expression on one row of a table.
func (t *blockTree) resolveTerm(expression *pg.Node, scope *nameScope) (found term, ok bool) {
	if column := expression.GetColumnRef(); column != nil {
		return t.resolveColumn(column, scope)
	} else if expression == nil || syntax.Contains(expression, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, isQuery := node.(*pg.SelectStmt)
		_, isJSONAggregate := node.(*pg.JsonAggConstructor)
		return isQuery || isJSONAggregate || (isCall && t.schema.isAggregate(call))
	}) {
		return term{}, false
	}
	expression = proto.CloneOf(expression)
	hasOtherColumn := syntax.Contains(expression, func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		if !isReference {
			return false
		}
		column, isResolved := t.resolveColumn(reference, scope)
		found.item, reference.Fields = cmp.Or(found.item, column.item), []*pg.Node{pg.MakeStrNode(column.column)}
		return !isResolved || column.item != found.item
	})
	if hasOtherColumn || found.item == nil || found.item.reference == nil {
		return term{}, false
	}
	found.formula = syntax.FormatExpression(expression)
	return found, found.formula != ""
}

func (t *blockTree) addCTEs(with *pg.WithClause, outer *nameScope) {
	for _, node := range with.GetCtes() {
		cte := node.GetCommonTableExpr()
		added := t.addQuery(cte.Ctequery.GetSelectStmt(), outer)
		useCount := len(slices.DeleteFunc(slices.Clone(t.references), func(use *reference) bool { return use.table != nil || use.node.Relname != cte.Ctename }))
		nameCount := len(slices.DeleteFunc(slices.Clone(t.cteNames), func(name string) bool { return name != cte.Ctename }))
		if useCount == 1 && nameCount == 1 && !with.Recursive && len(cte.Aliascolnames) == 0 {
			t.cteBlocks[cte.Ctename] = added
		}
	}
}

// addQuery returns nil for a set operation or a VALUES list.
func (t *blockTree) addQuery(query *pg.SelectStmt, outer *nameScope) *block {
	t.addCTEs(query.WithClause, outer)
	if query.Op != pg.SetOperation_SETOP_NONE {
		t.addQuery(query.Larg, outer)
		t.addQuery(query.Rarg, outer)
		return nil
	} else if len(query.ValuesLists) > 0 {
		return nil
	}
	added := t.addBlock(&query.WhereClause, query.FromClause, outer)
	added.query = query
	t.addSubLinks(slices.Concat(query.TargetList, []*pg.Node{query.HavingClause}), added.scope, nil)
	return added
}

func (t *blockTree) addBlock(where **pg.Node, fromItems []*pg.Node, outer *nameScope) *block {
	added := &block{where: where, scope: &nameScope{parent: outer}}
	for _, node := range fromItems {
		t.addItems(added, node)
	}
	t.addCondition(*where, added.scope, added.scope.items)
	return added
}

// addItems adds the items of node to the scope of owner, and returns them.
func (t *blockTree) addItems(owner *block, node *pg.Node) []*item {
	if join := node.GetJoinExpr(); join != nil {
		return t.addJoin(owner, join)
	}
	added := &item{block: owner, isIncomplete: true}
	if relation := node.GetRangeVar(); relation != nil {
		found := t.references[slices.IndexFunc(t.references, func(candidate *reference) bool { return candidate.node == relation })]
		if added.alias = found.alias; found.table != nil {
			added.reference, added.columns, added.isIncomplete = found, found.table.ListColumnNames(), false
		} else {
			t.attachSubquery(added, t.cteBlocks[relation.Relname])
		}
	} else if subquery := node.GetRangeSubselect(); subquery != nil {
		scope := &nameScope{parent: owner.scope.parent}
		if subquery.Lateral {
			scope.items = slices.Clone(owner.scope.items)
		}
		added.alias = subquery.Alias.GetAliasname()
		t.attachSubquery(added, t.addQuery(subquery.Subquery.GetSelectStmt(), scope))
		names := syntax.GetNames(subquery.Alias.GetColnames())
		added.columns = slices.Concat(names, added.columns[min(len(names), len(added.columns)):])
	} else if function := node.GetRangeFunction(); function.GetAlias() != nil {
		added.alias, added.columns = function.Alias.Aliasname, syntax.GetNames(function.Alias.Colnames)
	} else {
		// Its name is unknown, so it could hide any outer item.
		owner.scope.parent = nil
	}
	owner.scope.items, t.items = append(owner.scope.items, added), append(t.items, added)
	return []*item{added}
}

func (t *blockTree) addJoin(owner *block, join *pg.JoinExpr) []*item {
	left := t.addItems(owner, join.Larg)
	right := t.addItems(owner, join.Rarg)
	joined, filtered := slices.Concat(left, right), right
	if join.Jointype == pg.JoinType_JOIN_INNER {
		filtered = joined
	}
	t.addCondition(join.Quals, &nameScope{joined, owner.scope.parent}, filtered)
	for _, name := range syntax.GetNames(join.UsingClause) {
		t.usingNames = append(t.usingNames, name)
		leftColumn, hasLeft := t.resolveColumn(makeColumn(name).GetColumnRef(), &nameScope{items: left})
		if rightColumn, hasRight := t.resolveColumn(makeColumn(name).GetColumnRef(), &nameScope{items: right}); hasLeft && hasRight {
			addEquality(leftColumn, rightColumn, filtered)
		}
	}
	if join.JoinUsingAlias != nil {
		owner.scope.parent = nil // The alias could hide an outer item.
	}
	for _, nullable := range right {
		nullable.isNullable = nullable.isNullable || join.Jointype == pg.JoinType_JOIN_LEFT
	}
	return joined
}

// attachSubquery makes owner's columns those of subquery, which may be nil.
func (t *blockTree) attachSubquery(owner *item, subquery *block) {
	if subquery == nil || !t.expandStars(subquery) {
		return
	}
	owner.subquery, owner.isIncomplete, subquery.owner = subquery, false, owner
	for _, target := range subquery.query.TargetList {
		owner.columns = append(owner.columns, getOutputName(target.GetResTarget()))
	}
}

// getOutputName returns "" if the name is not certain.
func getOutputName(target *pg.ResTarget) string {
	_, column := syntax.SplitName(target.Val.GetColumnRef().GetFields())
	return cmp.Or(target.Name, column, getFunctionName(target.Val.GetFuncCall()))
}

// expandStars gives each output column its own target, and reports whether it could.
func (t *blockTree) expandStars(subquery *block) bool {
	var targets []*pg.Node
	for _, target := range subquery.query.TargetList {
		value := target.GetResTarget().Val
		qualifier, name := syntax.SplitName(slices.Concat(value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection()))
		if name != "*" {
			targets = append(targets, target)
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(subquery.scope.items), func(source *item) bool { return qualifier != "" && qualifier != source.alias })
		if value.GetColumnRef() == nil || len(sources) != 1 || sources[0].isIncomplete || sources[0].alias == "" || slices.Contains(sources[0].columns, "") {
			return false
		}
		for _, column := range sources[0].columns {
			targets = append(targets, pg.MakeResTargetNodeWithVal(makeColumn(sources[0].alias, column), 0))
		}
	}
	subquery.query.TargetList = targets
	return true
}

// addCondition records a condition that the rows of filtered have to satisfy.
func (t *blockTree) addCondition(condition *pg.Node, scope *nameScope, filtered []*item) {
	conjuncts := listConjuncts(condition)
	for _, conjunct := range conjuncts {
		if filter, ok := t.resolveTerm(conjunct, scope); ok && slices.Contains(filtered, filter.item) && !filter.item.isNullable {
			filter.item.filters = append(filter.item.filters, filter.formula)
		} else if comparison := conjunct.GetAExpr(); comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && isEquality(comparison.Name) {
			lefts, rights := listFields(comparison.Lexpr), listFields(comparison.Rexpr)
			for index := 0; index < len(lefts) && len(lefts) == len(rights); index++ {
				left, hasLeft := t.resolveTerm(lefts[index], scope)
				if right, hasRight := t.resolveTerm(rights[index], scope); hasLeft && hasRight {
					addEquality(left, right, filtered)
				}
			}
		}
	}
	t.addSubLinks(conjuncts, scope, conjuncts)
}

func listFields(expression *pg.Node) []*pg.Node {
	if row := expression.GetRowExpr(); row != nil {
		return row.Args
	}
	return []*pg.Node{expression}
}

// addEquality skips an item that an outer join has extended with NULLs: the
// absence of its row has an influence, whatever a later condition says.
func addEquality(left, right term, filtered []*item) {
	for _, pair := range []equality{{left, right}, {right, left}} {
		if own := pair.own.item; slices.Contains(filtered, own) && !own.isNullable {
			own.equalities = append(own.equalities, pair)
		}
	}
}

// addSubLinks adds the subqueries in expressions. For one of conjuncts, NULL is the same as false.
func (t *blockTree) addSubLinks(expressions []*pg.Node, scope *nameScope, conjuncts []*pg.Node) {
	syntax.Walk(expressions, func(node any) bool {
		link, isLink := node.(*pg.SubLink)
		if _, isQuery := node.(*pg.SelectStmt); !isLink {
			return !isQuery
		}
		subquery, tests := t.addQuery(link.Subselect.GetSelectStmt(), scope), listFields(link.Testexpr)
		if link.SubLinkType != pg.SubLinkType_ANY_SUBLINK || (len(link.OperName) > 0 && !isEquality(link.OperName)) {
			return false
		}
		members := &item{}
		t.attachSubquery(members, subquery)
		t.items = append(t.items, members)
		isConjunct := slices.ContainsFunc(conjuncts, func(conjunct *pg.Node) bool { return conjunct.GetSubLink() == link })
		for index := 0; index < len(tests) && len(tests) == len(members.columns); index++ {
			members.columns[index] = formatValueName(index)
			member := members.getColumn(members.columns[index])
			if test, ok := t.resolveTerm(tests[index], scope); ok && (isConjunct || (t.isNotNull(test) && t.isNotNull(member))) {
				members.equalities = append(members.equalities, equality{member, test})
			}
		}
		return false
	})
}
