package record

// A key, a time or a random value that a rolled-back write generated differs when the file repeats that write.
// It neither lands nor depends on stored data, so the assertion accepts any new value in its position.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// generatedPlaceholder replaces such a value in the expected and the actual rows.
const generatedPlaceholder = "<generated>"

// listNewValues returns, for each column, the values that rows has and otherRows lacks.
func listNewValues(rows, otherRows [][]*string) map[int][]string {
	newValues := map[int][]string{}
	for index := 0; len(rows) > 0 && index < len(rows[0]); index++ {
		otherValues := collectValues(otherRows, index)
		for _, value := range slices.Sorted(maps.Keys(collectValues(rows, index))) {
			if !otherValues[value] {
				newValues[index] = append(newValues[index], value)
			}
		}
	}
	return newValues
}

// collectValues returns the set of the values at index in rows, without NULL.
func collectValues(rows [][]*string, index int) map[string]bool {
	values := map[string]bool{}
	for _, row := range rows {
		if index < len(row) && row[index] != nil {
			values[*row[index]] = true
		}
	}
	return values
}

// maskGeneratedValues returns entry with the result that the client saw. Its SQL and its rows have generatedPlaceholder for each generated value.
// Unless previousValuesSQL is empty, that SQL has the parameter $1 for its result after an earlier execution of writes.
func (b *builder) maskGeneratedValues(entry *Entry, writes []*Entry) (maskedEntry *Entry, previousValuesSQL string) {
	read := entry.RolledBackRead
	masked := *entry
	masked.Result = new(read.Result)
	masked.RowCount = read.RowCount
	if len(read.NewValues) == 0 {
		return &masked, ""
	}
	var rows [][]*string
	for _, row := range read.Result.Rows {
		rows = append(rows, slices.Clone(row))
	}
	arbitraryColumns := b.generated.schema.findArbitraryColumns(writes)
	var names, targets, comparedValues []string
	for index, resultColumn := range read.Result.Columns {
		column := b.generated.schema.columns[resultColumn]
		isGenerated := map[string]bool{}
		for _, value := range read.NewValues[index] {
			if arbitraryColumns[column] != nil || value == entry.Now || value == entry.LocalNow || b.isRolledBackKey(value, column, writes) {
				isGenerated[value] = true
			}
		}
		name := fmt.Sprintf("column_%d", index+1)
		names = append(names, name)
		condition := "true"
		if expressions := arbitraryColumns[column]; expressions != nil && len(isGenerated) > 0 {
			var needsPreviousValues bool
			condition, needsPreviousValues = b.generated.schema.formatGeneratedCondition(name, column, expressions, isGenerated)
			if needsPreviousValues {
				comparedValues = append(comparedValues, "pg_catalog.concat("+name+")")
			}
		}
		targets = append(targets, maskColumn(rows, index, name, isGenerated, condition))
	}
	if !slices.Equal(names, targets) {
		masked.SQL = fmt.Sprintf("SELECT %s FROM (\n%s\n) pgland_read (%s)", strings.Join(targets, ", "), entry.SQL, strings.Join(names, ", "))
	}
	if len(comparedValues) > 0 {
		previousValuesSQL = fmt.Sprintf("SELECT pg_catalog.array_agg(%s) FROM (\n%s\n) pgland_read (%s)", formatDistinctArray(comparedValues), entry.SQL, strings.Join(names, ", "))
	}
	masked.SetRows(rows)
	return &masked, previousValuesSQL
}

// maskColumn replaces the generated values at index in rows, and returns an expression that does the same for the column name at landing, if condition holds.
func maskColumn(rows [][]*string, index int, name string, isGenerated map[string]bool, condition string) string {
	if len(isGenerated) == 0 {
		return name
	}
	storedLiterals := map[string]bool{}
	for _, row := range rows {
		switch {
		case row[index] == nil:
		case isGenerated[*row[index]]:
			row[index] = new(generatedPlaceholder)
		default:
			storedLiterals[QuoteText(*row[index])] = true
		}
	}
	return fmt.Sprintf("CASE WHEN %[1]s IS NULL THEN NULL WHEN pg_catalog.concat(%[1]s) = ANY (ARRAY[%[2]s]::text[]) THEN pg_catalog.concat(%[1]s) WHEN %[4]s THEN %[3]s ELSE pg_catalog.concat(%[1]s) END",
		name, strings.Join(slices.Sorted(maps.Keys(storedLiterals)), ", "), QuoteText(generatedPlaceholder), condition)
}

// isRolledBackKey reports whether the branch drew value from the sequence of column, which may be nil, and one of writes drew from it.
func (b *builder) isRolledBackKey(value string, column *columnDefinition, writes []*Entry) bool {
	origin := b.generated.schema.getOrigin(column)
	return origin != nil && containsKey(b.allDrawnKeys, origin.Column, value) && slices.ContainsFunc(writes, func(write *Entry) bool {
		return slices.ContainsFunc(write.Draws, func(draw Draw) bool { return draw.Column == origin.Column })
	})
}

// isDataIndependent reports whether value, which may be nil, is known to use only constants, the clock and chance.
func (s *Schema) isDataIndependent(value *pg.Node) bool {
	return value != nil && isUnconditional(value) && !s.canReadData(value) && s.classifyExpression(value) != expressionVolatile
}

// findArbitraryColumns returns the columns to which writes or their stored code give a time or a random value, and no value that depends on data.
// Each has the expressions that it can get.
func (s *Schema) findArbitraryColumns(writes []*Entry) map[*columnDefinition][]columnExpression {
	expressions := map[*columnDefinition][]columnExpression{}
	isArbitrary := map[*columnDefinition]bool{}
	dependsOnData := map[*columnDefinition]bool{nil: true}
	lastValues := map[*columnDefinition]*pg.Node{}
	for _, write := range writes {
		reached := s.listReachedCode(write, parseEntry(write), write.SQL)
		for _, code := range reached {
			finder := &flowFinder{schema: s, entry: write, reached: reached, code: code}
			finder.visitStoredValues(func(column *columnDefinition, value *pg.Node) {
				if !s.isDataIndependent(value) {
					dependsOnData[column] = true
					return
				}
				expressions[column] = append(expressions[column], columnExpression{value, write})
				if s.classifyExpression(value) != expressionArbitrary {
					return
				}
				// A condition on data, in any of the writes or their code, can select one of several offsets.
				if last := lastValues[column]; last != nil && !isSameExpression(last, value) && (hasConstant(last) || hasConstant(value)) {
					dependsOnData[column] = true
				}
				lastValues[column] = value
				isArbitrary[column] = true
			})
		}
	}
	maps.DeleteFunc(expressions, func(column *columnDefinition, _ []columnExpression) bool {
		return !isArbitrary[column] || dependsOnData[column]
	})
	return expressions
}

// isSameExpression reports whether left and right are known to have the same SQL text.
func isSameExpression(left, right *pg.Node) bool {
	leftSQL, leftError := formatValueExpression(left)
	rightSQL, rightError := formatValueExpression(right)
	return left == right || leftError == nil && rightError == nil && leftSQL == rightSQL
}

func hasConstant(value *pg.Node) bool {
	return syntax.Contains(value, func(node any) bool {
		_, isConstant := node.(*pg.A_Const)
		return isConstant
	})
}

// visitStoredValues calls visit for each expression that the code can store in a column. An unknown column or value is nil.
func (f *flowFinder) visitStoredValues(visit func(column *columnDefinition, value *pg.Node)) {
	f.code.parseCode()
	for _, fragment := range f.code.fragments {
		for _, written := range f.schema.listWrittenValues(fragment.Node, f.entry) {
			if written.kind != writeAssigned || !isProposedValue(written) {
				visit(written.column, syntax.GetAssignedValue(written.value))
			}
		}
		for _, use := range f.schema.listDefaultUses(fragment.Node, f.entry) {
			if use.column.defaultSQL != "" {
				visit(use.column, syntax.ParseExpression(use.column.defaultSQL))
			}
		}
		for _, target := range append(slices.Clone(fragment.IntoTargets), fragment.Target) {
			if name, isNewColumn := strings.CutPrefix(target, "new."); isNewColumn {
				for _, column := range f.listTriggerColumns(name) {
					visit(column, getFragmentValue(fragment.Node))
				}
			}
		}
	}
}

// isProposedValue reports whether written is column = excluded.column.
func isProposedValue(written writtenValue) bool {
	qualifier, name := syntax.SplitName(written.value.GetColumnRef().GetFields())
	return written.column != nil && qualifier == "excluded" && name == written.column.name
}

// pinDependentTimes gives the branch's time to each value in the write root that combines now() with stored data, so that it can be asserted.
func (s *Schema) pinDependentTimes(write *Entry, root *pg.Node) (isChanged bool) {
	for _, written := range s.listWrittenValues(root, write) {
		value := syntax.GetAssignedValue(written.value)
		if value == nil || write.Now == "" || s.isDataIndependent(value) {
			continue
		}
		syntax.Replace(value, func(node *pg.Node) *pg.Node {
			recordedTime := getRecordedTime(node, write)
			isChanged = isChanged || recordedTime != nil
			return recordedTime
		})
	}
	return isChanged
}
