package record

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// writeKind says which rows get a value.
type writeKind int

const (
	writeInserted writeKind = iota
	writeAssigned
	// writeEveryVersion is for a value that each write of a row gives it, such as its modification time.
	writeEveryVersion
)

// writtenValue is an expression of a VALUES list, of the select list of an insert, or of a SET clause.
type writtenValue struct {
	// statement is an INSERT, an UPDATE or a MERGE.
	statement any
	relation  *pg.RangeVar
	// column is nil if it is unknown, or if the insert's query can sort or group by the value.
	column *columnDefinition
	value  *pg.Node
	kind   writeKind
}

// listWrittenValues covers each write in root, which is code of entry.
func (s *Schema) listWrittenValues(root *pg.Node, entry *Entry) (values []writtenValue) {
	addAssignments := func(statement any, relation *pg.RangeVar, assignments []*pg.Node) {
		for _, node := range assignments {
			assignment := node.GetResTarget()
			column := s.findTarget(relation, entry).findColumn(assignment.Name)
			values = append(values, writtenValue{statement, relation, column, assignment.Val, writeAssigned})
		}
	}
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.InsertStmt:
			values = append(values, s.listInsertedValues(node, entry)...)
			addAssignments(node, node.Relation, node.OnConflictClause.GetTargetList())
		case *pg.UpdateStmt:
			addAssignments(node, node.Relation, node.TargetList)
		case *pg.MergeStmt:
			for _, item := range node.MergeWhenClauses {
				if clause := item.GetMergeWhenClause(); clause.CommandType == pg.CmdType_CMD_INSERT {
					values = append(values, s.listInsertedValues(&pg.InsertStmt{Relation: node.Relation, Cols: clause.TargetList, SelectStmt: makeValues(clause.Values)}, entry)...)
				} else {
					addAssignments(node, node.Relation, clause.TargetList)
				}
			}
		}
		return true
	})
	return values
}

func (s *Schema) listInsertedValues(insert *pg.InsertStmt, entry *Entry) (values []writtenValue) {
	query := insert.SelectStmt.GetSelectStmt()
	var columns []*columnDefinition
	if s.findTarget(insert.Relation, entry) != nil && len(query.GetSortClause())+len(query.GetGroupClause())+len(query.GetDistinctClause()) == 0 {
		columns = s.listInsertedColumns(insert)
	}
	for _, row := range listResultRows(query) {
		for position, value := range row {
			written := writtenValue{statement: insert, relation: insert.Relation, value: value}
			if position < len(columns) && columns[position] != nil && !slices.ContainsFunc(row[:position+1], syntax.IsStar) {
				written.column = columns[position]
				written.kind = getInsertKind(insert, written.column)
			}
			values = append(values, written)
		}
	}
	return values
}

// getInsertKind returns the kind of the value that insert proposes for column.
func getInsertKind(insert *pg.InsertStmt, column *columnDefinition) writeKind {
	if storesProposedValue(insert, column) {
		return writeEveryVersion
	}
	return writeInserted
}

// listResultRows returns the rows of query's VALUES, or its select list as one row. query may be nil.
func listResultRows(query *pg.SelectStmt) (rows [][]*pg.Node) {
	for _, row := range query.GetValuesLists() {
		rows = append(rows, row.GetList().GetItems())
	}
	var selected []*pg.Node
	for _, target := range query.GetTargetList() {
		selected = append(selected, target.GetResTarget().Val)
	}
	return append(rows, selected)
}
