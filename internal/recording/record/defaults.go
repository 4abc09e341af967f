package record

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// defaultUse is a column whose default a statement can evaluate.
type defaultUse struct {
	column *columnDefinition
	// kind is writeInserted unless an upsert also gives the proposed value to an existing row.
	kind writeKind
	// replace writes an expression instead of the default, and reports whether it could. It cannot in an assignment.
	replace func(expression *pg.Node) bool
}

// findTarget is findTable, but returns nil if a temporary table of entry's session can hide the table.
func (s *Schema) findTarget(relation *pg.RangeVar, entry *Entry) *tableDefinition {
	if _, isTemporary := entry.TemporaryTables[relation.GetRelname()]; isTemporary && relation.Schemaname == "" {
		return nil
	}
	return s.findTable(relation)
}

// listDefaultUses covers each write in root whose target findTarget knows.
func (s *Schema) listDefaultUses(root *pg.Node, entry *Entry) (uses []defaultUse) {
	syntax.Walk(root, func(node any) bool {
		write, isWrite := node.(interface{ GetRelation() *pg.RangeVar })
		if !isWrite {
			return true
		}
		for _, column := range s.findTarget(write.GetRelation(), entry).listColumns() {
			insert, _ := node.(*pg.InsertStmt)
			for _, replace := range s.listReplacements(node, column, entry) {
				uses = append(uses, defaultUse{column, getInsertKind(insert, column), replace})
			}
		}
		return true
	})
	return uses
}

func (t *tableDefinition) listColumns() []*columnDefinition {
	if t == nil {
		return nil
	}
	return t.columns
}

// listReplacements returns a defaultUse.replace for each use of column's default in write.
func (s *Schema) listReplacements(write any, column *columnDefinition, entry *Entry) (replacements []func(*pg.Node) bool) {
	var assignments []*pg.Node
	switch write := write.(type) {
	case *pg.InsertStmt:
		assignments = write.OnConflictClause.GetTargetList()
		for rowIndex := range max(len(listValuesRows(write)), 1) {
			if s.usesDefault(write, column, rowIndex) {
				replacements = append(replacements, func(expression *pg.Node) bool { return s.replaceInsertedDefault(write, column, rowIndex, expression) })
			}
		}
	case *pg.UpdateStmt:
		assignments = write.TargetList
	case *pg.MergeStmt:
		for _, node := range write.MergeWhenClauses {
			clause := node.GetMergeWhenClause()
			if clause.CommandType != pg.CmdType_CMD_INSERT {
				assignments = append(assignments, clause.TargetList...)
				continue
			}
			insert := &pg.InsertStmt{Relation: write.Relation, Cols: clause.TargetList, SelectStmt: makeValues(clause.Values)}
			if s.usesDefault(insert, column, 0) {
				replacements = append(replacements, func(expression *pg.Node) bool {
					insert.Cols, insert.SelectStmt = clause.TargetList, makeValues(clause.Values)
					isReplaced := s.replaceInsertedDefault(insert, column, 0, expression)
					clause.TargetList, clause.Values = insert.Cols, listValuesRows(insert)[0].GetList().Items
					return isReplaced
				})
			}
		}
	case *pg.CopyStmt:
		if !slices.Contains(syntax.GetNames(write.Attlist), column.name) {
			replacements = append(replacements, func(expression *pg.Node) bool {
				text, isConstant := syntax.GetStringConstant(expression.GetTypeCast().GetArg())
				// These types read the text of another of them as a cast would.
				return isConstant && slices.Contains([]string{"timestamp with time zone", "timestamp without time zone"}, column.typeName) &&
					len(expression.GetTypeCast().TypeName.Typmods) == 0 && appendToCopy(write, entry.CopyRows, column, func(int) *string { return &text })
			})
		}
	}
	for _, node := range assignments {
		assignment := node.GetResTarget()
		if value := syntax.GetAssignedValue(assignment.Val); assignment.Name == column.name && value.GetSetToDefault() != nil {
			replacements = append(replacements, func(*pg.Node) bool { return false })
		}
	}
	return replacements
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

func (s *Schema) replaceInsertedDefault(insert *pg.InsertStmt, column *columnDefinition, rowIndex int, expression *pg.Node) bool {
	if !s.nameInsertedColumns(insert) {
		return false
	}
	query := insert.SelectStmt.GetSelectStmt()
	if !insertsQuery(insert) {
		position := addInsertedColumn(insert, column)
		listValuesRows(insert)[rowIndex].GetList().Items[position] = expression
		return true
	}
	if len(query.TargetList) == 0 || query.DistinctClause != nil {
		s.castLiterals(insert)
		query = wrapInSubquery(insert)
	}
	addInsertedColumn(insert, column)
	query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(expression, -1))
	return true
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
