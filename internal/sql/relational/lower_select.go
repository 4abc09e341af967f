package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// queryPlan is a query before its ORDER BY, its LIMIT and its select list are applied.
type queryPlan struct {
	source operator
	names  []string
	values []expression
	// order and limit are those of a sort.
	order expression
	limit expression
	// rowLimit is the LIMIT if that is a constant without OFFSET or WITH TIES, or else 0.
	rowLimit  int
	keepsTies bool
}

// applyLimit returns the rows from which the select list is computed, in any order.
func (q queryPlan) applyLimit() operator {
	if len(q.limit) == 0 {
		return q.source
	}
	// An uncorrelated LIMIT keeps its choice of rows, and need not sort all of them for it.
	if !q.keepsTies && (len(q.order) > 0 || isCorrelated(q.source)) {
		q.order = breakTies(q.order, q.source)
	}
	if len(q.order) == 0 {
		markOrderUse(q.source)
	}
	// A top without an order would replace a row by any other.
	_, isWindow := findOrderSource(q.source).(*window)
	if len(q.order) == 0 && (isWindow || isOrdered(q.source) || hasImplicitOrder(q.source)) {
		rejectReorderingFilter(q.source)
		q.rowLimit = 0
	}
	return newLimit(q.source, q.order, q.limit, q.rowLimit)
}

func (s *scope) lowerRelation(query *pg.SelectStmt) relationPlan {
	lowered := s.lowerQuery(query)
	source := lowered.applyLimit()
	if len(lowered.limit) == 0 && len(lowered.order) > 0 {
		source = newSort(source, breakTies(lowered.order, source), nil)
	}
	return s.lowerer.project(source, lowered.names, lowered.values)
}

func (l *lowerer) project(source operator, names []string, values []expression) relationPlan {
	definitions := mapSlice(values, l.columns.define)
	return relationPlan{plan: newProject(&l.columns, source, definitions), names: names, columns: listDefinedColumns(definitions)}
}

func (s *scope) lowerQuery(query *pg.SelectStmt) queryPlan {
	hasGroupingSets := slices.ContainsFunc(query.GroupClause, func(node *pg.Node) bool { return node.GetGroupingSet() != nil })
	if hasGroupingSets || len(query.ValuesLists) > 0 {
		var whole relationPlan
		if hasGroupingSets {
			whole = s.addCommonTables(query.WithClause).lowerGroupingSets(query)
		}
		if whole.plan == nil {
			whole = s.lowerOpaque(query, listOutputNames(query))
		}
		return queryPlan{source: whole.plan, names: listOutputNames(query), values: listColumnValues(whole.columns)}
	}
	inner := s.addCommonTables(query.WithClause)
	var lowered queryPlan
	if query.Larg != nil {
		lowered = inner.lowerSetOperation(query)
	} else {
		lowered = inner.lowerBlock(query, inner.lowerSource(query), query.GroupClause, nil)
	}
	lowered.names = listOutputNames(query)
	if query.LimitOffset != nil {
		lowered.limit = concatenate(" OFFSET ", inner.lowerExpression(query.LimitOffset))
	}
	switch {
	case query.LimitCount == nil:
	case query.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		if query.LimitOffset != nil {
			reject("OFFSET together with WITH TIES")
		}
		lowered.keepsTies = true
		lowered.limit = append(lowered.limit, concatenate(" FETCH FIRST ", inner.lowerExpression(query.LimitCount), " ROWS WITH TIES")...)
	default:
		lowered.limit = append(lowered.limit, concatenate(" LIMIT ", inner.lowerExpression(query.LimitCount))...)
		if query.LimitOffset == nil {
			lowered.rowLimit = max(0, int(query.LimitCount.GetAConst().GetIval().GetIval()))
		}
	}
	return lowered
}

func (l *lowerer) newSetOperation(keyword string, left, right relationPlan) relationPlan {
	operation := &setOperation{
		node:    newNode([]operator{left.plan, right.plan}),
		keyword: keyword,
		columns: mapSlice(left.columns, func(*column) *column { return l.columns.create() }),
		inputs:  [][]*column{left.columns, right.columns},
	}
	operation.hasGroups = true
	markUsed(slices.Concat(operation.columns, left.columns, right.columns)...)
	return relationPlan{plan: operation, columns: operation.columns}
}

func (s *scope) lowerSetOperation(query *pg.SelectStmt) queryPlan {
	keyword := strings.TrimPrefix(query.Op.String(), "SETOP_")
	if query.All {
		keyword += " ALL"
	}
	operation := s.lowerer.newSetOperation(keyword, s.lowerRelation(query.Larg), s.lowerRelation(query.Rarg))
	order := lowerOrder(query.SortClause, func(node *pg.Node) *column {
		position := int(node.GetAConst().GetIval().GetIval())
		if position < 1 || position > len(operation.columns) {
			reject("a set operation that is ordered by an expression")
		}
		return operation.columns[position-1]
	})
	return queryPlan{source: operation.plan, values: listColumnValues(operation.columns), order: order}
}

// lowerOrder returns an ORDER BY clause on the columns that getColumn returns for the sort expressions.
func lowerOrder(clause []*pg.Node, getColumn func(*pg.Node) *column) expression {
	var order expression
	separator := " ORDER BY "
	for _, node := range clause {
		element := node.GetSortBy()
		order = append(order, separator, getColumn(element.Node))
		separator = ", "
		if element.SortbyDir == pg.SortByDir_SORTBY_DESC {
			order = append(order, " DESC")
		}
		if element.SortbyDir == pg.SortByDir_SORTBY_USING {
			order = append(order, " USING "+formatOperator(element.UseOp))
		}
		if element.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			order = append(order, " NULLS "+strings.TrimPrefix(element.SortbyNulls.String(), "SORTBY_NULLS_"))
		}
	}
	return order
}

// lowerSource lowers the FROM and WHERE clauses of query.
func (s *scope) lowerSource(query *pg.SelectStmt) operator {
	source := s.lowerFromClause(nil, query.FromClause)
	return addFilters(source, s.lowerCondition(query.WhereClause))
}

// lowerBlock lowers the other clauses of query over source, for the grouping set groupNodes.
// The expressions in absentNodes belong only to other sets.
func (s *scope) lowerBlock(query *pg.SelectStmt, source operator, groupNodes, absentNodes []*pg.Node) queryPlan {
	current := &block{input: source, inputColumns: source.listColumns(), windowClause: query.WindowClause}
	groupColumns := unite(mapSlice(groupNodes, func(node *pg.Node) *column { return current.groupInputs.addNode(s, node, current.inputColumns) }))
	nulls := mapSlice(absentNodes, func(node *pg.Node) definition {
		return s.lowerer.columns.define(concatenate("CASE WHEN false THEN ", substituteNulls(s.lowerExpression(node)), " END"))
	})
	current.calls = layer{nodes: absentNodes, columns: listDefinedColumns(nulls)}

	s.block = current
	having := s.lowerCondition(query.HavingClause)
	var outputs layer
	addOutput := func(node *pg.Node) *column { return outputs.addNode(s, node, current.listLocalColumns()) }
	isDistinct := len(query.DistinctClause) == 1 && query.DistinctClause[0].Node == nil
	var lowered queryPlan
	var distinctColumns []*column
	for _, target := range query.TargetList {
		node := target.GetResTarget().Val
		value := s.lowerExpression(node)
		isConstant := len(listReferences(value)) == 0 && len(listParts[impureCall](value)) == 0 && len(distinctColumns) > 0
		if value.returnsSet() || isDistinct && !isConstant {
			value = expression{addOutput(node)}
			distinctColumns = append(distinctColumns, value.getColumn())
		}
		lowered.values = append(lowered.values, value)
	}
	lowered.order = lowerOrder(query.SortClause, addOutput)
	if !isDistinct {
		distinctColumns = mapSlice(query.DistinctClause, addOutput)
	}
	s.block = nil

	source = extend(source, current.groupInputs.definitions)
	if len(current.aggregateCalls) > 0 || len(having) > 0 || len(query.GroupClause) > 0 {
		// PostgreSQL also accepts a column that depends on a grouped primary key.
		references := listReferences(slices.Concat(
			lowered.values, listPredicateValues(having), []expression{lowered.order}, listColumnValues(distinctColumns),
			listValues(outputs.definitions, current.windowInputs.definitions, current.windowCalls))...)
		dependent := filterSlice(references, func(column *column) bool { return slices.Contains(current.inputColumns, column) })
		if !sliceset.ContainsAll(s.listDeterminedColumns(groupColumns), dependent) {
			reject("a reference to a column that neither GROUP BY nor a grouped replica identity determines")
		}
		if len(groupColumns) == 0 {
			source = s.lowerer.aggregateGlobally(source, current.aggregateCalls)
		} else {
			source = s.lowerer.aggregateEarly(source, unite(groupColumns, dependent), current.aggregateCalls)
		}
		source = addFilters(extend(source, nulls), having)
	}
	if len(current.windowCalls) > 0 {
		source = newWindow(extend(source, current.windowInputs.definitions), current.partitionColumns, current.windowCalls)
	}
	lowered.source = extend(source, outputs.definitions)
	if isDistinct {
		lowered.source = newAggregate(lowered.source, unite(distinctColumns, listReferences(lowered.order)), nil)
	} else if len(distinctColumns) > 0 {
		lowered.source = s.lowerer.selectFirstRows(lowered.source, unite(distinctColumns), lowered.order)
	}
	return lowered
}

// listDeterminedColumns returns groupColumns, and the columns of each table in s whose unique key they include.
func (s *scope) listDeterminedColumns(groupColumns []*column) []*column {
	determined := groupColumns
	for _, item := range s.items {
		if item.scan != nil && item.scan.input.relation.IsKeyUnique && sliceset.ContainsAll(groupColumns, item.scan.listLocators()) {
			determined = slices.Concat(determined, item.scan.columns)
		}
	}
	return determined
}

func listValues(lists ...[]definition) []expression {
	return mapSlice(slices.Concat(lists...), func(definition definition) expression { return definition.value })
}

// selectFirstRows implements DISTINCT ON.
func (l *lowerer) selectFirstRows(source operator, partitionColumns []*column, order expression) operator {
	partition := joinExpressions(listColumnValues(partitionColumns))
	position := l.columns.define(slices.Concat(expression{"pg_catalog.row_number() OVER (PARTITION BY "}, partition, breakTies(order, source), expression{")"}))
	isFirst := expression{position.column, " OPERATOR(pg_catalog.=) 1"}
	return newFilter(newWindow(source, partitionColumns, []definition{position}), predicate{value: isFirst})
}
