package keyed

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/relational"
)

// canonicalTypeOIDs are the types whose equal values have equal text.
var canonicalTypeOIDs = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID,
	pgtype.BoolOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// IsCanonical reports whether equal values of column are certainly identical, unlike 1.0 and 1.00.
func IsCanonical(column catalog.Column) bool {
	return column.IsDeterministic && slices.Contains(canonicalTypeOIDs, column.TypeOID)
}

// Lookup is a read of rows that the proposal has not changed, other than the anchor's row.
type Lookup struct {
	Table *catalog.Table
	// ReadColumns includes every column that is read.
	ReadColumns []string
	// Path leads from a row of Table to the anchor's rows that it can affect. If it is
	// empty, the row can affect any of them.
	Path []Join

	alias string
}

// Join is one step of a Lookup's path.
type Join struct {
	// SourceColumns, of the previous table, equal Columns of Table.
	SourceColumns []string
	Table         *catalog.Table
	Columns       []string

	alias      string
	conditions []string
}

// FormatAffectedRows returns a query for the anchor's rows that changes can affect.
// changes is a query for the SourceColumns of the first Join in l.Path.
func (l Lookup) FormatAffectedRows(changes string) string {
	alias := syntax.QuoteIdentifier(l.alias)
	items := []string{fmt.Sprintf("(%s) %s", changes, alias)}
	for _, join := range l.Path {
		alias = syntax.QuoteIdentifier(join.alias)
		items = append(items, fmt.Sprintf("LATERAL (SELECT * FROM %s %s WHERE %s OFFSET 0) %[2]s",
			join.Table.QualifiedName, alias, strings.Join(join.conditions, " AND ")))
	}
	return "SELECT " + alias + ".* FROM " + strings.Join(items, ", ")
}

// equality is a condition that a row of an item must meet to have any influence.
type equality struct {
	column      string
	other       *item
	otherColumn string
	// condition compares the two columns, each perhaps under casts.
	condition *pg.Node
	// isExact is true if the operator is built in, and no cast can make different values equal.
	isExact bool
	// passesGrouping is true if the condition is outside a subquery that combines the item's rows.
	passesGrouping bool
}

// splitOperand returns the column in operand, and whether all casts around it are to text.
func splitOperand(operand *pg.Node) (alias, column string, isExact bool) {
	isExact = true
	for ; operand.GetTypeCast() != nil; operand = operand.GetTypeCast().Arg {
		isExact = isExact && slices.Equal(syntax.GetNames(operand.GetTypeCast().TypeName.Names), []string{"text"})
	}
	alias, column = syntax.SplitName(operand.GetColumnRef().GetFields())
	return alias, column, isExact
}

// listEqualities returns the equalities between columns of own and of tables in its or an enclosing scope.
func (t *tree) listEqualities(own *item) []equality {
	if t.HasUserOperators {
		return nil
	}
	equalities := t.listOuterEqualities(own)
	for _, filter := range own.filters {
		comparison := filter.GetAExpr()
		schema, operator := syntax.SplitName(comparison.GetName())
		if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || operator != "=" {
			continue
		}
		for _, operands := range [][2]*pg.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
			alias, column, isExact := splitOperand(operands[0])
			otherAlias, otherColumn, isOtherExact := splitOperand(operands[1])
			other := own.scope.findItem(otherAlias)
			if alias == own.alias && column != "*" && other != nil && other != own && other.table != nil && otherColumn != "*" {
				equalities = append(equalities, equality{column, other, otherColumn, filter, schema == "" && isExact && isOtherExact, false})
			}
		}
	}
	return equalities
}

// listOuterEqualities returns the equalities of the only reader of own's scope that also apply to own.
func (t *tree) listOuterEqualities(own *item) []equality {
	if len(own.scope.readers) != 1 || own.isNullable {
		return nil
	}
	reader := own.scope.readers[0]
	targets := own.scope.getQuery().GetTargetList()
	var equalities []equality
	for _, outer := range t.listEqualities(reader) {
		index := slices.Index(reader.listColumnNames(), outer.column)
		if index < 0 || index >= len(targets) {
			continue
		}
		alias, column := syntax.SplitName(targets[index].GetResTarget().Val.GetColumnRef().GetFields())
		if alias != own.alias || alias == outer.other.alias || !own.scope.isSeparable(own, []string{column}) {
			continue
		}
		if len(own.scope.listKeyLists()) > 0 {
			// The condition sees one value of a group, so all of them must be identical.
			if own.table == nil || column == "*" || !IsCanonical(own.table.Columns[own.table.FindColumn(column)]) {
				continue
			}
			outer.passesGrouping = true
		}
		outer.column = column
		outer.condition = proto.CloneOf(outer.condition)
		replaceNodes(outer.condition, func(node *pg.Node) *pg.Node {
			qualifier, _ := syntax.SplitName(node.GetColumnRef().GetFields())
			if qualifier != reader.alias {
				return nil
			}
			return makeColumn(alias, column)
		})
		equalities = append(equalities, outer)
	}
	return equalities
}

// listKeyLists returns the lists of expressions by which s combines rows: its GROUP BY,
// DISTINCT and PARTITION BY. An empty list combines all rows, as a LIMIT does.
func (s *scope) listKeyLists() [][]*pg.Node {
	query := s.getQuery()
	var lists [][]*pg.Node
	if query.GetLimitCount() != nil || query.GetLimitOffset() != nil || query.GetLarg() != nil {
		lists = append(lists, nil)
	}
	isGrouped := len(query.GetGroupClause()) > 0 || query.GetHavingClause() != nil
	for _, call := range s.aggregates {
		if call.Over != nil {
			lists = append(lists, call.Over.PartitionClause)
		} else {
			isGrouped = true
		}
	}
	if isGrouped {
		lists = append(lists, query.GetGroupClause())
	}
	distinct := query.GetDistinctClause()
	if len(distinct) > 0 && distinct[0].GetNode() == nil {
		distinct = nil
		for _, target := range query.TargetList {
			distinct = append(distinct, target.GetResTarget().Val)
		}
	}
	if len(query.GetDistinctClause()) > 0 {
		lists = append(lists, distinct)
	}
	return lists
}

// isSeparable reports whether s never combines rows of own that differ in one of columns.
func (s *scope) isSeparable(own *item, columns []string) bool {
	for _, keys := range s.listKeyLists() {
		for _, column := range columns {
			isColumn := func(key *pg.Node) bool {
				return slices.Equal(syntax.GetNames(key.GetColumnRef().GetFields()), []string{own.alias, column})
			}
			if !slices.ContainsFunc(keys, isColumn) {
				return false
			}
		}
	}
	return true
}

// hasAnchorKey reports whether only the row of other with the key of the anchor's row has an influence.
func (a *analysis) hasAnchorKey(other *item) bool {
	equalities := a.listEqualities(other)
	return other.table == a.unit.Table && !slices.ContainsFunc(other.table.Key, func(column string) bool {
		return !slices.ContainsFunc(equalities, func(candidate equality) bool {
			return candidate.isExact && candidate.column == column && candidate.otherColumn == column && slices.Contains(a.anchorItems, candidate.other)
		})
	})
}

// findPath returns the shortest path from source to the anchor that avoids visited, or nil.
func (a *analysis) findPath(source *item, visited []*item) []Join {
	const maxPathLength = 3
	equalities := a.listEqualities(source)
	visited = append(slices.Clone(visited), source)
	var shortest []Join
	for _, next := range equalities {
		isAnchor := slices.Contains(a.anchorItems, next.other)
		isVisited := slices.ContainsFunc(visited, func(earlier *item) bool { return earlier.alias == next.other.alias })
		if isVisited || (!isAnchor && len(visited) == maxPathLength) {
			continue
		}
		path := []Join{buildJoin(equalities, next.other)}
		if !isAnchor {
			path = append(path, a.findPath(next.other, visited)...)
		}
		if len(path[0].conditions) > 0 && (isAnchor || len(path) > 1) && (shortest == nil || len(path) < len(shortest)) {
			shortest = path
		}
	}
	return shortest
}

func buildJoin(equalities []equality, other *item) Join {
	join := Join{Table: other.table, alias: other.alias}
	for _, next := range equalities {
		condition, err := relational.DeparseExpression(next.condition)
		// Omitting a condition only widens the set of affected rows.
		if next.other == other && err == nil {
			join.SourceColumns = append(join.SourceColumns, next.column)
			join.Columns = append(join.Columns, next.otherColumn)
			join.conditions = append(join.conditions, condition)
		}
	}
	return join
}

// listReadColumns returns the columns of read's table that the statement may read.
func listReadColumns(read *item) []string {
	names := map[string]bool{}
	syntax.Walk(read.scope.node, func(node any) bool {
		column, _ := node.(*pg.ColumnRef)
		alias, name := syntax.SplitName(column.GetFields())
		if alias == read.alias || alias == "" {
			names[name] = true
		}
		join, _ := node.(*pg.JoinExpr)
		for _, name := range syntax.GetNames(join.GetUsingClause()) {
			names[name] = true
		}
		return true
	})
	var columns []string
	for _, column := range read.table.Columns {
		// A trigger sees no value for a virtual generated column.
		if names["*"] || (names[column.Name] && column.IsGenerated) {
			return read.table.ListColumnNames()
		}
		if names[column.Name] {
			columns = append(columns, column.Name)
		}
	}
	return columns
}
