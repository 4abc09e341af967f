package record

// Rolled-back writes can also bring a stored value into a read's result. So the landing verifies each masked value of a
// column that gets a time or a random value: it equals one of the column's expressions, or differs between two executions.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// columnExpression is a data-independent expression that write, or its stored code, can store in a column.
type columnExpression struct {
	value *pg.Node
	write *Entry
}

// formatGeneratedCondition returns a condition that holds if expressions have generated the value of the result's column name.
// maskedValues are those that the client saw. If needsPreviousValues is true, $1 must hold the values of an earlier execution.
func (s *Schema) formatGeneratedCondition(name string, column *columnDefinition, expressions []columnExpression, maskedValues map[string]bool) (condition string, needsPreviousValues bool) {
	var currentValues, recordedValues, maskedLiterals []string
	for _, expression := range expressions {
		sql, err := formatValueExpression(expression.value)
		if err != nil || expression.value.GetSetToDefault() != nil {
			continue
		}
		currentSQL := fmt.Sprintf("pg_catalog.concat((%s)::%s)", sql, column.declaredType)
		recorded := syntax.ParseExpression(currentSQL)
		syntax.Replace(recorded, func(node *pg.Node) *pg.Node { return getRecordedTime(node, expression.write) })
		currentValues = append(currentValues, currentSQL)
		if s.classifyExpression(recorded) == expressionArbitrary {
			needsPreviousValues = true
		} else if recordedSQL, err := formatValueExpression(recorded); err == nil {
			recordedValues = append(recordedValues, recordedSQL)
		}
	}
	// A write with RETURNING is repeated with the values that it returned, and can have the branch's time.
	allowedValues := slices.Concat(currentValues, recordedValues, listReturnedLiterals(expressions, maskedValues))
	condition = fmt.Sprintf("pg_catalog.concat(%s) = ANY (%s)", name, formatDistinctArray(allowedValues))
	if needsPreviousValues {
		return fmt.Sprintf("%s OR pg_catalog.concat(%s) <> ALL ($1)", condition, name), true
	}
	for value := range maskedValues {
		maskedLiterals = append(maskedLiterals, QuoteText(value))
	}
	return fmt.Sprintf("%s AND %s <@ %s", condition, formatDistinctArray(maskedLiterals), formatDistinctArray(recordedValues)), false
}

// listReturnedLiterals returns a literal for each of maskedValues that the write of one of expressions has returned.
func listReturnedLiterals(expressions []columnExpression, maskedValues map[string]bool) (literals []string) {
	isVisited := map[*Entry]bool{}
	for _, expression := range expressions {
		if isVisited[expression.write] || expression.write.Result == nil {
			continue
		}
		isVisited[expression.write] = true
		for _, value := range slices.Concat(expression.write.Result.Rows...) {
			if value != nil && maskedValues[*value] {
				literals = append(literals, QuoteText(*value))
			}
		}
	}
	return literals
}

// formatDistinctArray returns a text array of the distinct SQL expressions in elements.
func formatDistinctArray(elements []string) string {
	return "ARRAY[" + strings.Join(slices.Compact(slices.Sorted(slices.Values(elements))), ", ") + "]::text[]"
}

func formatValueExpression(value *pg.Node) (string, error) {
	sql, err := formatStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, -1)}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}})
	return strings.TrimPrefix(sql, "SELECT "), err
}
