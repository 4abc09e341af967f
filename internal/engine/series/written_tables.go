package series

// A part must not see what another part wrote. If the file reads a table that it also
// writes, every use of that table must therefore have the key in the same columns.

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// tableUses summarizes the references of a file's statements to one table.
type tableUses struct {
	count     int
	isWritten bool
	// isRead is true if one is not the target of an INSERT.
	isRead bool
	// target is the table of the updates and deletes, or their root if they name several. It is nil without any.
	target *catalog.Table
	// joined is the table of the references that a divided FROM clause joins, and joinedColumns has the key in them. Each of its rows gives a row of the result.
	joined        *catalog.Table
	joinedColumns []string
	// isIndirect is true unless all of those have the key in the same columns. joinedColumns then has all their join columns.
	isIndirect bool
	// keyColumns is nil unless all have the key in those columns.
	keyColumns []string
}

// checkWrittenTables adds the references of a restricted statement to r.uses.
func (r *restriction) checkWrittenTables(tree *pg.Node) (err error) {
	writes := map[*pg.RangeVar]any{}
	syntax.Walk(tree, func(node any) bool {
		switch node := node.(type) {
		case *pg.InsertStmt:
			writes[node.Relation] = node
		case *pg.UpdateStmt:
			writes[node.Relation] = node
		case *pg.DeleteStmt:
			writes[node.Relation] = node
		case *pg.RangeVar:
			if !r.addUse(node, writes[node]) {
				err = fmt.Errorf("it reads rows of %s that other parts may write; compare an unchanged column of the key's type with the key by \"=\"", node.Relname)
			}
		}
		return true
	})
	return err
}

// addUse returns false if parts can now influence each other. write is the statement that has reference as its target, or nil.
func (r *restriction) addUse(reference *pg.RangeVar, write any) bool {
	table := r.findTable(reference)
	if table == nil || table.RootOID == r.table.RootOID {
		return true
	}
	_, isInsert := write.(*pg.InsertStmt)
	uses := r.uses[table.RootOID]
	if uses.count == 0 {
		uses.keyColumns = r.referenceKeys[reference]
	} else if !slices.Equal(uses.keyColumns, r.referenceKeys[reference]) {
		uses.keyColumns = nil
	}
	if !r.canIdentifyPart(table, uses.keyColumns) {
		uses.keyColumns = nil
	}
	uses.count++
	uses.isWritten = uses.isWritten || write != nil
	uses.isRead = uses.isRead || !isInsert
	if r.joinedReferences[reference] && r.canIdentifyPart(table, r.referenceKeys[reference]) {
		r.addJoinedReference(&uses, table, r.referenceKeys[reference], false)
	} else if r.joinColumns[reference] != nil {
		r.addJoinedReference(&uses, table, r.joinColumns[reference], true)
	}
	if write != nil && !isInsert && uses.target != table {
		if uses.target != nil {
			table = r.tables.GetRoot(table.OID)
		}
		uses.target = table
	}
	r.uses[table.RootOID] = uses
	_, isUpdate := write.(*pg.UpdateStmt)
	return uses.count == 1 && !isUpdate || !uses.isWritten || !uses.isRead || uses.keyColumns != nil
}

// addJoinedReference takes an item of a divided FROM clause, whose columns have the key or, with isIndirect, are its join columns.
func (r *restriction) addJoinedReference(uses *tableUses, table *catalog.Table, columns []string, isIndirect bool) {
	if uses.joined != nil && uses.joined != table {
		table = r.tables.GetRoot(table.OID)
	}
	if uses.joined != nil && (uses.isIndirect || !slices.Equal(uses.joinedColumns, columns)) {
		columns = slices.Compact(slices.Sorted(slices.Values(slices.Concat(uses.joinedColumns, columns))))
		isIndirect = true
	}
	uses.joined = table
	uses.joinedColumns = columns
	uses.isIndirect = isIndirect
}

// canIdentifyPart reports whether the named columns of table stay unchanged, and can equal only one key.
func (r *restriction) canIdentifyPart(table *catalog.Table, names []string) bool {
	if len(names) != len(r.key.Columns) {
		return false
	}
	for keyIndex, name := range names {
		index := table.FindColumn(name)
		if index < 0 || slices.Contains(r.nestedUses.ChangedColumns[table.RootOID], name) {
			return false
		}
		keyColumn := r.table.Columns[r.table.FindColumn(r.key.Columns[keyIndex])]
		if !table.Columns[index].IsDeterministic || getComparisonType(table.Columns[index]) != getComparisonType(keyColumn) {
			return false
		}
	}
	return true
}

// getComparisonType is equal for the columns between which no cast merges values.
func getComparisonType(column catalog.Column) string {
	switch column.TypeOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		return "bigint"
	case pgtype.VarcharOID:
		return "text"
	}
	return column.TypeName
}

// recordReferenceKeys finds the key's columns in the tables of from, and in its subqueries on one table.
func (r *restriction) recordReferenceKeys(from *fromClause, nodes []*pg.Node) {
	syntax.Walk(nodes, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			r.joinedReferences[node] = from.isDivided
			if from.isDivided && from.tables[getAlias(node)] != nil {
				r.joinColumns[node] = from.findJoinColumns(getAlias(node), nodes)
			}
			if r.referenceKeys[node] == nil && from.tables[getAlias(node)] != nil {
				r.referenceKeys[node] = from.findKeyColumns(getAlias(node))
			}
		case *pg.JoinExpr:
			if node.Jointype == pg.JoinType_JOIN_LEFT {
				r.recordCorrelation(from, node.Rarg.GetRangeVar(), node.Quals)
			}
		case *pg.SelectStmt:
			if len(node.FromClause) == 1 {
				r.recordCorrelation(from, node.FromClause[0].GetRangeVar(), node.WhereClause)
			}
			return false
		}
		return true
	})
}

// recordCorrelation finds the columns of reference, which may be nil, that condition equates with the key of outer.
func (r *restriction) recordCorrelation(outer *fromClause, reference *pg.RangeVar, condition *pg.Node) {
	if reference == nil || r.findTable(reference) == nil || len(reference.Alias.GetColnames()) > 0 {
		return
	}
	getOwnName := func(operand *pg.Node) string {
		alias, name := syntax.SplitName(operand.GetColumnRef().GetFields())
		if (alias == "" || alias == getAlias(reference)) && r.findTable(reference).FindColumn(name) >= 0 {
			return name
		}
		return ""
	}
	names := make([]string, len(outer.keyClasses))
	for _, conjunct := range syntax.ListConjuncts(condition) {
		comparison := conjunct.GetAExpr()
		if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquality(comparison.Name) {
			continue
		}
		for _, operands := range [][2]*pg.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
			index := slices.IndexFunc(outer.keyClasses, func(class []column) bool { return outer.isMember(class, operands[1]) })
			if index >= 0 && getOwnName(operands[0]) != "" && getOwnName(operands[1]) == "" {
				names[index] = getOwnName(operands[0])
			}
		}
	}
	if !slices.Contains(names, "") {
		r.referenceKeys[reference] = names
	}
}

// recordInsertedKey finds the columns into which insert writes the key. source describes its query.
func (r *restriction) recordInsertedKey(insert *pg.InsertStmt, source relation) {
	table := r.findTable(insert.Relation)
	var outputNames, names []string
	for _, target := range insert.SelectStmt.GetSelectStmt().GetTargetList() {
		outputNames = append(outputNames, getOutputName(target.GetResTarget()))
	}
	for _, keyName := range source.keyColumns {
		index := slices.Index(outputNames, keyName)
		switch {
		case table == nil || index < 0 || slices.Contains(outputNames, "*") || slices.Contains(outputNames[index+1:], keyName):
			return
		case index < len(insert.Cols):
			names = append(names, insert.Cols[index].GetResTarget().Name)
		case index < len(table.Columns):
			names = append(names, table.Columns[index].Name)
		}
	}
	r.referenceKeys[insert.Relation] = names
}
