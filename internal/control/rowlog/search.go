package rowlog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/model"
)

// searchTerm is one element of a search. column is empty for the value of any key column.
type searchTerm struct{ column, value string }

// MatchesKey reports whether key describes row. It is the whole key, as "a=1, b=x" or as "1, x", or a list
// of which each element is the value of a key column, or "column=value" for any column. Elements for one column
// are alternatives. Letter case, and spaces and quotes around a name or a value, are ignored.
func (t *Table) MatchesKey(row model.Row, key string) bool {
	values, hasKey := GetValues(row, t.Key)
	if hasKey && (key == FormatKey(t.Key, values) || key == strings.Join(values, ", ")) {
		return true
	}
	elements := strings.Split(key, ",")
	// Values without names are in the order of the key.
	if len(elements) == len(values) && len(values) > 1 && !strings.Contains(key, "=") {
		return slices.EqualFunc(elements, t.Key, func(typed, column string) bool { return t.matchesValue(column, typed, row[column]) })
	}
	isColumnMatched := map[string]bool{}
	for _, element := range elements {
		term := t.parseTerm(element)
		isColumnMatched[term.column] = isColumnMatched[term.column] || t.matchesTerm(row, term)
	}
	for _, isMatched := range isColumnMatched {
		if !isMatched {
			return t.matchesTerm(row, t.parseTerm(key)) // The comma can be a part of the value.
		}
	}
	return true
}

// FindUnknownColumn returns the first name in key that is not a column of any of tables, or "".
func FindUnknownColumn(tables []*Table, key string) string {
	for element := range strings.SplitSeq(key, ",") {
		name, _, isNamed := strings.Cut(element, "=")
		if isNamed && !slices.ContainsFunc(tables, func(table *Table) bool { return table.parseTerm(element).column != "" }) {
			return strings.TrimSpace(name)
		}
	}
	return ""
}

// parseTerm accepts a column with or without its table.
func (t *Table) parseTerm(element string) searchTerm {
	name, value, isNamed := strings.Cut(element, "=")
	if !isNamed {
		return searchTerm{value: element}
	}
	normalize := func(name string) string { return "." + strings.ToLower(strings.ReplaceAll(name, `"`, "")) }
	suffix := normalize(strings.Trim(name, ` '`))
	for _, column := range t.Columns {
		if slices.Contains(t.HiddenColumns, column) {
			continue
		}
		if strings.HasSuffix(normalize(t.Name+"."+column), suffix) {
			return searchTerm{column: column, value: value}
		}
	}
	return searchTerm{value: element}
}

func (t *Table) matchesTerm(row model.Row, term searchTerm) bool {
	for column, stored := range row {
		isSelected := strings.EqualFold(column, term.column) || term.column == "" && slices.Contains(t.Key, column)
		if isSelected && t.matchesValue(column, term.value, stored) {
			return true
		}
	}
	return false
}

func (t *Table) matchesValue(column, typed string, stored *string) bool {
	if stored == nil {
		return isNullKeyword(typed)
	}
	if valueType := t.findSearchType(column); valueType != nil {
		typedValue, isValid := valueType.normalize(removeQuotes(typed))
		if storedValue, _ := valueType.normalize(*stored); isValid && typedValue == storedValue {
			return true
		}
	}
	storedText := trimDecimalZeros(strings.TrimSpace(*stored))
	return strings.EqualFold(strings.TrimSpace(typed), storedText) || strings.EqualFold(trimDecimalZeros(removeQuotes(typed)), storedText)
}

func isNullKeyword(typed string) bool { return strings.EqualFold(strings.TrimSpace(typed), "NULL") }

// removeQuotes returns typed without its outer spaces and one pair of quotes, inside which a quote can be doubled.
func removeQuotes(typed string) string {
	text := strings.TrimSpace(typed)
	if len(text) < 2 || text[0] != text[len(text)-1] || text[0] != '\'' && text[0] != '"' {
		return text
	}
	quote := text[:1]
	return strings.TrimSpace(strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote))
}

// FindUnevaluatedTerm returns why the absence of a match for key in tables does not show that no row has its values, or "".
func FindUnevaluatedTerm(tables []*Table, key string) string {
	for element := range strings.SplitSeq(key, ",") {
		problem := "no written table has a primary key, so name a column: column=value"
		for _, table := range tables {
			term := table.parseTerm(element)
			columns := table.Key
			if term.column != "" {
				columns = []string{term.column}
			} else if strings.Contains(element, "=") {
				continue // The column is another table's.
			}
			for _, column := range columns {
				if problem != "" {
					problem = table.checkSearchedValue(column, term)
				}
			}
		}
		if problem != "" {
			return problem
		}
	}
	return ""
}

// checkSearchedValue returns "" if the value of term can be compared with every value of column.
func (t *Table) checkSearchedValue(column string, term searchTerm) string {
	value := removeQuotes(term.value)
	valueType := t.findSearchType(column)
	isQuoted := value != strings.TrimSpace(term.value)
	switch {
	case isNullKeyword(term.value):
		return ""
	case !isQuoted && (strings.ContainsAny(value, "<>=~%*") || term.column == "" && strings.ContainsAny(value, " ;\t\n")):
		return fmt.Sprintf("%.200q is not one value: a search has only equalities, with commas between them, and quotes around a value with such characters", value)
	case valueType == nil:
		return fmt.Sprintf("no value of column %q is printed as %.200q, and a search compares its type only as printed text", column, value)
	}
	if _, isValid := valueType.normalize(value); !isValid {
		return fmt.Sprintf("%.200q is no value of column %q, expected %s", value, column, valueType.description)
	}
	return ""
}

// trimDecimalZeros turns 397.50 into 397.5 and 5.00 into 5. It returns other text unchanged.
func trimDecimalZeros(text string) string {
	if strings.Trim(strings.TrimPrefix(text, "-"), "0123456789") != "." {
		return text
	}
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}
