package relational

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func newSelectAll(fromElement *pg.Node) *pg.SelectStmt {
	star := pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)
	return &pg.SelectStmt{TargetList: []*pg.Node{star}, FromClause: []*pg.Node{fromElement}}
}

func wrapSelect(query *pg.SelectStmt) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

// listOutputNames returns the column names of a bound query.
func listOutputNames(query *pg.SelectStmt) []string {
	if query.Larg != nil {
		return listOutputNames(query.Larg)
	}
	names := mapSlice(query.TargetList, func(node *pg.Node) string {
		_, columnName := syntax.SplitName(node.GetResTarget().Val.GetColumnRef().GetFields())
		return cmp.Or(node.GetResTarget().Name, columnName, "?column?")
	})
	if len(query.ValuesLists) > 0 {
		for index := range query.ValuesLists[0].GetList().Items {
			names = append(names, fmt.Sprintf("column%d", index+1))
		}
	}
	return names
}

// lowerRangeFunction relies on bound SQL naming all columns of a function in FROM.
func (s *scope) lowerRangeFunction(element *pg.Node) relationPlan {
	function := element.GetRangeFunction()
	names := mapSlice(function.Coldeflist, func(node *pg.Node) string { return node.GetColumnDef().Colname })
	return s.lowerOpaque(newSelectAll(element), applyAliases(names, function.Alias.GetColnames()))
}

// opaqueBuilder finds what a query without a rule reads.
type opaqueBuilder struct {
	template
	result   *opaque
	children []operator
	// The sets hold the names that the query declares and uses.
	commonTableNames map[string]bool
	aliases          map[string]bool
	columnNames      map[string]bool
}

// lowerOpaque lowers query, whose columns have the given names, to one operator.
func (s *scope) lowerOpaque(query *pg.SelectStmt, names []string) relationPlan {
	query = proto.CloneOf(query)
	builder := &opaqueBuilder{result: &opaque{}, commonTableNames: map[string]bool{}, aliases: map[string]bool{}, columnNames: map[string]bool{}}
	builder.template = template{scope: s.newChild(), convert: builder.convertNode}
	syntax.Walk(query, builder.collectNames)
	builder.visit(query.ProtoReflect())
	result := builder.result
	result.query = builder.split(DeparseStatement(wrapSelect(query)))
	result.node = newNode(builder.children, result.query)
	result.columns = mapSlice(names, func(string) *column { return s.lowerer.columns.create() })
	// The first column is the candidate for the key.
	markUsed(slices.Concat(result.columns[:min(1, len(names))], listDependencies(result.query))...)
	if len(builder.children) == 0 && result.query.isPlain() || isCorrelated(result) {
		return relationPlan{plan: result, names: names, columns: result.columns}
	}
	kept := &stored{node: newNode([]operator{result}), child: result, isOrdered: len(query.SortClause) > 0}
	return relationPlan{plan: kept, names: names, columns: result.columns}
}

func (b *opaqueBuilder) collectNames(node any) bool {
	switch node := node.(type) {
	case *pg.CommonTableExpr:
		table := &pg.RangeVar{Relname: node.Ctename}
		if b.scope.findCommonTable(table) != nil || b.scope.lowerer.analysis.findRelation(table) != nil {
			reject("two relations named %s", node.Ctename)
		}
		b.commonTableNames[node.Ctename] = true
	case *pg.RangeVar:
		b.aliases[cmp.Or(node.Alias.GetAliasname(), node.Relname)] = true
	case *pg.Alias:
		b.aliases[node.Aliasname] = true
	case *pg.String:
		b.columnNames[node.Sval] = true
	case *pg.ColumnRef:
		b.columnNames["*"] = b.columnNames["*"] || len(node.Fields) > 1 && node.Fields[1].GetAStar() != nil
	}
	return true
}

func (b *opaqueBuilder) convertNode(node *pg.Node) bool {
	switch concrete := syntax.Unwrap(node).(type) {
	case *pg.ColumnRef:
		alias, _ := syntax.SplitName(concrete.Fields)
		return alias == "" || b.aliases[alias]
	case *pg.RangeVar:
		if concrete.Schemaname != "" || !b.commonTableNames[concrete.Relname] {
			b.replaceTable(concrete)
		}
		return true
	case *pg.FuncCall:
		clock := b.lowerCall(concrete)
		if clock != nil {
			node.Node = b.newParameter(clock).Node
		}
	case *pg.ColumnDef, *pg.CommonTableExpr, *pg.GroupingFunc, *pg.GroupingSet, *pg.JoinExpr, *pg.RangeFunction, *pg.RangeSubselect,
		*pg.SelectStmt, *pg.SubLink, *pg.WindowDef:
	default:
		return false
	}
	visitChildren(node.ProtoReflect(), b.visit)
	return true
}

// replaceTable makes table refer to a child, which has each column whose name the query mentions.
func (b *opaqueBuilder) replaceTable(table *pg.RangeVar) {
	child := b.scope.lowerTable(table)
	var values []string
	for index, name := range applyAliases(child.names, table.Alias.GetColnames()) {
		if b.columnNames[name] || b.columnNames["*"] {
			markUsed(child.columns[index])
			values = append(values, child.columns[index].name+" AS "+syntax.QuoteIdentifier(name))
		}
	}
	table.Alias = &pg.Alias{Aliasname: cmp.Or(table.Alias.GetAliasname(), table.Relname)}
	table.Schemaname = ""
	table.Relname = formatOpaqueInputName(len(b.children))
	b.children = append(b.children, child.plan)
	b.result.inputs = append(b.result.inputs, values)
}
