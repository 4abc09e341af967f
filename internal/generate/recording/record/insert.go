package record

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func (t *tableDefinition) listColumns() []*columnDefinition {
	if t == nil {
		return nil
	}
	return t.columns
}

func makeValues(row []*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{ValuesLists: []*pg.Node{pg.MakeListNode(row)}}}}
}

// insertsQuery is false for VALUES and DEFAULT VALUES.
func insertsQuery(insert *pg.InsertStmt) bool {
	return insert.SelectStmt != nil && listValuesRows(insert) == nil
}

// countSourceColumns returns the number of values in each row of insert's source, or -1 if it has a star.
func countSourceColumns(insert *pg.InsertStmt) int {
	query := insert.SelectStmt.GetSelectStmt()
	for query.GetLarg() != nil {
		query = query.Larg
	}
	if len(query.GetValuesLists()) > 0 {
		return len(query.ValuesLists[0].GetList().Items)
	}
	if slices.ContainsFunc(query.GetTargetList(), func(target *pg.Node) bool { return syntax.IsStar(target.GetResTarget().Val) }) {
		return -1
	}
	return len(query.GetTargetList())
}

// usesDefault reports whether a row of insert can get the default of column.
func (s *Schema) usesDefault(insert *pg.InsertStmt, column *columnDefinition, rowIndex int) bool {
	position := slices.Index(s.listInsertedColumns(insert), column)
	if position < 0 || len(insert.Cols) == 0 && position >= countSourceColumns(insert) {
		return true
	}
	rows := listValuesRows(insert)
	return rows != nil && position < len(rows[rowIndex].GetList().Items) && rows[rowIndex].GetList().Items[position].GetSetToDefault() != nil
}

// nameInsertedColumns gives insert a column list, and reports whether it could.
func (s *Schema) nameInsertedColumns(insert *pg.InsertStmt) bool {
	if len(insert.Cols) > 0 {
		return true
	}
	count, columns := countSourceColumns(insert), s.listInsertedColumns(insert)
	if count < 0 || count > len(columns) {
		return false
	}
	for _, implicit := range columns[:count] {
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(implicit.name, -1))
	}
	return true
}

// addInsertedColumn returns the position of column in insert, whose rows of VALUES get DEFAULT if it is new.
func addInsertedColumn(insert *pg.InsertStmt, column *columnDefinition) int {
	position := slices.IndexFunc(insert.Cols, func(target *pg.Node) bool { return target.GetResTarget().Name == column.name })
	if position >= 0 {
		return position
	}
	if insert.SelectStmt == nil {
		insert.SelectStmt = makeValues(nil)
	}
	insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(column.name, -1))
	for _, row := range listValuesRows(insert) {
		row.GetList().Items = append(row.GetList().Items, &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}})
	}
	return len(insert.Cols) - 1
}

// wrapInSubquery makes insert's source SELECT * FROM (that source), and returns the new query.
func wrapInSubquery(insert *pg.InsertStmt) *pg.SelectStmt {
	wrapper, _ := syntax.Parse("SELECT * FROM (SELECT) source") // The text is valid.
	wrapper[0].Node.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery, insert.SelectStmt = insert.SelectStmt, wrapper[0].Node
	return insert.SelectStmt.GetSelectStmt()
}

// castLiterals gives the untyped literals of insert's query the types of their columns. In a subquery they would be text.
func (s *Schema) castLiterals(insert *pg.InsertStmt) {
	columns := s.listInsertedColumns(insert)
	for index, node := range insert.SelectStmt.GetSelectStmt().GetTargetList() {
		target := node.GetResTarget()
		if syntax.IsStar(target.Val) {
			return
		}
		if constant := target.Val.GetAConst(); (constant.GetIsnull() || constant.GetSval() != nil) && index < len(columns) && columns[index] != nil {
			cast := syntax.ParseExpression("NULL::" + columns[index].typeName)
			cast.GetTypeCast().Arg = proto.CloneOf(target.Val)
			target.Val = cast
		}
	}
}

func allowExplicitValue(insert *pg.InsertStmt, column *columnDefinition) {
	if column.isIdentity {
		insert.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	}
}
