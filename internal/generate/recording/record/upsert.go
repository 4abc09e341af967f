package record

// An upsert can return a stored value in a column with a generated default. That is a read:
// pinned, it would be inserted if the row is gone, and would satisfy its own assertion.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// UpsertCounts has the rows that ON CONFLICT DO UPDATE inserted and updated in its table, with those of its triggers.
type UpsertCounts struct {
	Inserted int64 `json:"inserted"`
	Updated  int64 `json:"updated"`
}

// IsUpsert reports whether insert, which may be nil, has ON CONFLICT DO UPDATE.
func IsUpsert(insert *pg.InsertStmt) bool {
	return insert.GetOnConflictClause().GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE
}

func (c *UpsertCounts) hasOnlyInserts() bool { return c != nil && c.Inserted > 0 && c.Updated == 0 }

func (c *UpsertCounts) hasOnlyUpdates() bool { return c != nil && c.Inserted == 0 && c.Updated > 0 }

// canPinProposedValue reports whether insert may propose the random values that it returned in column.
func (s *Schema) canPinProposedValue(entry *Entry, insert *pg.InsertStmt, column *columnDefinition) bool {
	switch {
	case !IsUpsert(insert) || entry.Upsert.hasOnlyInserts():
		return true
	case column.isNamedByUpdateTrigger || isUsedOnConflict(insert, column):
		return false
	case findConflictAssignment(insert, column) != nil:
		return storesProposedValue(insert, column)
	}
	return s.buildConflictAssertion(entry, insert) != nil
}

// findConflictAssignment returns the value that DO UPDATE assigns to column or to a part of it, or nil.
func findConflictAssignment(insert *pg.InsertStmt, column *columnDefinition) *pg.ResTarget {
	for _, node := range insert.GetOnConflictClause().GetTargetList() {
		if node.GetResTarget().Name == column.name {
			return node.GetResTarget()
		}
	}
	return nil
}

// storesProposedValue reports whether DO UPDATE has column = excluded.column.
func storesProposedValue(insert *pg.InsertStmt, column *columnDefinition) bool {
	assignment := findConflictAssignment(insert, column)
	qualifier, name := syntax.SplitName(syntax.GetAssignedValue(assignment.GetVal()).GetColumnRef().GetFields())
	return len(assignment.GetIndirection()) == 0 && qualifier == "excluded" && name == column.name
}

// returnsStoredValue reports whether the result's column at index is to be asserted as data, whatever its default is.
func (s *Schema) returnsStoredValue(entry *Entry, insert *pg.InsertStmt, column *columnDefinition, index int) bool {
	return s.returnsOldValue(insert, index) ||
		entry.Upsert.hasOnlyUpdates() && !storesProposedValue(insert, column) && !s.isGeneratedOnConflict(insert, column)
}

// returnsOldValue reports whether the result's column at index is old.column, which PostgreSQL describes as the table's column too.
func (s *Schema) returnsOldValue(insert *pg.InsertStmt, index int) bool {
	if alias := insert.Relation.Alias.GetAliasname(); alias == "old" || alias == "" && insert.Relation.Relname == "old" {
		return false
	}
	for position, node := range insert.ReturningList {
		value := node.GetResTarget().Val
		if syntax.IsStar(value) && value.GetColumnRef() == nil { // Its number of columns is unknown.
			return slices.ContainsFunc(insert.ReturningList[position:], func(later *pg.Node) bool { return syntax.RefersTo(later, "old") })
		}
		index--
		if syntax.IsStar(value) {
			index -= len(s.findTable(insert.Relation).listColumns()) - 1
		}
		if index < 0 {
			return syntax.RefersTo(value, "old") && len(value.GetColumnRef().GetFields()) != 1
		}
	}
	return false
}

// buildConflictAssertion returns a query that asserts the number of existing rows among those of an upsert
// that both inserted and updated. It returns nil for other statements, and unless their keys are constants.
func (s *Schema) buildConflictAssertion(entry *Entry, insert *pg.InsertStmt) *pg.Node {
	counts, target := entry.Upsert, insert.GetOnConflictClause().GetInfer()
	if counts == nil || counts.Inserted == 0 || counts.Updated == 0 || counts.Inserted+counts.Updated != int64(len(listValuesRows(insert))) || len(target.GetIndexElems()) == 0 {
		return nil
	}
	key := &pg.RowExpr{RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}
	var columns []*columnDefinition
	for _, element := range target.IndexElems {
		column := s.findTable(insert.Relation).findColumn(element.GetIndexElem().Name)
		if column == nil {
			return nil
		}
		columns = append(columns, column)
		key.Args = append(key.Args, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(column.name)}, -1))
	}
	var keys []*pg.Node
	for rowIndex := range listValuesRows(insert) {
		row := &pg.RowExpr{RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}
		isNew := false
		for _, column := range columns {
			source := s.findSource(insert, column, rowIndex)
			isNew = isNew || s.usesDefault(insert, column, rowIndex) && (column.hasSequence || s.classifyExpression(source) == expressionArbitrary)
			row.Args = append(row.Args, source)
		}
		if isNew {
			continue
		}
		if slices.ContainsFunc(row.Args, func(value *pg.Node) bool { return getConstant(value) == nil }) {
			return nil
		}
		keys = append(keys, &pg.Node{Node: &pg.Node_RowExpr{RowExpr: row}})
	}
	if len(keys) == 0 {
		return nil
	}
	parsed, _ := syntax.Parse(fmt.Sprintf("SELECT pgland.assert_row_count('statement %d', count(*), %d) FROM t WHERE 1 IN (1) AND true", entry.Number, counts.Updated)) // The text is valid.
	query := parsed[0].Node.GetSelectStmt()
	query.FromClause[0] = &pg.Node{Node: &pg.Node_RangeVar{RangeVar: insert.Relation}}
	conditions := query.WhereClause.GetBoolExpr().Args
	conditions[0].GetAExpr().Lexpr = &pg.Node{Node: &pg.Node_RowExpr{RowExpr: key}}
	conditions[0].GetAExpr().Rexpr = pg.MakeListNode(keys)
	if target.WhereClause == nil {
		query.WhereClause = conditions[0]
	} else {
		conditions[1] = target.WhereClause
	}
	return parsed[0].Node
}

// formatConflictAssertion returns the statement that must precede insert if pins can have stored values, or "".
func (s *Schema) formatConflictAssertion(entry *Entry, insert *pg.InsertStmt, pins []pinnedColumn) (string, error) {
	if !slices.ContainsFunc(pins, func(pinned pinnedColumn) bool {
		return !pinned.column.hasSequence && !storesProposedValue(insert, pinned.column)
	}) {
		return "", nil
	}
	query := s.buildConflictAssertion(entry, insert)
	if query == nil {
		return "", nil
	}
	sql, err := formatStatement(query)
	return sql + ";\n", err
}
