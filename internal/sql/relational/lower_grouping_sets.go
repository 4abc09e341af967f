package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxGroupingSets limits the aggregates into which one GROUP BY clause is lowered.
const maxGroupingSets = 8

// listGroupingSets returns the sets of the elements of a GROUP BY clause.
func listGroupingSets(elements []*pg.Node) [][]*pg.Node {
	sets := [][]*pg.Node{nil}
	for _, element := range elements {
		var products [][]*pg.Node
		for _, alternative := range listAlternativeSets(element) {
			products = append(products, mapSlice(sets, func(set []*pg.Node) []*pg.Node { return slices.Concat(set, alternative) })...)
		}
		sets = products
	}
	return sets
}

func listAlternativeSets(element *pg.Node) (sets [][]*pg.Node) {
	content := element.GetGroupingSet().GetContent()
	switch element.GetGroupingSet().GetKind() {
	case pg.GroupingSetKind_GROUPING_SET_EMPTY, pg.GroupingSetKind_GROUPING_SET_ROLLUP:
		for length := range len(content) + 1 {
			sets = append(sets, listGroupingSets(content[:length])...)
		}
	case pg.GroupingSetKind_GROUPING_SET_CUBE:
		for mask := range 1 << len(content) {
			sets = append(sets, listGroupingSets(filterSlice(content, func(node *pg.Node) bool { return mask>>slices.Index(content, node)&1 == 1 }))...)
		}
	case pg.GroupingSetKind_GROUPING_SET_SETS:
		sets = slices.Concat(mapSlice(content, listAlternativeSets)...)
	default:
		sets = [][]*pg.Node{{element}}
		if element.GetRowExpr().GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
			sets = listGroupingSets(element.GetRowExpr().Args)
		}
	}
	return sets
}

// isUnionOfGroupingSets reports whether query has few sets, and no clause that combines their rows.
func isUnionOfGroupingSets(query *pg.SelectStmt) bool {
	combinesRows := syntax.Contains(query, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		return call.GetOver() != nil
	})
	return !combinesRows && !hasNode[*pg.GroupingFunc](query) && !query.GroupDistinct && len(query.DistinctClause)+len(query.SortClause) == 0 &&
		query.LimitCount == nil && query.LimitOffset == nil && len(listGroupingSets(query.GroupClause)) <= maxGroupingSets
}

// lowerGroupingSets returns the UNION ALL of query for each of its sets. Its plan is nil if query is not equal to that.
func (s *scope) lowerGroupingSets(query *pg.SelectStmt) (united relationPlan) {
	if hasFlattenedMember(query) {
		reject("a condition of a grouping set that begins a longer AND or OR")
	}
	if !isUnionOfGroupingSets(query) {
		return united
	}
	source := s.lowerSource(query)
	// A subquery would read the input column where a set has NULL.
	if s.hasCorrelatedSubquery(query.TargetList) || s.hasCorrelatedSubquery(query.HavingClause) {
		return united
	}
	sets := listGroupingSets(query.GroupClause)
	members := mapSlice(slices.Concat(sets...), s.lowerExpression)
	// PostgreSQL does not match a constant inside another expression with a member.
	hasConstant := slices.ContainsFunc(members, func(member expression) bool { return len(listReferences(member)) == 0 })
	values := slices.Concat(members...)
	if hasConstant || !values.isPlain() || !hasKnownTypes(listReferences(values)) {
		return united
	}
	for _, set := range sets {
		absent := filterSlice(slices.Concat(sets...), func(node *pg.Node) bool {
			return !slices.ContainsFunc(set, func(member *pg.Node) bool { return proto.Equal(member, node) })
		})
		lowered := s.lowerBlock(query, source, set, absent)
		rows := s.lowerer.project(lowered.source, nil, lowered.values)
		if united.plan != nil {
			rows = s.lowerer.newSetOperation(unionAll, united, rows)
		}
		united = rows
	}
	return united
}

// hasFlattenedMember reports whether an AND or OR in the GROUP BY clause of query is a prefix of a longer one.
// The parser flattens (a AND b) AND c, so bound SQL no longer matches such a member.
func hasFlattenedMember(query *pg.SelectStmt) bool {
	clauses := slices.Concat(query.TargetList, query.SortClause, query.DistinctClause, query.WindowClause, []*pg.Node{query.HavingClause})
	return syntax.Contains(query.GroupClause, func(node any) bool {
		member, isConnective := node.(*pg.BoolExpr)
		return isConnective && syntax.Contains(clauses, func(node any) bool {
			longer, _ := node.(*pg.BoolExpr)
			return len(longer.GetArgs()) > len(member.Args) && proto.Equal(member, &pg.BoolExpr{Boolop: longer.Boolop, Args: longer.Args[:len(member.Args)]})
		})
	})
}

// hasCorrelatedSubquery reports whether a subquery in tree refers to a FROM item of s.
func (s *scope) hasCorrelatedSubquery(tree any) bool {
	isLocalReference := func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		alias, _ := syntax.SplitName(reference.GetFields())
		return isReference && slices.ContainsFunc(s.items, func(item *fromItem) bool { return item.alias == alias })
	}
	return syntax.Contains(tree, func(node any) bool {
		link, isLink := node.(*pg.SubLink)
		return isLink && syntax.Contains(link.Subselect, isLocalReference)
	})
}

// hasKnownTypes reports whether [substituteNulls] can replace columns.
func hasKnownTypes(columns []*column) bool {
	return !slices.ContainsFunc(columns, func(column *column) bool { return column.dataType.Name == "" })
}

// substituteNulls replaces each column in value by NULL.
func substituteNulls(value expression) expression {
	return substituteAll(value, mapSlice(listReferences(value), func(column *column) definition {
		return definition{column: column, value: expression{column.dataType.formatCast("NULL")}}
	}))
}
