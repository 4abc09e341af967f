package relational

import (
	"cmp"
	"slices"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// usingOperator is resolved through the search path, as PostgreSQL does for USING.
const usingOperator = "="

const builtInEquality = `OPERATOR("pg_catalog".=)`

// lowerFromClause joins source, which may be nil, with the elements of a FROM clause.
func (s *scope) lowerFromClause(source operator, elements []*pg.Node) operator {
	for _, element := range elements {
		plan, _ := s.lowerFromElement(element)
		source = joinInner(source, plan)
	}
	if source == nil {
		return newUnit()
	}
	return source
}

// joinInner keeps correlated filters above the join. left may be nil.
func joinInner(left, right operator) operator {
	if left == nil {
		return right
	}
	left, leftPredicates := removeCorrelatedFilters(left)
	right, rightPredicates := removeCorrelatedFilters(right)
	return addFilters(newJoin(innerJoin, left, right, nil), slices.Concat(leftPredicates, rightPredicates))
}

func (s *scope) lowerFromElement(element *pg.Node) (operator, *fromItem) {
	switch concrete := syntax.Unwrap(element).(type) {
	case *pg.RangeVar:
		return s.addItem(s.lowerTable(concrete), concrete.Alias, concrete.Relname)
	case *pg.RangeSubselect:
		return s.addItem(s.lowerRelation(concrete.Subquery.GetSelectStmt()), concrete.Alias, "")
	case *pg.RangeFunction:
		return s.addItem(s.lowerRangeFunction(element), concrete.Alias, "")
	case *pg.JoinExpr:
		return s.lowerJoin(concrete)
	default:
		reject("TABLESAMPLE, XMLTABLE or JSON_TABLE")
		return nil, nil
	}
}

func (s *scope) addItem(source relationPlan, alias *pg.Alias, defaultAlias string) (operator, *fromItem) {
	item := &fromItem{
		alias:  cmp.Or(alias.GetAliasname(), defaultAlias),
		names:  applyAliases(source.names, alias.GetColnames()),
		values: listColumnValues(source.columns),
	}
	item.scan, _ = source.plan.(*scan)
	s.items = append(s.items, item)
	return source.plan, item
}

// lowerTable lowers a reference to a common table expression, a view or an input.
func (s *scope) lowerTable(table *pg.RangeVar) relationPlan {
	lowerCommonTable := s.findCommonTable(table)
	if lowerCommonTable != nil {
		shared := lowerCommonTable()
		s.lowerer.commonTableReferences = append(s.lowerer.commonTableReferences, shared.plan)
		return s.lowerer.project(shared.plan, shared.names, listColumnValues(shared.columns))
	}
	described := s.lowerer.analysis.findRelation(table)
	switch {
	case described == nil:
		reject("the system relation %s", table.Relname)
	case described.Restriction != "":
		reject("%s, which is %s", described.Name, described.Restriction)
	case described.HasRowSecurity && s.isInView:
		reject("a view of %s, which has row security", described.Name)
	case described.Definition != "":
		view := &scope{lowerer: s.lowerer, isInView: true}
		query := mustParse(described.Definition)
		rejectOmittedFields(query)
		s.lowerer.statements = append(s.lowerer.statements, query)
		return view.lowerRelation(query.GetSelectStmt())
	}
	return s.lowerer.newScan(described, table.Inh)
}

func (s *scope) lowerJoin(node *pg.JoinExpr) (operator, *fromItem) {
	leftStart := len(s.items)
	left, leftItem := s.lowerFromElement(node.Larg)
	rightStart := len(s.items)
	right, rightItem := s.lowerFromElement(node.Rarg)
	if node.IsNatural || node.JoinUsingAlias != nil {
		reject("an alias of a USING clause")
	}
	predicates := s.lowerCondition(node.Quals)
	merged := &fromItem{names: syntax.GetNames(node.UsingClause)}
	for _, name := range merged.names {
		operands := []expression{leftItem.findColumn(name), rightItem.findColumn(name)}
		predicates = append(predicates, newComparison(operands[0], usingOperator, operands[1]))
		if node.Jointype == pg.JoinType_JOIN_RIGHT {
			slices.Reverse(operands)
		}
		merged.values = append(merged.values, concatenate("COALESCE", joinExpressions(operands)))
	}
	var plan operator
	var nullableItems []*fromItem
	switch node.Jointype {
	case pg.JoinType_JOIN_LEFT:
		plan = joinLeft(left, right, predicates)
		nullableItems = s.items[rightStart:]
	case pg.JoinType_JOIN_RIGHT:
		plan = joinLeft(right, left, predicates)
		nullableItems = s.items[leftStart:rightStart]
	case pg.JoinType_JOIN_FULL:
		plan = newJoin(fullJoin, left, right, predicates)
		nullableItems = s.items[leftStart:]
	default:
		plan = addFilters(joinInner(left, right), predicates)
	}
	for _, item := range nullableItems {
		item.isNullable = true
	}
	joined := merged.addOtherColumns(leftItem, rightItem)
	if node.Alias == nil {
		s.items = append(s.items, merged)
		return plan, joined
	}
	joined.alias = node.Alias.Aliasname
	joined.names = applyAliases(joined.names, node.Alias.Colnames)
	s.items = append(s.items, joined)
	return plan, joined
}

// addOtherColumns returns the columns of a join whose merged columns are f.
func (f *fromItem) addOtherColumns(sides ...*fromItem) *fromItem {
	joined := &fromItem{names: slices.Clone(f.names), values: slices.Clone(f.values)}
	for _, side := range sides {
		for index, name := range side.names {
			if !slices.Contains(f.names, name) {
				joined.names = append(joined.names, name)
				joined.values = append(joined.values, side.values[index])
			}
		}
	}
	return joined
}

// joinLeft filters right by the predicates that do not refer to left.
func joinLeft(left, right operator, predicates []predicate) operator {
	refersToLeft := func(condition predicate) bool {
		return sliceset.ContainsAny(left.listColumns(), listReferences(condition.value))
	}
	right = addFilters(right, slices.DeleteFunc(slices.Clone(predicates), refersToLeft))
	return newJoin(leftJoin, left, right, filterSlice(predicates, refersToLeft))
}

// addCommonTables declares the common table expressions of clause, which may be nil.
func (s *scope) addCommonTables(clause *pg.WithClause) *scope {
	current := s
	for _, node := range clause.GetCtes() {
		table := node.GetCommonTableExpr()
		definitionScope := current
		if clause.Recursive && slices.ContainsFunc(clause.Ctes[:slices.Index(clause.Ctes, node)], func(earlier *pg.Node) bool {
			return countReferences(earlier, table.Ctename) > 0
		}) {
			reject("a forward reference in WITH RECURSIVE")
		}
		current = current.newChild()
		current.commonTables[table.Ctename] = sync.OnceValue(func() relationPlan { return definitionScope.lowerCommonTable(node, clause.Recursive) })
	}
	return current.newChild()
}

func countReferences(tree any, name string) int {
	count := 0
	syntax.Walk(tree, func(node any) bool {
		table, _ := node.(*pg.RangeVar)
		if table.GetRelname() == name && table.Schemaname == "" {
			count++
		}
		return true
	})
	return count
}

func (s *scope) lowerCommonTable(node *pg.Node, mayBeRecursive bool) relationPlan {
	table := node.GetCommonTableExpr()
	query := table.Ctequery.GetSelectStmt()
	if query == nil {
		reject("this use of the common table expression %s", table.Ctename)
	}
	if mayBeRecursive && countReferences(query, table.Ctename) > 0 {
		whole := newSelectAll(pg.MakeSimpleRangeVarNode(table.Ctename, 0))
		whole.WithClause = &pg.WithClause{Ctes: []*pg.Node{node}, Recursive: true}
		added := []string{table.SearchClause.GetSearchSeqColumn(), table.CycleClause.GetCycleMarkColumn(), table.CycleClause.GetCyclePathColumn()}
		added = filterSlice(added, func(name string) bool { return name != "" })
		return s.lowerOpaque(whole, append(applyAliases(listOutputNames(query), table.Aliascolnames), added...))
	}
	if s.lowerer.isMaterialized(table) {
		reject(materializedQueryConstruct)
	}
	result := s.lowerRelation(query)
	result.names = applyAliases(result.names, table.Aliascolnames)
	return result
}
