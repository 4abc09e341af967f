package record

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// pinnedColumn holds, for each row of an insert, the value that the file gives to column, or nil.
type pinnedColumn struct {
	column              *columnDefinition
	values              []*string
	isOrderedIdentifier bool
}

// listPins returns the generated values that insert, which is entry's statement or nil, returned on the branch.
func (g *generatedValues) listPins(entry *Entry, insert *pg.InsertStmt) (pins []pinnedColumn) {
	if !g.canPin(entry, insert) {
		return nil
	}
	for index, returned := range entry.Result.Columns {
		column := g.schema.columns[returned]
		if column == nil || !column.isInsertable || g.schema.findTable(insert.Relation).findColumn(column.name) != column ||
			slices.ContainsFunc(pins, func(pinned pinnedColumn) bool { return pinned.column == column }) {
			continue
		}
		pinned := pinnedColumn{column: column, values: g.selectPinnedValues(entry, insert, column, index)}
		hasValue := false
		for rowIndex, value := range pinned.values {
			if value != nil {
				source := g.schema.findSource(insert, column, rowIndex)
				hasValue = true
				pinned.isOrderedIdentifier = pinned.isOrderedIdentifier || callsFunction(source, "uuidv7")
			}
		}
		if hasValue {
			pins = append(pins, pinned)
		}
	}
	return pins
}

// pinValues returns entry's SQL, changed so that it inserts pins. It modifies root.
func (g *generatedValues) pinValues(entry *Entry, root *pg.Node, pins []pinnedColumn) (string, error) {
	insert := root.GetInsertStmt()
	if !g.canPin(entry, insert) {
		g.hasUnpinnedInsert = g.hasUnpinnedInsert || entry.IsWrite && root.GetUpdateStmt() == nil && root.GetDeleteStmt() == nil
	}
	if len(pins) == 0 {
		return entry.SQL, nil
	}
	for _, pinned := range pins {
		allowExplicitValue(insert, pinned.column)
		if err := g.schema.assignColumn(insert, pinned.column, pinned.values); err != nil {
			return "", err
		}
		for _, value := range pinned.values {
			if value != nil {
				g.stableValues[columnValue{g.schema.getOrigin(pinned.column), *value}] = true
			}
		}
		g.hasPinnedKey = g.hasPinnedKey || pinned.column.hasSequence
	}
	return formatStatement(root)
}

// canPin reports whether each returned row can be matched with a row of the insert's source.
func (g *generatedValues) canPin(entry *Entry, insert *pg.InsertStmt) bool {
	if insert == nil || entry.Result == nil || len(entry.Result.Rows) == 0 || insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE {
		return false
	}
	if rows := listValuesRows(insert); rows != nil || insert.SelectStmt == nil {
		return max(len(rows), 1) == len(entry.Result.Rows)
	}
	return len(insert.Cols) > 0 && (insert.OnConflictClause == nil || len(entry.Result.Rows) == 1 && CountInsertedRows(insert) == 1)
}

// selectPinnedValues returns, for each row, the value of the result's column if it can be pinned, or nil.
func (g *generatedValues) selectPinnedValues(entry *Entry, insert *pg.InsertStmt, column *columnDefinition, index int) []*string {
	if g.schema.returnsOldValue(insert, index) {
		return nil
	}
	canPinArbitrary := !column.isNamedByTrigger && g.schema.canPinProposedValue(entry, insert, column)
	values := make([]*string, len(entry.Result.Rows))
	for rowIndex, row := range entry.Result.Rows {
		kind := g.schema.classifyExpression(g.schema.findSource(insert, column, rowIndex))
		if row[index] != nil && (kind == expressionVolatile && containsKey(entry.ReservedKeys, column.Column, *row[index]) ||
			kind == expressionArbitrary && canPinArbitrary) {
			values[rowIndex] = row[index]
		}
	}
	if insertsQuery(insert) && slices.Contains(values, nil) {
		return nil // A query has no DEFAULT for the other rows.
	}
	return values
}

// isGeneratedOnConflict reports whether DO UPDATE gives column a new generated value, which a pinned one would not replace.
func (s *Schema) isGeneratedOnConflict(insert *pg.InsertStmt, column *columnDefinition) bool {
	return slices.ContainsFunc(insert.GetOnConflictClause().GetTargetList(), func(node *pg.Node) bool {
		assignment := node.GetResTarget()
		return assignment.Name == column.name && (assignment.Val.GetSetToDefault() != nil || s.classifyExpression(assignment.Val) != expressionDeterministic)
	})
}

// isUsedOnConflict reports whether ON CONFLICT can use the proposed value of column
// for anything but that column. RETURNING need not show the proposed value.
func isUsedOnConflict(insert *pg.InsertStmt, column *columnDefinition) (isUsed bool) {
	syntax.Walk(insert.OnConflictClause, func(node any) bool {
		if reference, ok := node.(*pg.ColumnRef); ok {
			names := syntax.GetNames(reference.Fields)
			isUsed = isUsed || names[0] == "excluded" && (len(names) == 1 || reference.Fields[1].GetAStar() != nil || names[1] == column.name)
		}
		assignment, isAssignment := node.(*pg.ResTarget)
		return !isAssignment || assignment.Name != column.name
	})
	return isUsed
}

// assignColumn makes insert give column one of values in each row. nil keeps the row's expression.
func (s *Schema) assignColumn(insert *pg.InsertStmt, column *columnDefinition, values []*string) error {
	if !s.nameInsertedColumns(insert) {
		return errors.New("its values do not match the columns of its table")
	}
	position := addInsertedColumn(insert, column)
	if insertsQuery(insert) {
		return s.appendToQuery(insert, column, values)
	}
	for index, row := range listValuesRows(insert) {
		if values[index] != nil {
			row.GetList().Items[position] = pg.MakeAConstStrNode(*values[index], -1)
		}
	}
	return nil
}

// appendToQuery adds a column with values to the query of insert.
func (s *Schema) appendToQuery(insert *pg.InsertStmt, column *columnDefinition, values []*string) error {
	if query := insert.SelectStmt.GetSelectStmt(); len(values) == 1 && len(query.TargetList) > 0 {
		// A subquery would give the query's untyped literals the type text.
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(pg.MakeAConstStrNode(*values[0], -1), -1))
		return nil
	}
	return s.numberQueryRows(insert, column, values)
}

// numberQueryRows is appendToQuery by the number of each row. A further row gets NULL.
func (s *Schema) numberQueryRows(insert *pg.InsertStmt, column *columnDefinition, values []*string) error {
	var expression *pg.Node
	if first, step, isRegular := findProgression(values); isRegular {
		expression = syntax.ParseExpression(fmt.Sprintf("((nullif(least(row_number() OVER (), %d), %[1]d) - 1) * %d + %d)::%s", len(values)+1, step, first, column.typeName))
	} else {
		literals := make([]string, len(values))
		for index, value := range values {
			literals[index] = quoteValue(value)
		}
		expression = syntax.ParseExpression(fmt.Sprintf("(ARRAY[%s])[row_number() OVER ()]::%s", strings.Join(literals, ", "), column.typeName))
	}
	if expression == nil {
		return fmt.Errorf("the values of column %s cannot be written as SQL", column.name)
	}
	s.castLiterals(insert)
	query := wrapInSubquery(insert)
	query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(expression, -1))
	return nil
}

// findProgression reports whether values are several integers that begin with first and increase by step.
func findProgression(values []*string) (first, step int64, isRegular bool) {
	for index, value := range values {
		number, err := strconv.ParseInt(*value, 10, 64)
		switch index {
		case 0:
			first = number
		case 1:
			step = number - first
		}
		if err != nil || number != first+int64(index)*step || strconv.FormatInt(number, 10) != *value {
			return 0, 0, false
		}
	}
	return first, step, step > 0
}

// formatStatement returns root as SQL whose literals have no line breaks, as in the record.
func formatStatement(root *pg.Node) (string, error) {
	sql, err := relational.DeparseStatement(root)
	if err != nil {
		return "", err
	}
	tokens, err := syntax.Scan(sql)
	replacements := map[int32]string{}
	for _, token := range tokens {
		if text := sql[token.Start:max(token.Start, token.End)]; token.Token == pg.Token_SCONST && strings.ContainsFunc(text, needsEscape) {
			value, _ := syntax.GetStringConstant(syntax.ParseExpression(text))
			replacements[token.Start] = QuoteText(value)
		}
	}
	return replaceTokens(sql, tokens, replacements), err
}

// listValuesRows returns the rows of INSERT ... VALUES, and nil for any other insert.
func listValuesRows(insert *pg.InsertStmt) []*pg.Node {
	return insert.GetSelectStmt().GetSelectStmt().GetValuesLists()
}

// CountInsertedRows estimates the rows of an insert by its longest VALUES list, which
// an ORM can also put in a subquery.
func CountInsertedRows(insert *pg.InsertStmt) int {
	rowCount := 1
	syntax.Walk(insert.SelectStmt, func(node any) bool {
		if query, ok := node.(*pg.SelectStmt); ok {
			rowCount = max(rowCount, len(query.ValuesLists))
		}
		return true
	})
	return rowCount
}

// ListSuppliedColumns returns the columns to which an insert gives no row's default.
func ListSuppliedColumns(insert *pg.InsertStmt) []string {
	names := []string{}
	for position, target := range insert.Cols {
		if !slices.ContainsFunc(listValuesRows(insert), func(row *pg.Node) bool {
			items := row.GetList().GetItems()
			return position < len(items) && (items[position].GetSetToDefault() != nil || items[position].GetFuncCall() != nil)
		}) {
			names = append(names, target.GetResTarget().GetName())
		}
	}
	return names
}
